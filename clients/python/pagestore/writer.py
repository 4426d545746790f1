"""Commits of one writer epoch."""

from . import _native
from ._native import Records


class Writer:
    """The only writer of a database, until a later one is opened.

    Commits become durable in call order, and are resent through moves and failovers. Leaving a
    `with` block without an exception waits until all of them are durable.
    """

    def __init__(self, writer: _native.Writer) -> None:
        self._writer = writer

    def __enter__(self) -> "Writer":
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is None:
            self.wait_until_durable()

    @property
    def epoch(self) -> int:
        """The number of this writer."""
        return self._writer.get_epoch()

    @property
    def durable_lsn(self) -> int:
        """The LSN through which this writer's log is durable."""
        return self._writer.get_durable_lsn()

    @property
    def submitted_lsn(self) -> int:
        """The LSN of the last submitted commit."""
        return self._writer.get_submitted_lsn()

    def commit(self, records: Records, *, page_count: int, lsn: int | None = None) -> int:
        """Submit a commit, wait until it is durable, and return its LSN.

        After `LsnNotDurableError` the commit is still queued. Call `wait_until_durable`, because a
        repeated `commit` would apply `records` twice.
        """
        lsn = self.submit_commit(records, page_count=page_count, lsn=lsn)
        self.wait_until_durable(lsn)
        return lsn

    def submit_commit(self, records: Records, *, page_count: int, lsn: int | None = None) -> int:
        """Queue an atomic commit and return its LSN, by default `submitted_lsn + 1`.

        `page_count` is the size of the database after the commit; a lower count truncates it. The
        call blocks only while 256 MiB are unacknowledged. After an error, nothing has been queued.
        """
        return self._writer.submit_commit(records, page_count, lsn)

    def wait_until_durable(self, lsn: int | None = None) -> None:
        """Wait until `lsn`, by default `submitted_lsn`, is durable."""
        self._writer.wait_until_durable(self.submitted_lsn if lsn is None else lsn)
