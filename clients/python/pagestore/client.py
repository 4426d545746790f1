"""The entry point: opens databases and calls the controller."""

import json
import os
from datetime import datetime

from . import _native
from .backups import Backups
from .database import Database
from .errors import InvalidArgumentError
from .models import (
    DatabaseInfo,
    Defaults,
    DeletedDatabase,
    DeletionResult,
    PrefixToken,
    ServerInfo,
    SettingUpdate,
    Usage,
    create_update,
    encode_version_limit,
    parse_database_info,
    parse_defaults,
    parse_deleted_database,
    parse_deletion_result,
    parse_model,
    parse_prefix_token,
    parse_usage,
)


class Client:
    """A handle to a cluster. Threads can share it; a forked child must create its own.

    A method with the parameter `database` takes a name, or a `Database` or `DatabaseInfo`, which
    never selects a later database of the same name.
    """

    def __init__(
        self,
        url: str | None = None,
        token: str | None = None,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = 30,
    ) -> None:
        """Connect to the controller at `url`, or to one of several separated by commas.

        The defaults are `PAGESTORE_URL`, `PAGESTORE_TOKEN` and `PAGESTORE_CA_FILE`. `timeout_s`
        limits each call, retries included.
        """
        url, token = _get_setting("url", url), _get_setting("token", token)
        ca_file = ca_file or os.environ.get("PAGESTORE_CA_FILE")
        self._client = _native.Client(url, token, ca_file, timeout_s)
        self.backups = Backups(url, token, ca_file, timeout_s)

    def set_token(self, token: str) -> None:
        """Replace the token, also for open databases and writers."""
        self._client.set_token(token)
        self.backups.set_token(token)

    def create_database(
        self,
        name: str,
        *,
        page_size: int | None = None,
        retention_s: int | None = None,
        server: str | None = None,
        is_protected: bool = False,
    ) -> Database:
        """Create and open a database, or open the existing one if it has the same settings."""
        return Database(
            name, self._client.create_database(name, page_size, retention_s, server, is_protected)
        )

    def open_database(self, database: str | DatabaseInfo) -> Database:
        """Open an existing database."""
        name, database_id = _create_selector(database)
        return Database(name, self._client.open_database((name, database_id)))

    def get_database(self, database: str | Database | DatabaseInfo) -> DatabaseInfo:
        """Return the current catalog entry."""
        reply = self._client.get_database(_create_selector(database))
        return parse_database_info(json.loads(reply))

    def list_databases(self) -> list[DatabaseInfo]:
        """Return all databases in name order."""
        return [parse_database_info(value) for value in json.loads(self._client.list_databases())]

    def update_database(
        self,
        database: str | Database | DatabaseInfo,
        *,
        is_protected: bool | None = None,
        is_pinned: bool | None = None,
    ) -> DatabaseInfo:
        """Set whether deletion is refused, and whether rebalancing skips the database."""
        reply = self._client.update_database(_create_selector(database), is_protected, is_pinned)
        return parse_database_info(json.loads(reply))

    def move_database(self, database: str | Database | DatabaseInfo, server: str) -> DatabaseInfo:
        """Return once `server` serves the database."""
        reply = self._client.move_database(_create_selector(database), server)
        return parse_database_info(json.loads(reply))

    def rename_database(
        self, database: str | Database | DatabaseInfo, new_name: str
    ) -> DatabaseInfo:
        """Change the name. The id, the tokens and open databases and writers stay valid."""
        reply = self._client.rename_database(_create_selector(database), new_name)
        if isinstance(database, Database):
            database.name = new_name
        return parse_database_info(json.loads(reply))

    def create_branch(
        self, parent: str | Database | DatabaseInfo, name: str, limit: int | datetime | None = None
    ) -> Database:
        """Create and open a copy-on-write branch.

        It starts at the last commit of `parent` at or before `limit`, an LSN or a time with a time
        zone, or else at the latest commit.
        """
        version = None if limit is None else encode_version_limit(limit)
        return Database(name, self._client.create_branch(_create_selector(parent), name, version))

    def delete_database(
        self, database: str | Database | DatabaseInfo | DeletedDatabase, *, purge: bool = False
    ) -> DeletionResult:
        """Return once the deletion is durable.

        `purge` skips the cluster's grace period, or ends that of a `DeletedDatabase`.
        """
        reply = self._client.delete_database(_create_selector(database), purge)
        return parse_deletion_result(json.loads(reply))

    def list_deleted_databases(self) -> list[DeletedDatabase]:
        """Return the databases that can be undeleted, by name and then by deletion time."""
        return list(map(parse_deleted_database, json.loads(self._client.list_deleted_databases())))

    def undelete_database(
        self, database: str | DeletedDatabase, *, new_name: str | None = None
    ) -> Database:
        """Restore and open a deleted database, with all its history and a new id.

        A name selects its most recently deleted database.
        """
        selector = _create_selector(database)
        name = selector[0] if new_name is None else new_name
        return Database(name, self._client.undelete_database(selector, name))

    def issue_token(
        self,
        database: str | Database | DatabaseInfo,
        *,
        can_write: bool = False,
        ttl_s: int = 3600,
        exclude_history: bool = False,
    ) -> str:
        """Return a token for this database only, which expires after `ttl_s`.

        With `exclude_history`, it gives no access to versions before the current one.
        """
        selector = _create_selector(database)
        return self._client.issue_token(selector, can_write, ttl_s, exclude_history)

    def issue_prefix_token(
        self,
        prefix: str,
        *,
        can_read: bool = False,
        can_write: bool = False,
        can_create: bool = False,
        can_issue: bool = False,
        ttl_s: int = 30 * 86_400,
    ) -> tuple[str, PrefixToken]:
        """Return a token for all databases whose names start with `prefix`, and its description."""
        rights = can_read, can_write, can_create, can_issue
        issued = json.loads(self._client.issue_prefix_token(prefix, rights, ttl_s))
        return issued["token"], parse_prefix_token(issued["info"])

    def list_prefix_tokens(self) -> list[PrefixToken]:
        """Return the unexpired prefix tokens."""
        return list(map(parse_prefix_token, json.loads(self._client.list_prefix_tokens())))

    def revoke_prefix_token(self, token_id: int) -> None:
        """Revoke a prefix token, and all database tokens of the databases that it covers."""
        self._client.revoke_prefix_token(token_id)

    def revoke_tokens(self, database: str | Database | DatabaseInfo) -> None:
        """Revoke every token that has been issued for the database, also on open connections."""
        self._client.revoke_tokens(_create_selector(database))

    def list_servers(self) -> list[ServerInfo]:
        """Return all page servers."""
        return [parse_model(ServerInfo, value) for value in json.loads(self._client.list_servers())]

    def drain_server(self, server: str) -> ServerInfo:
        """Return once `server` has no database. It gets none until it is activated."""
        return parse_model(ServerInfo, json.loads(self._client.drain_server(server)))

    def activate_server(self, server: str) -> ServerInfo:
        """End the drain of `server`."""
        return parse_model(ServerInfo, json.loads(self._client.activate_server(server)))

    def remove_server(self, server: str) -> None:
        """Forget a server that is down and has no database."""
        self._client.remove_server(server)

    def finalize_cluster(self) -> int:
        """End a rolling upgrade, which rules out a rollback. Return the new format level."""
        return self._client.finalize_cluster()

    def list_usage(self) -> list[Usage]:
        """Return the usage of all databases in name order."""
        return [parse_usage(value) for value in json.loads(self._client.list_usage())]

    def get_defaults(self) -> Defaults:
        """Return the cluster's defaults for the retention and the limits of databases."""
        return parse_defaults(json.loads(self._client.get_defaults()))

    def update_defaults(
        self,
        *,
        retention_s: SettingUpdate = ...,
        max_size_bytes: SettingUpdate = ...,
        max_reads_per_s: SettingUpdate = ...,
        max_ingest_bytes_per_s: SettingUpdate = ...,
        follower_count: SettingUpdate = ...,
    ) -> Defaults:
        """Change the given defaults, and return all. `None` is unlimited."""
        limits = create_update(
            max_size_bytes=max_size_bytes,
            max_reads_per_s=max_reads_per_s,
            max_ingest_bytes_per_s=max_ingest_bytes_per_s,
            follower_count=follower_count,
        )
        update = {**create_update(retention_s=retention_s), "limits": limits}
        return parse_defaults(json.loads(self._client.update_defaults(json.dumps(update))))

    def set_rebalance_paused(self, is_paused: bool) -> None:
        """Pause or resume automatic rebalancing."""
        self._client.set_rebalance_paused(is_paused)


def _get_setting(name: str, value: str | None) -> str:
    variable = f"PAGESTORE_{name.upper()}"
    if value is None and variable not in os.environ:
        raise InvalidArgumentError(f"{name} is None and {variable} is not set")
    return os.environ[variable] if value is None else value


def _create_selector(
    database: str | Database | DatabaseInfo | DeletedDatabase,
) -> tuple[str, str | None]:
    return (database, None) if isinstance(database, str) else (database.name, database.id)
