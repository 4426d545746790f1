import os
import socket
import threading

import pytest

from pagestore import Client, Database, Records, errors
from pagestore.backups import Backups


def test_database_is_restored_from_a_backup(client: Client, database: Database) -> None:
    writer = database.open_writer()
    lsn = writer.commit(Records().add_integer(0, 0, 7), page_count=1)
    first = client.backups.create_backup()
    assert (first.backup.state, first.lsns[database.name]) == ("complete", lsn)
    writer.commit(Records().add_integer(0, 0, 1), page_count=1)
    assert client.backups.verify_backup().lsns == client.backups.describe_backup().lsns
    assert client.backups.get_progress() is None

    with pytest.raises(errors.AlreadyExistsError, match=database.name):
        client.backups.restore_backup("latest", database=database.name)
    new_name = f"{database.name}-restored"
    client.backups.restore_backup("latest", database=database.name, new_name=new_name)
    assert client.open_database(new_name).read_page(0)[0] == 7

    second = client.backups.create_backup()
    assert client.backups.delete_old_backups(keep=1) == [first.backup.id]
    assert client.backups.list_backups() == [second.backup]
    with pytest.raises(errors.PermissionDeniedError):
        Client(token=client.issue_token(database)).backups.delete_backup(second.backup.id)
    client.backups.delete_backup(second.backup.id)
    assert client.backups.list_backups() == []


def serve_replies(listener, replies):
    """Answer the requests of one connection with `replies`, and later ones not at all."""

    def serve():
        connection, _ = listener.accept()
        with connection, connection.makefile("rb") as reader:
            for reply in replies:
                while reader.readline() != b"\r\n":
                    pass
                head = f"HTTP/1.1 200 OK\r\nContent-Length: {len(reply)}\r\n\r\n"
                connection.sendall((head + reply).encode())
            reader.read()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize(
    "delete", [lambda it: it.delete_backup("old"), lambda it: it.delete_old_backups(keep=1)]
)
def test_deletion_reports_a_remaining_backup_that_is_damaged(delete):
    reply = '{"deleted_ids": ["old"], "freed_bytes": 0, "damaged_ids": ["newest"]}'
    with socket.create_server(("127.0.0.1", 0)) as listener:
        backups = Backups(serve_replies(listener, [reply, reply]), "token", None, 120)
        with pytest.raises(errors.DataCorruptError, match="newest"):
            delete(backups)


def test_call_skips_a_controller_that_does_not_answer(client):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"{serve_replies(listener, [])},{os.environ['PAGESTORE_URL']}"
        backups = Backups(url, os.environ["PAGESTORE_TOKEN"], None, 10)
        assert backups.list_backups() == client.backups.list_backups()


def test_call_fails_if_its_controller_stops_answering():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        backups = Backups(serve_replies(listener, ["{}"]), "token", None, 1)
        with pytest.raises(errors.UnavailableError):
            backups.create_backup()


def test_call_accepts_a_timeout_of_years():
    assert isinstance(Client(timeout_s=1e9).backups.list_backups(), list)
