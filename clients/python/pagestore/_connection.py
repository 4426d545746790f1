"""A `sqlite3.Connection` that reports every failed commit.

Outside a transaction, a blob commits when it is closed, and a statement with `RETURNING` when it is
reset. The `sqlite3` module ignores both results.

An I/O error rolls the whole transaction back. The module, Django and SQLAlchemy do not notice that,
so they would store the statements that follow a caught error, and `commit` would succeed.
"""

import functools
import gc
import itertools
import re
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from typing import Any, Literal, TypeVar

_Result = TypeVar("_Result")

# Every statement that changes rows has one of these reserved words.
_WRITE_KEYWORD = re.compile(r"\b(?:INTO|UPDATE|DELETE)\b", re.IGNORECASE)
# The errors that `pagestore_check_commit` reports.
_DISCARDED_ERROR = re.compile(
    "the commit of a statement that was reset, or of a closed blob, has failed"
    "|because a nested statement has failed"
)
_ROLLBACK_ERROR_NAMES = ("SQLITE_IOERR", "SQLITE_FULL", "SQLITE_INTERRUPT")
_ROLLBACK_MESSAGES = ("disk I/O error", "database or disk is full", "interrupted", "")
_CHECK_PRAGMAS = ("pagestore_check_commit", "pagestore_is_writing", "pagestore_rollback_state")
# SQLite takes a byte order mark for a space.
_LITERALS_AND_COMMENTS = re.compile(
    r"""'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|--[^\n]*|/\*.*?(?:\*/|\Z)|\ufeff""", re.DOTALL
)
_TRANSACTION_KEYWORD = re.compile(
    r"[\s;]*(?:(?P<begin>BEGIN)|(?P<commit>COMMIT|END)|(?P<rollback>ROLLBACK)(?![^;]*\bTO\b))\b",
    re.IGNORECASE,
)
_SAVEPOINT_END = re.compile(
    r"\s*(?:(?P<release>RELEASE)|ROLLBACK\s+(?:TRANSACTION\s+)?TO)\s+(?:SAVEPOINT\s+)?"
    r"(?P<name>[^\s;]+)[\s;]*",
    re.IGNORECASE,
)
_MAY_CONTROL_TRANSACTION = re.compile(r"\s*[-/;\ufeffBCER]", re.IGNORECASE)
_UNSEEN_ERROR = "an I/O error of another cursor"


def _find_transaction_keyword(sql: str) -> str | None:
    """Return `begin`, `commit` or `rollback` if the first statement of `sql` is one of those."""
    match = _TRANSACTION_KEYWORD.match(_LITERALS_AND_COMMENTS.sub(" ", sql))
    return match.lastgroup if match else None


def _ends_transaction(script: str) -> bool:
    """Return whether the last statement of `script` that begins or ends a transaction ends it."""
    statements = _LITERALS_AND_COMMENTS.sub(" ", script).upper().split(";")
    if any("TRIGGER" in sql for sql in statements):
        statements = [sql for sql in statements if sql.strip() != "END"]
    keywords = filter(None, map(_find_transaction_keyword, reversed(statements)))
    return next(keywords, None) in ("commit", "rollback")


def create_plain_cursor(connection: sqlite3.Connection) -> sqlite3.Cursor:
    """Return a cursor without the checks and the `row_factory` of `connection`."""
    # Only this method prunes the connection's weak references to its former cursors.
    cursor = sqlite3.Connection.cursor(connection)
    cursor.row_factory = None
    return cursor


def _query_pragma(connection: sqlite3.Connection, pragma: str) -> str | None:
    """Return the value of a pragma of the VFS, or `None` if it fails or has none."""
    try:
        with closing(create_plain_cursor(connection)) as cursor:
            # The column is named after the value, and no `text_factory` converts that name.
            description = cursor.execute(f"PRAGMA main.{pragma}").description
    except sqlite3.DatabaseError:
        return None
    return description[0][0] if description else None


def _get_rollback_state(connection: sqlite3.Connection) -> int | None:
    """Return 1 if an error may have ended a transaction, and 2 if the VFS is certain of that."""
    state = _query_pragma(connection, "pagestore_rollback_state")
    return None if state is None else int(state)


