"""One exception class for each error code of the protocol."""

from typing import ClassVar


class PagestoreError(Exception):
    """A failed call. A retryable error follows its timeout, or an overload."""

    code: ClassVar[str] = "unknown"
    is_retryable: ClassVar[bool] = False


class UnavailableError(PagestoreError):
    """No node could serve the call. A write may still take effect."""

    code = "unavailable"
    is_retryable = True


class LsnNotDurableError(PagestoreError):
    """The LSN did not become durable within the timeout."""

    code = "lsn_not_durable"
    is_retryable = True


class ThrottledError(PagestoreError):
    """The server is overloaded, or backpressure lasted for the whole timeout."""

    code = "throttled"
    is_retryable = True


class DatabaseNotFoundError(PagestoreError):
    """No database has this name or id."""

    code = "database_not_found"


class PageOutOfRangeError(PagestoreError):
    """The page number is not below the page count at the requested LSN."""

    code = "page_out_of_range"


class LsnExpiredError(PagestoreError):
    """The requested version is below `oldest_lsn`."""

    code = "lsn_expired"


class WriterFencedError(PagestoreError):
    """A later writer has been opened."""

    code = "writer_fenced"
    final_lsn: int | None = None
    """If known: this writer's commits through it are durable, and no later one is stored."""


class LsnConflictError(PagestoreError):
    """The commit does not continue the log."""

    code = "lsn_conflict"


class AlreadyExistsError(PagestoreError):
    """The name is bound to a database with other settings."""

    code = "already_exists"


class InvalidArgumentError(PagestoreError, ValueError):
    """An argument has an invalid value."""

    code = "invalid_argument"


class TooLargeError(PagestoreError):
    """The request exceeds a size limit."""

    code = "too_large"


class UnauthenticatedError(PagestoreError):
    """The token is missing, invalid or expired."""

    code = "unauthenticated"


class PermissionDeniedError(PagestoreError):
    """The token does not allow this call."""

    code = "permission_denied"


class DataCorruptError(PagestoreError):
    """An object in storage fails its checksum."""

    code = "data_corrupt"


_CLASSES_BY_CODE = {subclass.code: subclass for subclass in PagestoreError.__subclasses__()}


def create_error(code: str, message: str, final_lsn: int | None) -> PagestoreError:
    """Return the exception for `code`. The native module calls this function."""
    error = _CLASSES_BY_CODE.get(code, PagestoreError)(message)
    if isinstance(error, WriterFencedError):
        error.final_lsn = final_lsn
    return error
