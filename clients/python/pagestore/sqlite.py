"""SQLite databases that are stored in pagestore, through the standard `sqlite3` module."""

import _sqlite3
import ctypes
import functools
import sqlite3
from contextlib import closing
from datetime import datetime
from pathlib import Path
from typing import Any, Literal
from urllib.parse import quote, urlencode

from pagestore._connection import Connection as Connection
from pagestore._connection import add_commit_checks, combine_factory, create_plain_cursor


class _PathString(str):
    """A path that is also a `str`, which apsw requires."""

    def __fspath__(self) -> str:
        return str(self)

    def __bytes__(self) -> bytes:
        return bytes(Path(self))

    def __getattr__(self, name: str) -> Any:
        return getattr(Path(self), name)


EXTENSION_PATH = _PathString(Path(__file__).with_name("libpagestore_sqlite.so"))
"""The loadable extension, for other bindings and for the `sqlite3` shell."""


def connect(
    name: str,
    *,
    lsn: int | None = None,
    time: datetime | None = None,
    max_lag_ms: int | None = None,
    min_lsn: int | None = None,
    mode: Literal["ro", "rw", "rwc"] | None = None,
    timeout_ms: int | None = None,
    url: str | None = None,
    token: str | None = None,
    ca_file: str | Path | None = None,
    **options: Any,
) -> sqlite3.Connection:
    """Open the database `name`. With `lsn` or `time`, open that version read-only.

    With `max_lag_ms`, a transaction may miss commits of that age, but none up to `min_lsn`.
    `url`, `token` and `ca_file` have the defaults of `Client`, but `url` requires `token`.
    `options` are passed to `sqlite3.connect`.
    """
    load_extension()
    parameters = {
        "vfs": "pagestore",
        "lsn": lsn,
        "time": None if time is None else time.isoformat(),
        "max_lag_ms": max_lag_ms,
        "min_lsn": min_lsn,
        "mode": mode,
        "timeout_ms": timeout_ms,
        "url": url,
        "token": token,
        "ca_file": ca_file,
    }
    pairs = [(key, value) for key, value in parameters.items() if value is not None]
    uri = f"file:{quote(name, safe='')}?{urlencode(pairs, quote_via=quote)}"
    if "%00" in uri:  # SQLite would drop the rest of the value, and could open another database.
        raise ValueError("the name and the parameters must not contain a NUL character")
    options["factory"] = combine_factory(options.get("factory", Connection), Connection)
    try:
        connection: sqlite3.Connection = sqlite3.connect(uri, uri=True, **options)
    except sqlite3.OperationalError as error:
        # SQLite adds this prefix to the only message that an extension can give a failed open.
        error.args = (str(error).removeprefix("automatic extension loading failed: "),)
        raise
    add_commit_checks(connection)
    return connection


def set_token(connection: sqlite3.Connection, token: str) -> None:
    """Replace the token of an open connection, also within a transaction."""
    literal = token.replace("'", "''")
    connection.execute(f"PRAGMA pagestore_token = '{literal}'").close()


def get_commit_lsn(connection: sqlite3.Connection) -> int:
    """Return an LSN that has all of the connection's writes, and the schema that it has seen."""
    with closing(create_plain_cursor(connection)) as cursor:
        return int(cursor.execute("SELECT pagestore_commit_lsn()").fetchall()[0][0])


def set_min_lsn(connection: sqlite3.Connection, lsn: int) -> None:
    """Make the connection's later transactions see the commit at `lsn`."""
    connection.execute(f"PRAGMA pagestore_min_lsn = '{lsn:d}'").close()


@functools.cache
def load_extension() -> None:
    """Register the VFS `pagestore` with the SQLite library of the `sqlite3` module."""
    if not hasattr(sqlite3.Connection, "enable_load_extension"):
        return _load_extension_with_ctypes()
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.enable_load_extension(True)
        connection.load_extension(str(EXTENSION_PATH))


def _load_extension_with_ctypes() -> None:
    """Call SQLite's C API, for a Python built without --enable-loadable-sqlite-extensions."""
    library = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    connection, message = ctypes.c_void_p(), ctypes.c_char_p()
    try:
        status = (
            library.sqlite3_open(b":memory:", ctypes.byref(connection))
            or library.sqlite3_enable_load_extension(connection, 1)
            or library.sqlite3_load_extension(
                connection, bytes(EXTENSION_PATH), None, ctypes.byref(message)
            )
        )
        if status != 0:
            reason = (message.value or b"").decode(errors="replace")
            raise sqlite3.OperationalError(f"cannot load {EXTENSION_PATH}: {reason} ({status})")
    finally:
        library.sqlite3_free(message)
        library.sqlite3_close(connection)
