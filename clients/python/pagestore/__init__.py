"""Reads, commits and administration for a pagestore cluster."""

from . import backups, errors, sqlite
from ._native import Records
from .client import Client
from .database import Database
from .errors import PagestoreError
from .models import (
    ChangeSet,
    Commit,
    DatabaseInfo,
    DatabaseStatus,
    Defaults,
    DeletedDatabase,
    DeletionResult,
    Limits,
    PrefixToken,
    ServerInfo,
    Usage,
    Version,
)
from .writer import Writer

__all__ = [
    "ChangeSet",
    "Client",
    "Commit",
    "Database",
    "DatabaseInfo",
    "DatabaseStatus",
    "Defaults",
    "DeletedDatabase",
    "DeletionResult",
    "Limits",
    "PagestoreError",
    "PrefixToken",
    "Records",
    "ServerInfo",
    "Usage",
    "Version",
    "Writer",
    "backups",
    "errors",
    "sqlite",
]
