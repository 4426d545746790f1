import sqlite3

import pytest

import pagestore
from pagestore import Client, Database, Records, errors


def test_token_excludes_history_and_ends_with_its_revocation(
    client: Client, database: Database
) -> None:
    writer = database.open_writer()
    for _ in range(2):
        lsn = writer.commit(Records().add_integer(0, 0, 1), page_count=1)
    tenant = Client(token=client.issue_token(database, exclude_history=True))
    tenant_database = tenant.open_database(database.name)
    assert tenant_database.read_page(0, lsn=lsn)[0] == 2
    with pytest.raises(errors.PermissionDeniedError):
        tenant_database.read_page(0, lsn=lsn - 1)

    client.revoke_tokens(database)
    with pytest.raises(errors.UnauthenticatedError, match="revoked"):
        tenant_database.read_page(0, lsn=lsn)
    tenant.set_token(client.issue_token(database))
    assert tenant_database.read_page(0, lsn=lsn - 1)[0] == 1


def test_token_of_an_sqlite_connection_can_be_replaced(client: Client, name: str) -> None:
    connection = pagestore.sqlite.connect(name, isolation_level=None)
    connection.execute("CREATE TABLE items(value)")
    pagestore.sqlite.set_token(connection, client.issue_token(name, can_write=False))
    with pytest.raises(sqlite3.OperationalError, match="readonly"):
        connection.execute("INSERT INTO items VALUES (1)")
    connection.close()
