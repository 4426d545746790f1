"""Backups, which a controller makes in the bucket that it is configured with."""

import json
import os
import ssl
from contextlib import closing
from dataclasses import dataclass
from datetime import datetime
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from selectors import EVENT_READ, DefaultSelector
from typing import Any, Literal
from urllib.parse import quote, urlencode

from .errors import DataCorruptError, UnavailableError, create_error

# A selector takes no timeout above 24 days.
_MAX_HEALTH_CHECK_INTERVAL_S = 3600


@dataclass(frozen=True, slots=True)
class BackupInfo:
    """A backup. Each of its databases has every commit acknowledged before `start_time`."""

    id: str
    cluster_id: str
    state: Literal["unfinished", "partial", "complete"]
    database_count: int
    stored_bytes: int
    start_time: datetime


@dataclass(frozen=True, slots=True)
class BackupReport:
    """The result of an operation on a backup."""

    backup: BackupInfo
    lsns: dict[str, int]
    """The LSN of each database for which the operation has succeeded, by name."""
    failures: dict[str, str]
    """The error of each other database, by name."""
    transferred_bytes: int
    already_restored_names: list[str]
    """The databases in `lsns` that an earlier restore had published, and that may differ."""


@dataclass(frozen=True, slots=True)
class BackupProgress:
    """The state of a running operation."""

    kind: Literal["create", "verify", "restore", "delete"]
    database_count: int
    finished_database_count: int
    transferred_bytes: int


class Backups:
    """`Client.backups`. A call blocks until its operation ends, or until the controller has not
    answered a health check for `timeout_s`.

    With `check`, which is the default, a call raises an error if any database has failed, or if a
    deletion has found a remaining backup damaged.
    """

    def __init__(
        self, url: str, token: str, ca_file: str | os.PathLike[str] | None, timeout_s: float
    ) -> None:
        self._addresses = [part.strip().split("://")[-1].rstrip("/") for part in url.split(",")]
        self._token = token
        self._ca_file = ca_file
        self._timeout_s = timeout_s

    def set_token(self, token: str) -> None:
        """Replace the admin token."""
        self._token = token

    def create_backup(self, *, is_full: bool = False, check: bool = True) -> BackupReport:
        """Back up all databases, or resume an unfinished backup."""
        return _parse_report(self._send_request("POST", "", {"is_full": is_full}), check)

    def list_backups(self) -> list[BackupInfo]:
        """Return all backups, oldest first."""
        return [_parse_info(value) for value in self._send_request("GET", "")["backups"]]

    def get_progress(self) -> BackupProgress | None:
        """Return the state of the operation that the controller is running, if any."""
        value = self._send_request("GET", "")["operation"]
        if value is None:
            return None
        keys = ("kind", "database_count", "finished_database_count", "transferred_bytes")
        return BackupProgress(**{key: value[key] for key in keys})

    def describe_backup(self, backup_id: str = "latest") -> BackupReport:
        """Return the databases of a backup."""
        return _parse_report(self._send_request("GET", _format_path(backup_id)), check=False)

    def verify_backup(
        self, backup_id: str = "latest", *, database: str | None = None, check: bool = True
    ) -> BackupReport:
        """Verify every block of one database, or of all."""
        path = f"{_format_path(backup_id)}/verify"
        return _parse_report(self._send_request("POST", path, {"database": database}), check)

    def restore_backup(
        self,
        backup_id: str,
        *,
        database: str | None = None,
        new_name: str | None = None,
        keep_history: bool = False,
        check: bool = True,
    ) -> BackupReport:
        """Restore one database or all, with new ids. `keep_history` sets an unlimited retention."""
        path = f"{_format_path(backup_id)}/restore"
        body = {"database": database, "new_name": new_name, "keep_history": keep_history}
        return _parse_report(self._send_request("POST", path, body), check)

    def delete_backup(self, backup_id: str, *, check: bool = True) -> None:
        """Delete one backup. All others stay whole."""
        self._delete_backups(_format_path(backup_id), check)

    def delete_old_backups(self, *, keep: int, check: bool = True) -> list[str]:
        """Delete every backup whose cluster has `keep` newer complete ones. Return their ids."""
        return self._delete_backups("?" + urlencode({"keep": keep}), check)

    def _delete_backups(self, suffix: str, check: bool) -> list[str]:
        report = self._send_request("DELETE", suffix)
        if check and report["damaged_ids"]:
            raise DataCorruptError(
                f"deleted {report['deleted_ids']}, but the index of {report['damaged_ids']} is "
                "damaged, so the objects of its cluster stay until it is deleted"
            )
        return list(report["deleted_ids"])

    def _open_connection(self, address: str) -> HTTPConnection:
        """Return a connection that the controller has answered. A paused process accepts too."""
        connection = HTTPConnection(address, timeout=self._timeout_s)
        if self._ca_file:
            context = ssl.create_default_context(cafile=self._ca_file)
            connection = HTTPSConnection(address, timeout=self._timeout_s, context=context)
        try:
            connection.request("GET", "/health")
            connection.getresponse().read()
        except BaseException:
            connection.close()
            raise
        return connection

    def _select_controller(self) -> tuple[str, HTTPConnection]:
        causes = []
        for address in self._addresses:
            try:
                return address, self._open_connection(address)
            except (OSError, HTTPException) as error:
                causes.append(f"{address}: {error}")
        raise UnavailableError(f"cannot connect to a controller ({'; '.join(causes)})")

    def _send_request(self, method: str, suffix: str, body: object = None) -> dict[str, Any]:
        headers = {"Authorization": f"Bearer {self._token}"}
        content = None if body is None else json.dumps(body)
        address, connection = self._select_controller()
        with closing(connection), DefaultSelector() as selector:
            try:
                connection.request(method, f"/v1/backups{suffix}", content, headers)
                selector.register(connection.sock, EVENT_READ)
                while not selector.select(min(self._timeout_s, _MAX_HEALTH_CHECK_INTERVAL_S)):
                    self._open_connection(address).close()
                reply: dict[str, Any] = json.load(connection.getresponse())
            except (OSError, HTTPException, json.JSONDecodeError) as error:
                raise UnavailableError(f"the controller has not answered: {error}") from error
        if "error" in reply:
            raise create_error(reply["error"]["code"], reply["error"]["message"], None)
        return reply


def _format_path(backup_id: str) -> str:
    return f"/{quote(backup_id, safe='')}"


def _parse_info(value: dict[str, Any]) -> BackupInfo:
    keys = ("id", "cluster_id", "state", "database_count", "stored_bytes")
    start_time = datetime.fromisoformat(value["start_time"].replace("Z", "+00:00"))
    return BackupInfo(**{key: value[key] for key in keys}, start_time=start_time)


def _parse_report(value: dict[str, Any], check: bool) -> BackupReport:
    failures = value["failures"]
    if check and failures:
        code, _, cause = failures[0]["message"].partition(": ")
        message = f"{len(failures)} failed databases; the first is {failures[0]['name']}: {cause}"
        raise create_error(code, message, None)
    return BackupReport(
        _parse_info(value),
        {database["name"]: database["lsn"] for database in value["databases"]},
        {failure["name"]: failure["message"] for failure in failures},
        value["transferred_bytes"],
        value.get("already_restored_names", []),
    )