def _reopen_transaction(connection: sqlite3.Connection) -> None:
    """With `autocommit=False`, the module assumes an open transaction, also after a rollback."""
    if getattr(connection, "autocommit", None) is False and not connection.in_transaction:
        create_plain_cursor(connection).execute("BEGIN").close()


def _forget_rollback(connection: Any) -> None:
    """Admit statements again. The first call makes the VFS refuse them after a rollback."""
    _reopen_transaction(connection)
    connection._rollback_cause, connection._has_failed_commit = None, False
    connection._reverted_savepoint = None
    _query_pragma(connection, "pagestore_rollback_state = 0")


def _record_failed_commit(connection: Any) -> None:
    """Make only the next commit raise. The VFS would refuse backups and plain cursors too."""
    connection._has_failed_commit = True
    if connection._rollback_cause is not None:
        _query_pragma(connection, "pagestore_rollback_state = 0")


def _call_checked(
    connection: Any, method: Callable[..., _Result], *arguments: Any, is_script: bool = False
) -> _Result:
    """Call `method`, and remember if its error has rolled the transaction back."""
    was_in_transaction = connection.in_transaction
    try:
        return method(*arguments)
    except (sqlite3.OperationalError, MemoryError) as error:
        state = _get_rollback_state(connection) if str(error) in _ROLLBACK_MESSAGES else 0
        if state == 2 or (
            (was_in_transaction or (is_script and state)) and not connection.in_transaction
        ):
            connection._rollback_cause = str(error) or type(error).__name__
            connection._has_failed_commit = False
            # The VFS would report the error again, in case that SQLite has discarded it.
            with suppress(sqlite3.DatabaseError):
                _check_commit(connection)
        elif state and connection._rollback_cause is None:
            # The transaction continues, or had no other statement.
            _forget_rollback(connection)
        raise


def _commits_on_reset(cursor: sqlite3.Cursor, sql: str) -> bool:
    """Return whether `sql` writes and returns rows, by `RETURNING` or `PRAGMA count_changes`."""
    return (
        not cursor.connection.in_transaction
        and cursor.description is not None
        and _WRITE_KEYWORD.search(sql) is not None
        and _WRITE_KEYWORD.search(_LITERALS_AND_COMMENTS.sub(" ", sql)) is not None
    )


def _check_commit(connection: sqlite3.Connection) -> None:
    """Raise an error that has ended a transaction, and that SQLite or `sqlite3` has discarded."""
    try:
        create_plain_cursor(connection).execute("PRAGMA main.pagestore_check_commit").close()
    except sqlite3.DatabaseError as error:
        # The pragma also fails on a closed connection, or by an authorizer or an interrupt.
        if _DISCARDED_ERROR.search(str(error)):
            raise


def _is_writing(connection: sqlite3.Connection) -> bool:
    """Return whether `connection` has the write lock of a pagestore database."""
    return _query_pragma(connection, "pagestore_is_writing") == "1"


def _finish_autocommit_writes(connection: sqlite3.Connection) -> None:
    """Close the cursors and blobs of `connection` if one of them has yet to commit."""
    if not _is_writing(connection) or connection.in_transaction:
        return
    # `sqlite3.Cursor(connection)` calls no method of the connection that could register it.
    for referrer in gc.get_referrers(connection):
        if issubclass(type(referrer), sqlite3.Cursor) and referrer.connection is connection:
            sqlite3.Cursor.close(referrer)
        elif type(referrer) is getattr(sqlite3, "Blob", None):
            referrer.close()


@functools.cache
def _is_size_zero_unlimited() -> bool:
    """Return whether `fetchmany(0)` returns all rows, which depends on the Python version."""
    with closing(sqlite3.connect(":memory:")) as connection:
        return bool(connection.execute("SELECT 1").fetchmany(0))


@functools.lru_cache(maxsize=64)
def _create_subclass(factory: Any, base: Any) -> type:
    return type(factory.__name__, (factory, base), {})


def combine_factory(factory: Any, base: Any) -> Any:
    """Return a class with the methods of `factory` and then of `base`, if there can be one."""
    if type(factory) is functools.partial:
        function = combine_factory(factory.func, base)
        return functools.partial(function, *factory.args, **factory.keywords)
    is_class = isinstance(factory, type)
    if not is_class or issubclass(factory, base):
        return factory
    return base if issubclass(base, factory) else _create_subclass(factory, base)


