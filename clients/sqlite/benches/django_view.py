"""Prints the microseconds of each request to a view with 10 queries and a new connection.

The arguments are the database's URI or path, and the number of requests.
"""

import sys
import time
from wsgiref.util import setup_testing_defaults

from django.conf import settings
from django.core.wsgi import get_wsgi_application
from django.db import models
from django.http import HttpRequest, HttpResponse
from django.urls import path

import pagestore.sqlite

pagestore.sqlite.load_extension()
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.sqlite3", "NAME": sys.argv[1]}},
    ROOT_URLCONF=__name__,
)
application = get_wsgi_application()


class Item(models.Model):
    value = models.IntegerField()

    class Meta:
        app_label = "benchmark"
        db_table = "items"


def sum_items(_request: HttpRequest) -> HttpResponse:
    return HttpResponse(str(sum(Item.objects.get(id=index**3).value for index in range(1, 11))))


urlpatterns = [path("", sum_items)]

for _ in range(int(sys.argv[2])):
    environment: dict[str, object] = {}
    setup_testing_defaults(environment)
    start_time = time.perf_counter()
    response = application(environment, lambda _status, _headers: None)
    response.close()  # This closes the connection.
    print((time.perf_counter() - start_time) * 1e6)
    assert response.content == b"9075", response.content
