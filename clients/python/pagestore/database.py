"""Reads and maintenance of one database."""

import json
from collections.abc import Iterable
from datetime import datetime
from typing import Final

from . import _native
from .models import (
    ChangeSet,
    Commit,
    DatabaseStatus,
    Limits,
    SettingUpdate,
    Version,
    create_update,
    encode_version_limit,
    parse_commit,
    parse_model,
    parse_version,
)
from .writer import Writer


class Database:
    """An open database. It is bound to an id, and follows moves and failovers."""

    def __init__(self, name: str, database: _native.Database) -> None:
        self._database = database
        self.id: Final = database.get_id()
        self.name = name
        self.page_size: Final = database.get_page_size()

    def __repr__(self) -> str:
        return f"Database(name={self.name!r}, id={self.id!r})"

    def read_page(
        self, page: int, lsn: int | None = None, *, timeout_s: float | None = None
    ) -> bytes:
        """Return `page` as of `lsn`, waiting up to `timeout_s` for `lsn` to become durable.

        Without `lsn`, the call first looks up the durable LSN, which costs an object store request.
        """
        return self._database.read_page(page, lsn, timeout_s)

    def read_pages(
        self, pages: Iterable[int], lsn: int | None = None, *, timeout_s: float | None = None
    ) -> list[bytes]:
        """Return `pages` in order, all as of one LSN. The other parameters are as in read_page."""
        return self._database.read_pages(list(pages), lsn, timeout_s)

    def get_status(self) -> DatabaseStatus:
        """Return a state that includes every commit acknowledged before the call."""
        return parse_model(DatabaseStatus, json.loads(self._database.get_status()))

    def find_version(self, limit: int | datetime) -> Version:
        """Return the last commit at or before `limit`: an LSN, or a time with a time zone."""
        return parse_version(json.loads(self._database.find_version(encode_version_limit(limit))))

    def list_commits(self, end: int | datetime | None = None, *, limit: int = 20) -> list[Commit]:
        """Return up to `limit` commits at or before `end`, or the latest ones, newest first."""
        version = None if end is None else encode_version_limit(end)
        return [parse_commit(*it) for it in json.loads(self._database.list_commits(version, limit))]

    def rewind_to_version(self, limit: int | datetime, *, expected_lsn: int | None = None) -> int:
        """Restore the last commit at or before `limit`, as a new commit, and return its LSN.

        It fences every earlier writer. All history stays readable, so a second rewind undoes it.
        With `expected_lsn`, it raises `LsnConflictError` unless that is the durable LSN, so
        repeating the call undoes no later commit.
        """
        return self._database.rewind_to_version(encode_version_limit(limit), expected_lsn)

    def read_changes(self, after_lsn: int, *, timeout_s: float = 0) -> ChangeSet:
        """Return what changed after `after_lsn`, waiting up to `timeout_s` for a later commit."""
        return parse_model(ChangeSet, json.loads(self._database.read_changes(after_lsn, timeout_s)))

    def open_writer(
        self, *, expected_epoch: int | None = None, expected_lsn: int | None = None
    ) -> Writer:
        """Start a new writer epoch, which fences every earlier writer.

        Nobody is fenced if the current epoch is not `expected_epoch` (`WriterFencedError`), or if
        the log does not end at `expected_lsn` (`LsnConflictError`).
        """
        return Writer(self._database.open_writer(expected_epoch, expected_lsn))

    def set_retention(self, retention_s: int | None) -> None:
        """Set how long past versions stay readable. `None` keeps all of them."""
        self._database.set_retention(retention_s)

    def update_limits(
        self,
        *,
        max_size_bytes: SettingUpdate = ...,
        max_reads_per_s: SettingUpdate = ...,
        max_ingest_bytes_per_s: SettingUpdate = ...,
        follower_count: SettingUpdate = ...,
    ) -> Limits:
        """Change the given limits, and return all in force. `None` selects the cluster default."""
        update = create_update(
            max_size_bytes=max_size_bytes,
            max_reads_per_s=max_reads_per_s,
            max_ingest_bytes_per_s=max_ingest_bytes_per_s,
            follower_count=follower_count,
        )
        return parse_model(Limits, json.loads(self._database.update_limits(json.dumps(update))))

    def get_limits(self) -> Limits:
        """Return the limits in force: those of the database, or else the cluster defaults."""
        return parse_model(Limits, json.loads(self._database.get_status())["limits"])

    def flush_layers(self) -> None:
        """Write the in-memory layers to layer files. Commits are durable without this call."""
        self._database.flush()

    def compact_layers(self) -> None:
        """Compact the layer files and collect expired history."""
        self._database.compact()

    def evict_layers(self) -> None:
        """Drop the server's local copies of the layer files."""
        self._database.evict()