class Cursor(sqlite3.Cursor):
    """Runs a statement that commits at its end to that end, and keeps its rows."""

    __rows: Iterator[Any] | None = None

    def execute(self, sql: str, parameters: Any = (), /) -> "Cursor":
        self.__run_sql(super().execute, sql, parameters)
        self.__finish_autocommit_write(sql)
        return self

    def __finish_autocommit_write(self, sql: str) -> None:
        if _commits_on_reset(self, sql):
            row_factory, self.row_factory = self.row_factory, None
            try:
                self.__rows = iter(sqlite3.Cursor.fetchall(self))
            finally:
                self.row_factory = row_factory

    def executemany(self, sql: str, parameters: Any, /) -> "Cursor":
        self.__run_sql(super().executemany, sql, parameters)
        # From Python 3.12 on, the module leaves a statement with `RETURNING` at its first row.
        self.__finish_autocommit_write(sql)
        if not self.connection.in_transaction:
            _check_commit(self.connection)
        return self

    def executescript(self, script: str, /) -> "Cursor":
        connection: Any = self.connection
        # The module would commit first. A later error must not count as the rollback of that.
        if connection.in_transaction and getattr(connection, "autocommit", -1) == -1:
            Connection.commit(connection)
        connection._detect_rollback()
        had_rollback = connection._rollback_cause is not None
        try:
            self.__run_sql(super().executescript, script, is_script=True)
        except sqlite3.OperationalError:
            is_admitted = not had_rollback or _find_transaction_keyword(script) == "begin"
            if is_admitted and _ends_transaction(script):
                _forget_rollback(connection)
            raise
        return self

    def __run_sql(
        self, method: Callable[..., object], sql: str, *arguments: Any, is_script: bool = False
    ) -> None:
        self.__rows = None
        connection: Any = self.connection
        # The VFS refuses the other statements by itself.
        if isinstance(sql, str) and _MAY_CONTROL_TRANSACTION.match(sql):
            connection._detect_rollback()
        if connection._rollback_cause is not None:
            if not is_script and connection._skips_savepoint_end(sql):
                method("", *arguments)
                return
            connection._admit_statement(_find_transaction_keyword(sql))
        try:
            _call_checked(connection, method, sql, *arguments, is_script=is_script)
        except sqlite3.OperationalError:
            connection._has_failed_commit = False
            if _find_transaction_keyword(sql) == "commit":
                _record_failed_commit(connection)
            raise

    def __take_rows(self, max_count: int | None) -> list[Any]:
        assert self.__rows is not None
        # It returns no row, but raises for a closed cursor or connection, and in another thread.
        super().fetchall()
        rows = itertools.islice(self.__rows, max_count)
        row_factory: Any = self.row_factory
        return [row if row_factory is None else row_factory(self, row) for row in rows]

    def __next__(self) -> Any:
        if self.__rows is None:
            return _call_checked(self.connection, super().__next__)
        return next(iter(self.__take_rows(1)))

    def fetchone(self) -> Any:
        if self.__rows is None:
            return _call_checked(self.connection, super().fetchone)
        return next(iter(self.__take_rows(1)), None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        size = self.arraysize if size is None else size
        rows = _call_checked(self.connection, super().fetchmany, size)
        if self.__rows is None:
            return rows
        is_unlimited = size < 0 or (size == 0 and _is_size_zero_unlimited())
        return self.__take_rows(None if is_unlimited else size)

    def fetchall(self) -> list[Any]:
        if self.__rows is None:
            return _call_checked(self.connection, super().fetchall)
        return self.__take_rows(None)

    def close(self) -> None:
        self.__rows = None
        super().close()


class Blob:
    """Wraps a `sqlite3.Blob`, which cannot be subclassed."""

    def __init__(self, blob: Any, connection: sqlite3.Connection) -> None:
        self._blob, self._connection = blob, connection
        self._has_failed = False

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """Make `isinstance(self, sqlite3.Blob)` true."""
        return type(self._blob)

    def close(self) -> None:
        self.__close(self._blob.close)

    def __close(self, method: Callable[..., object], *arguments: object) -> None:
        connection: Any = self._connection
        was_in_transaction = connection.in_transaction
        method(*arguments)
        if not was_in_transaction:
            _check_commit(connection)
        elif not connection.in_transaction:
            connection._rollback_cause = "a blob could not be read or written"
            connection._has_failed_commit = False

    def __enter__(self) -> "Blob":
        self._blob.__enter__()
        return self

    def __exit__(self, *exception: object) -> None:
        if not self._has_failed:
            self.__close(self._blob.__exit__, *exception)

    def __call_method(self, method: Callable[..., _Result], *arguments: Any) -> _Result:
        try:
            return method(*arguments)
        except sqlite3.OperationalError as error:
            # SQLite rolls back when it closes the blob, which a finalizer would do unnoticed.
            error_name = getattr(error, "sqlite_errorname", "")
            if self._connection.in_transaction and error_name.startswith(_ROLLBACK_ERROR_NAMES):
                self._has_failed = True
                self.close()
            raise

    def read(self, length: int = -1, /) -> Any:
        return self.__call_method(self._blob.read, length)

    def write(self, content: Any, /) -> None:
        self.__call_method(self._blob.write, content)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blob, name)

    def __len__(self) -> int:
        return len(self._blob)

    def __getitem__(self, index: int | slice) -> Any:
        return self.__call_method(self._blob.__getitem__, index)

    def __setitem__(self, index: int | slice, value: Any) -> None:
        self.__call_method(self._blob.__setitem__, index, value)


