"""Commits of one writer epoch."""

import weakref
from collections.abc import Callable, Iterable, Iterator

from . import _native
from ._finalizer import Finalizer
from ._native import Records
from .errors import PagestoreError


class Writer:
    """The only writer of a database, until a later one is opened.

    Commits become durable in call order, and are resent through moves and failovers. Leaving a
    `with` block normally or by `sys.exit` waits until all of them are durable. So does the garbage
    collection of the writer, or the exit of the process, for commits that nothing has waited for.
    """

    def __init__(self, writer: _native.Writer) -> None:
        self._writer = writer
        self._finalizer = Finalizer(writer)
        weakref.finalize(self, self._finalizer.finalize_writer).atexit = False

    def __enter__(self) -> "Writer":
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        is_exit = exception_type is SystemExit and not self._finalizer.is_inherited()
        if exception_type is None or is_exit:
            # `commit_stream` has returned or raised the result of a later commit.
            self.wait_until_durable(self._writer.get_queued_lsn())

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

        After `LsnNotDurableError` or `UnauthenticatedError`, the commit is still queued if
        `submitted_lsn` has advanced. Then call `wait_until_durable`, because a repeated `commit`
        would apply `records` twice.
        """
        lsn = self._writer.submit_commit(records, page_count, lsn)
        self.wait_until_durable(lsn)
        return lsn

    def submit_commit(self, records: Records, *, page_count: int, lsn: int | None = None) -> int:
        """Queue an atomic commit and return its LSN, by default `submitted_lsn + 1`.

        `page_count` is the size of the database after the commit; a lower count truncates it. The
        call blocks only while 256 MiB are unacknowledged, or the writer keeps outrunning its
        server. After a `PagestoreError`, nothing has been queued.
        """
        lsn = self._writer.submit_commit(records, page_count, lsn)
        self._finalizer.record_submission()
        return lsn

    def commit_stream(
        self,
        read_records: Callable[[], Iterable[Records]],
        *,
        page_count: int,
        lsn: int | None = None,
    ) -> int:
        """Send one atomic commit that need not fit in memory, and return its durable LSN.

        `read_records`, such as a generator function, returns all the records in order. It is called
        again if a move or a failure interrupts the transfer. After an error the commit may be
        stored, and is not resent. That ends the writer, so `wait_until_durable` raises too.
        """
        iterator: Iterator[Records] | None = None
        stream = self._writer.start_stream(page_count, lsn)
        try:
            while stream.wait_for_attempt():
                previous_iterator, iterator = iterator, iter(read_records())
                if iterator is previous_iterator:  # The commit would lack its first records.
                    raise ValueError("read_records must return a new iterator on each call")
                if all(stream.add_records(records) for records in iterator):
                    stream.end_records()
        finally:
            stream.cancel_commit()
        return stream.get_lsn()

    def wait_until_durable(self, lsn: int | None = None) -> None:
        """Wait until `lsn`, by default `submitted_lsn`, is durable."""
        lsn = self.submitted_lsn if lsn is None else lsn
        try:
            self._writer.wait_until_durable(lsn)
        except (PagestoreError, KeyboardInterrupt):
            if self._finalizer.awaited_lsn < lsn <= self._writer.get_queued_lsn():
                self._finalizer.awaited_lsn = lsn
            raise

    def check_epoch(self) -> None:
        """Raise `WriterFencedError` if a later writer was opened before the call."""
        self._writer.check_epoch()

    def wait_until_fenced(self, timeout_s: float | None = None) -> bool:
        """Return `True` within a second after a later writer is opened, also if this one is idle.

        Return `False` if this writer is still the current one after `timeout_s`.
        """
        return self._writer.wait_until_fenced(timeout_s)
