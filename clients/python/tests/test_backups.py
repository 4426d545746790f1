import pytest

from pagestore import Client, Database, Records, errors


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