def _wrap_setting(name: str, committing_value: object) -> Any:
    """Return a property that refuses to commit a transaction that an error has rolled back."""
    descriptor = getattr(sqlite3.Connection, name)

    def set_value(connection: Any, value: object) -> None:
        if value is committing_value:
            connection._detect_rollback()
            # A pool can reset a connection after a failed commit, which has reported the rollback.
            if connection._rollback_cause is not None and not connection._has_failed_commit:
                connection._admit_statement("commit")
        descriptor.__set__(connection, value)

    return property(descriptor.__get__, set_value, descriptor.__delete__)


class Connection(sqlite3.Connection):
    """Raises the error of a failed commit from `execute`, `executemany` and `Blob.close`.

    For a cursor that bypasses `Cursor.execute`, `commit`, `close` and the end of `with` raise it.
    After an error has rolled a transaction back, its remaining statements and its commit raise too.
    """

    _rollback_cause: str | None = None
    """The error that has rolled the transaction back, until the application ends it."""
    _has_failed_commit = False
    """Whether that error was raised by a commit, so that any other statement starts anew."""
    _reverted_savepoint: str | None = None
    """The name in the last `ROLLBACK TO` since that error, until its `RELEASE`."""

    isolation_level = _wrap_setting("isolation_level", None)
    if hasattr(sqlite3.Connection, "autocommit"):
        autocommit = _wrap_setting("autocommit", True)

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        _forget_rollback(self)

    def _detect_rollback(self) -> None:
        """Learn of a rollback in a call that bypasses this class, such as a plain cursor's."""
        if self._rollback_cause is not None:
            return
        state = _get_rollback_state(self)
        if state is None:
            # An interrupt lasts while a query is unfinished, and hides the state. This raises it.
            create_plain_cursor(self).execute(" ").close()
        elif state:
            # A later statement that needs no lock may have begun another transaction.
            if self.in_transaction:
                super().rollback()
            self._rollback_cause = _UNSEEN_ERROR

    def _skips_savepoint_end(self, sql: str) -> bool:
        """Return whether `sql` discards a savepoint, which the rollback has done already.

        After an error of such a statement, Django would roll back silently instead of committing.
        """
        match = _SAVEPOINT_END.fullmatch(sql)
        # Any other `RELEASE` keeps changes, and can commit them.
        if not match or (match["release"] and match["name"] != self._reverted_savepoint):
            return False
        self._reverted_savepoint = None if match["release"] else match["name"]
        return True

    def _admit_statement(self, keyword: str | None) -> None:
        """Raise unless a statement with `keyword` ends the transaction that was rolled back."""
        if keyword == "commit" or not (keyword or self._has_failed_commit):
            # A commit that has failed with `SQLITE_IOERR_FSYNC` may be stored.
            raise sqlite3.OperationalError(
                "an earlier error has ended the transaction; call rollback() to start another"
            ) from sqlite3.OperationalError(self._rollback_cause)
        _forget_rollback(self)
        if keyword == "rollback" and not self.in_transaction:
            create_plain_cursor(self).execute("BEGIN").close()

    def __commit(self, method: Callable[..., object], *arguments: object) -> None:
        self._detect_rollback()
        if self._rollback_cause is not None:
            self._has_failed_commit = True
            self._admit_statement("commit")
        # A transaction has reported an earlier failure at its start.
        if not self.in_transaction:
            _check_commit(self)
        try:
            _call_checked(self, method, *arguments)
        except sqlite3.OperationalError as error:
            # A transaction that has lost the write lock stays open, although it cannot commit.
            if self.in_transaction and "database is locked" in str(error) and _is_writing(self):
                super().rollback()
                self._rollback_cause = str(error)
            _record_failed_commit(self)
            raise

    def commit(self) -> None:
        self.__commit(super().commit)

    def rollback(self) -> None:
        try:
            _reopen_transaction(self)
            super().rollback()
        finally:
            _forget_rollback(self)

    def __exit__(self, exception_type: Any, exception: Any, traceback: Any, /) -> Literal[False]:
        try:
            if exception_type is None:
                self.__commit(super().__exit__, None, None, None)
            else:
                _reopen_transaction(self)
                super().__exit__(exception_type, exception, traceback)
        finally:
            _forget_rollback(self)
        return False

    def close(self) -> None:
        try:
            _finish_autocommit_writes(self)
            _check_commit(self)
        finally:
            super().close()

    def set_authorizer(self, authorizer_callback: Any) -> None:
        """Set an authorizer that is not called for the pragmas that detect a failed commit."""

        def authorize_action(action: int, name: str | None, *arguments: str | None) -> Any:
            if action == sqlite3.SQLITE_PRAGMA and name in _CHECK_PRAGMAS:
                return sqlite3.SQLITE_OK
            return authorizer_callback(action, name, *arguments)

        super().set_authorizer(None if authorizer_callback is None else authorize_action)

    def cursor(self, factory: Any = Cursor) -> Any:
        return super().cursor(combine_factory(factory, Cursor))

    def execute(self, sql: str, parameters: Any = (), /) -> sqlite3.Cursor:
        return super().cursor(Cursor).execute(sql, parameters)

    def executemany(self, sql: str, parameters: Any, /) -> sqlite3.Cursor:
        return super().cursor(Cursor).executemany(sql, parameters)

    def executescript(self, script: str, /) -> sqlite3.Cursor:
        return super().cursor(Cursor).executescript(script)

    if hasattr(sqlite3.Connection, "blobopen"):

        def blobopen(self, *arguments: Any, **options: Any) -> Any:
            if self._rollback_cause is not None:
                self._admit_statement(None)
            open_blob = functools.partial(getattr(super(), "blobopen"), **options)  # noqa: B009
            return Blob(_call_checked(self, open_blob, *arguments), self)


