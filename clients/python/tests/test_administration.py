"""Calls to the controller, maintenance and tokens."""

import re
from pathlib import Path

import pytest

from pagestore import Client, Limits, Records, errors


def test_database_lifecycle(client, database):
    info = client.update_database(database, is_protected=True, is_pinned=True)
    assert (info.id, info.server, info.page_size) == (database.id, "server-0", 512)
    assert info in client.list_databases()
    with pytest.raises(errors.PagestoreError, match="protect"):
        client.delete_database(database)
    with pytest.raises(errors.AlreadyExistsError, match="page_size 512"):
        client.create_database(database.name, page_size=1024)
    client.update_database(database.name, is_protected=False)
    client.delete_database(database.name)
    with pytest.raises(errors.DatabaseNotFoundError):
        client.open_database(database.name)


def test_handle_does_not_select_a_later_database_of_the_same_name(client, database):
    client.delete_database(database)
    successor = client.create_database(database.name)
    with pytest.raises(errors.DatabaseNotFoundError):
        client.delete_database(database)
    assert client.get_database(database.name).id == successor.id != database.id


def test_branch_rewind_rename_and_undelete(client, database):
    writer = database.open_writer()
    for data in (b"a", b"b"):
        writer.commit(Records().write_bytes(0, 0, data), page_count=1)
    branch = client.create_branch(database, f"{database.name}.branch", 1)
    assert database.rewind_to_version(database.find_version(1).time) == 3
    with pytest.raises(errors.LsnConflictError):
        database.rewind_to_version(1, expected_lsn=2)
    client.rename_database(database, f"{database.name}.renamed")

    purge_time = client.delete_database(database).purge_time
    [deleted] = [entry for entry in client.list_deleted_databases() if entry.id == database.id]
    assert (deleted.name, deleted.purge_time) == (database.name, purge_time)
    undeleted = client.undelete_database(deleted)
    assert [undeleted.read_page(0, lsn)[:1] for lsn in (2, 3)] == [b"b", b"a"]
    assert client.delete_database(undeleted, purge=True).remaining_branches == [branch.name]
    assert branch.read_page(0)[:1] == b"a"


def test_maintenance_expires_history(database):
    writer = database.open_writer()
    for data in (b"a", b"b"):
        writer.commit(Records().write_bytes(0, 0, data), page_count=1)
    database.set_retention(0)
    database.flush_layers()
    database.compact_layers()
    database.evict_layers()
    status = database.get_status()
    assert (status.durable_lsn, status.oldest_lsn, status.retention_s) == (2, 2, 0)
    assert database.read_page(0, 2)[:1] == b"b"
    with pytest.raises(errors.LsnExpiredError):
        database.read_page(0, 1)


def test_drain_moves_databases(client, database):
    assert client.drain_server("server-0").database_count == 0
    assert client.get_database(database).server == "server-1"
    assert client.activate_server("server-0").state == "active"
    assert [server.id for server in client.list_servers()] == ["server-0", "server-1"]
    with pytest.raises(errors.InvalidArgumentError):
        client.remove_server("server-1")
    assert client.finalize_cluster() == 5


def test_tokens_limit_access(client, database):
    restricted_client = Client(token=client.issue_token(database))
    restricted_database = restricted_client.open_database(database.name)
    assert restricted_database.get_status().durable_lsn == 0
    with pytest.raises(errors.PermissionDeniedError):
        restricted_database.open_writer()
    writable_client = Client(token=client.issue_token(database, can_write=True))
    assert writable_client.open_database(database.name).open_writer().epoch > 0
    with pytest.raises(errors.UnauthenticatedError):
        Client(token="invalid")


def test_invalid_settings_are_named(client, monkeypatch):
    with pytest.raises(ValueError, match="page_size 1000"):
        client.create_database("invalid", page_size=1000)
    with pytest.raises(ValueError, match="database name"):
        client.open_database("a/b")
    monkeypatch.delenv("PAGESTORE_TOKEN")
    with pytest.raises(ValueError, match="PAGESTORE_TOKEN is not set"):
        Client()


def test_every_error_code_of_the_api_has_a_class():
    codes = {subclass.code for subclass in errors.PagestoreError.__subclasses__()}
    source = (Path(__file__).parents[3] / "crates/types/src/error.rs").read_text()
    assert codes == set(re.findall(r"^    \w+, (\w+), \d{3};$", source, re.MULTILINE))


def test_limits_defaults_and_usage(client, database):
    database.update_limits(max_size_bytes=1024, max_reads_per_s=1000)
    assert database.update_limits(max_reads_per_s=None) == Limits(1024, None, None)
    with pytest.raises(errors.InvalidArgumentError, match="max_reads_per_s"):
        database.update_limits(max_reads_per_s=-1)
    writer = database.open_writer()
    writer.commit(Records().add_integer(0, 0, 1), page_count=2)
    with pytest.raises(errors.TooLargeError, match="max_size_bytes 1024"):
        writer.commit(Records(), page_count=3)
    database.read_pages([0, 1])
    (usage,) = (usage for usage in client.list_usage() if usage.id == database.id)
    assert (usage.read_count, usage.error) == (2, None)

    assert client.update_defaults(retention_s=3600) == client.get_defaults()
    assert client.get_defaults().retention_s == 3600
    assert client.update_defaults(retention_s=None).retention_s is None
