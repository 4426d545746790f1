"""A `sqlite3.Connection` that reports every failed commit.

Outside a transaction, a blob commits when it is closed, and a statement with `RETURNING` when it is
reset. The `sqlite3` module ignores both results.
"""

import functools
import itertools
import re
import sqlite3
from collections.abc import Iterator
from typing import Any

_RETURNING = re.compile(r"\bRETURNING\b", re.IGNORECASE)
_LITERALS_AND_COMMENTS = re.compile(
    r"""'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|--[^\n]*|/\*.*?(?:\*/|\Z)""", re.DOTALL
)


def _commits_on_reset(connection: sqlite3.Connection, sql: str) -> bool:
    return (
        not connection.in_transaction
        and _RETURNING.search(sql) is not None
        and _RETURNING.search(_LITERALS_AND_COMMENTS.sub(" ", sql)) is not None
    )


def _check_commit(connection: sqlite3.Connection) -> None:
    """Raise the error of a commit that has failed in a reset."""
    try:
        sqlite3.Cursor(connection).execute("PRAGMA main.pagestore_check_commit").close()
    except sqlite3.DatabaseError as error:
        # Under an authorizer that denies the pragma, the next transaction reports the failure.
        if str(error) != "not authorized":
            raise


@functools.lru_cache(maxsize=64)
def _create_subclass(factory: Any, base: Any) -> type:
    return type(factory.__name__, (factory, base), {})


def combine_factory(factory: Any, base: Any) -> Any:
    """Return a class with the methods of `factory` and then of `base`, if there can be one."""
    is_class = isinstance(factory, type)
    if not is_class or issubclass(factory, base):
        return factory
    return base if issubclass(base, factory) else _create_subclass(factory, base)


class Cursor(sqlite3.Cursor):
    """Runs a statement that commits at its end to that end, and keeps its rows."""

    __rows: Iterator[Any] | None = None

    def execute(self, sql: str, parameters: Any = (), /) -> "Cursor":
        self.__rows = None
        super().execute(sql, parameters)
        if _commits_on_reset(self.connection, sql):
            self.__rows = iter(super().fetchall())
        return self

    def executemany(self, sql: str, parameters: Any, /) -> "Cursor":
        self.__rows = None
        super().executemany(sql, parameters)
        if _commits_on_reset(self.connection, sql):
            _check_commit(self.connection)
        return self

    def __next__(self) -> Any:
        return super().__next__() if self.__rows is None else next(self.__rows)

    def fetchone(self) -> Any:
        return super().fetchone() if self.__rows is None else next(self.__rows, None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        size = self.arraysize if size is None else size
        if self.__rows is None:
            return super().fetchmany(size)
        return list(itertools.islice(self.__rows, size if size >= 0 else None))

    def fetchall(self) -> list[Any]:
        return super().fetchall() if self.__rows is None else list(self.__rows)

    def close(self) -> None:
        self.__rows = None
        super().close()


class Blob:
    """Wraps a `sqlite3.Blob`, which cannot be subclassed."""

    def __init__(self, blob: Any, connection: sqlite3.Connection) -> None:
        self._blob, self._connection = blob, connection

    def close(self) -> None:
        self._blob.close()
        _check_commit(self._connection)

    def __enter__(self) -> "Blob":
        self._blob.__enter__()
        return self

    def __exit__(self, *exception: object) -> None:
        self._blob.__exit__(*exception)
        _check_commit(self._connection)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blob, name)

    def __len__(self) -> int:
        return len(self._blob)

    def __getitem__(self, index: int | slice) -> Any:
        return self._blob[index]

    def __setitem__(self, index: int | slice, value: Any) -> None:
        self._blob[index] = value


class Connection(sqlite3.Connection):
    """Raises the error of a failed commit from `execute`, `executemany` and `Blob.close`."""

    def cursor(self, factory: Any = Cursor) -> Any:
        return super().cursor(combine_factory(factory, Cursor))

    def execute(self, sql: str, parameters: Any = (), /) -> sqlite3.Cursor:
        return super().cursor(Cursor).execute(sql, parameters)

    def executemany(self, sql: str, parameters: Any, /) -> sqlite3.Cursor:
        return super().cursor(Cursor).executemany(sql, parameters)

    if hasattr(sqlite3.Connection, "blobopen"):

        def blobopen(self, *arguments: Any, **options: Any) -> Any:
            blob = getattr(super(), "blobopen")(*arguments, **options)  # noqa: B009
            # A blob that is opened in a transaction is closed before that can commit.
            return blob if self.in_transaction or options.get("readonly") else Blob(blob, self)