def _denies_check_pragmas(connection: sqlite3.Connection) -> bool:
    """Return whether the authorizer of `connection` denies or ignores `_CHECK_PRAGMAS`."""
    try:
        with closing(create_plain_cursor(connection)) as cursor:
            for name in _CHECK_PRAGMAS:
                cursor.execute(f"PRAGMA main.{name}")
            # With any VFS, only `SQLITE_IGNORE` leaves this pragma without a column.
            return not (cursor.description or cursor.execute("PRAGMA busy_timeout").description)
    except sqlite3.DatabaseError as error:
        # The pragmas report a failed commit only once.
        if _DISCARDED_ERROR.search(str(error)):
            raise
        return "not authorized" in str(error)


def add_commit_checks(connection: sqlite3.Connection) -> None:
    """Give the result of a `factory` that is not a class the methods of `Connection`."""
    if isinstance(connection, Connection):
        return
    # `sqlite3` cannot return an existing authorizer, so `Connection` cannot wrap it.
    if _denies_check_pragmas(connection):
        connection.close()
        raise TypeError(
            "factory returned a connection whose authorizer denies the pragmas that report a "
            "failed commit; return a pagestore.sqlite.Connection, or call set_authorizer after "
            "connect"
        )
    try:
        connection.__class__ = combine_factory(type(connection), Connection)
    except TypeError as error:
        connection.close()
        raise TypeError(
            f"factory returned a {type(connection)}, which cannot report every failed commit; "
            "return a pagestore.sqlite.Connection or a subclass of sqlite3.Connection "
            "without __slots__"
        ) from error
    _forget_rollback(connection)
