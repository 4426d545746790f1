"""The results of calls."""

from dataclasses import dataclass, fields
from datetime import datetime, timedelta, timezone
from types import EllipsisType
from typing import Any, Literal, TypeAlias, TypeVar

from .errors import InvalidArgumentError

_UNIX_EPOCH = datetime.fromtimestamp(0, timezone.utc)
_MICROSECOND = timedelta(microseconds=1)


@dataclass(frozen=True, slots=True)
class DatabaseInfo:
    """A database's entry in the catalog."""

    id: str
    name: str
    state: Literal["active", "importing", "moving", "deleting"]
    server: str
    page_size: int
    is_protected: bool
    is_pinned: bool


@dataclass(frozen=True, slots=True)
class DeletedDatabase:
    """A database that can be undeleted until `purge_time`."""

    id: str
    name: str
    deletion_time: datetime
    purge_time: datetime


@dataclass(frozen=True, slots=True)
class DeletionResult:
    """What remains of a deleted database."""

    purge_time: datetime | None
    """The end of the grace period, or `None` if the database has been purged."""
    remaining_branches: list[str]
    """After a purge: the branches that still have data of the database."""


@dataclass(frozen=True, slots=True)
class DatabaseStatus:
    """The current state of a database. `page_count` is the count at `durable_lsn`."""

    generation: int
    page_count: int
    durable_lsn: int
    oldest_lsn: int
    retention_s: int | None
    writer_epoch: int


@dataclass(frozen=True, slots=True)
class Version:
    """One commit, and the page count after it."""

    lsn: int
    time: datetime
    page_count: int


@dataclass(frozen=True, slots=True)
class Commit(Version):
    """A listed commit. `changed_page_count` needs the admin token, and can be None even then."""

    changed_page_count: int | None


@dataclass(frozen=True, slots=True)
class ChangeSet:
    """What changed after one LSN through `lsn`."""

    lsn: int
    page_count: int
    min_page_count: int
    """Any page at or above this number may have changed, because of a shrink."""
    pages: list[int] | None
    """A sorted superset of the changed pages. `None` means that any page may have changed."""


@dataclass(frozen=True, slots=True)
class ServerInfo:
    """A page server."""

    id: str
    address: str
    state: Literal["active", "draining", "drained", "stopping", "unreachable", "down"]
    database_count: int


@dataclass(frozen=True, slots=True)
class Limits:
    """What a database may use. `None` is no limit."""

    max_size_bytes: int | None
    max_reads_per_s: int | None
    max_ingest_bytes_per_s: int | None
    follower_count: int = 1


@dataclass(frozen=True, slots=True)
class Defaults:
    """The retention of new databases, and the limits of those that have none of their own."""

    retention_s: int | None
    limits: Limits


@dataclass(frozen=True, slots=True)
class Usage:
    """What a database occupies, and what it has read and committed since its creation."""

    id: str
    name: str
    stored_bytes: int | None
    read_count: int | None
    ingested_bytes: int | None
    error: str | None
    """Why the figures are `None`, or may be out of date."""


SettingUpdate: TypeAlias = int | EllipsisType | None
"""A new value, `None` to clear the setting, or `...` to keep it."""

_Model = TypeVar("_Model", Limits, Usage, DatabaseInfo, DatabaseStatus, ChangeSet, ServerInfo)


def parse_model(model: type[_Model], value: dict[str, Any]) -> _Model:
    """Return an instance of `model` from the keys of `value` that are its fields."""
    names = value.keys() & {field.name for field in fields(model)}
    return model(**{name: value[name] for name in names})


def parse_database_info(value: dict[str, Any]) -> DatabaseInfo:
    return parse_model(DatabaseInfo, value | {"server": value["server"]["id"]})


def parse_defaults(value: dict[str, Any]) -> Defaults:
    return Defaults(value["retention_s"], parse_model(Limits, value["limits"]))


def parse_usage(value: dict[str, Any]) -> Usage:
    return parse_model(Usage, dict.fromkeys(field.name for field in fields(Usage)) | value)


def create_update(**settings: SettingUpdate) -> dict[str, SettingUpdate]:
    return {name: value for name, value in settings.items() if value is not ...}


@dataclass(frozen=True, slots=True)
class PrefixToken:
    """The description of a token for all databases whose names start with `prefix`."""

    id: int
    prefix: str
    expires_at: datetime
    is_revoking: bool
    access: Literal["read", "write"] | None
    can_create: bool
    can_issue: bool


def parse_prefix_token(value: dict[str, Any]) -> PrefixToken:
    fields = value["id"], value["prefix"], _parse_time(value["expires_at"]), value["is_revoking"]
    return PrefixToken(*fields, **value["rights"])


def parse_version(value: dict[str, Any]) -> Version:
    return Version(value["lsn"], _parse_time(value["time"]), value["page_count"])


def parse_commit(value: dict[str, Any], changed_page_count: int | None) -> Commit:
    return Commit(value["lsn"], _parse_time(value["time"]), value["page_count"], changed_page_count)


def parse_deleted_database(value: dict[str, Any]) -> DeletedDatabase:
    times = _parse_time(value["deletion_time"]), _parse_time(value["purge_time"])
    return DeletedDatabase(value["id"], value["name"], *times)


def parse_deletion_result(value: dict[str, Any]) -> DeletionResult:
    purge_time = None if value["purge_time"] is None else _parse_time(value["purge_time"])
    return DeletionResult(purge_time, value["remaining_branches"])


def _parse_time(time_us: int) -> datetime:
    return _UNIX_EPOCH + time_us * _MICROSECOND


def encode_version_limit(limit: int | datetime) -> tuple[int, bool]:
    """Return an LSN or the microseconds since the Unix epoch, and whether it is the latter."""
    if not isinstance(limit, datetime):
        return limit, False
    if limit.utcoffset() is None:
        raise InvalidArgumentError(f"time {limit} has no time zone")
    return max(0, (limit - _UNIX_EPOCH) // _MICROSECOND), True
