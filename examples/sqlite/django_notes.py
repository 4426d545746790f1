"""A Django project in one file. It needs PAGESTORE_URL and PAGESTORE_TOKEN."""

import django
from django.conf import settings
from django.core.management import call_command

import pagestore.sqlite

# These two statements belong in settings.py.
pagestore.sqlite.load_extension()
DATABASES = {
    "default": {
        "ENGINE": "django.db.backends.sqlite3",
        "NAME": "file:notes?vfs=pagestore",
        "OPTIONS": {"transaction_mode": "IMMEDIATE", "factory": pagestore.sqlite.Connection},
    }
}


def main() -> None:
    settings.configure(
        DATABASES=DATABASES, INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth"]
    )
    django.setup()
    call_command("migrate", verbosity=0)
    from django.contrib.auth.models import User

    _, is_created = User.objects.update_or_create(username="ada", defaults={"first_name": "Ada"})
    print("created" if is_created else "updated", User.objects.get().first_name)


main()
