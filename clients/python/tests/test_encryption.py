"""SQLCipher and SQLite3 Multiple Ciphers, which also encrypt the header of a database."""

import math
import random
import socket
import socketserver
import subprocess
from contextlib import closing, suppress
from threading import Thread
from urllib.parse import urlsplit

import apsw
import pytest
import sqlcipher3

from pagestore.sqlite import EXTENSION_PATH

# A raw key with a salt needs no key derivation, and no salt in the header.
KEY, NEW_KEY = (f"\"x'{byte * 48}'\"" for byte in ("5a", "a5"))
CREATE_ITEMS = "CREATE TABLE items(id INTEGER PRIMARY KEY, value)"


@pytest.fixture(scope="module", autouse=True)
def load_extension():
    for connect in sqlcipher3.connect, apsw.Connection:
        with closing(connect(":memory:")) as connection:
            connection.enable_load_extension(True)
            connection.load_extension(str(EXTENSION_PATH))


def open_sqlcipher(name, settings="", key=KEY, parameters="vfs=pagestore"):
    connection = sqlcipher3.connect(f"file:{name}?{parameters}", uri=True, isolation_level=None)
    connection.executescript(f"PRAGMA key = {key}; {settings}")
    return connection


def fetch_rows(connection, sql="SELECT * FROM items"):
    return connection.execute(sql).fetchall()


def generate_script(generator):
    first_id, byte_count = generator.randrange(40), generator.choice([10, 900, 5000, 70_000])
    insert = f"REPLACE INTO items VALUES ({first_id}, printf('%.{byte_count}c', 'x'))"
    delete = f"DELETE FROM items WHERE id BETWEEN {first_id} AND {first_id + 10}"
    return generator.choice(
        [
            insert,
            insert,
            delete,
            "VACUUM",
            f"BEGIN; {delete}; {insert}; ROLLBACK",
            f"BEGIN; {insert}; {delete}; COMMIT",
            f"BEGIN; {delete}; SAVEPOINT a; {insert}; ROLLBACK TO a; COMMIT",
        ]
    )


@pytest.mark.parametrize("stored_page_size", [None, 512, 16384])
@pytest.mark.parametrize(
    "settings",
    [
        "",
        "PRAGMA cipher_page_size = 1024",
        "PRAGMA cipher_page_size = 65536",
        "PRAGMA cipher_plaintext_header_size = 32",
        "PRAGMA auto_vacuum = FULL; PRAGMA journal_mode = MEMORY",
        "PRAGMA secure_delete = OFF",
    ],
)
def test_sqlcipher_gives_the_results_of_a_local_file(
    client, name, tmp_path, stored_page_size, settings
):
    if stored_page_size:
        client.create_database(name, page_size=stored_page_size)
    path, generator = tmp_path / "local.db", random.Random(1)
    connections = open_sqlcipher(name, settings), open_sqlcipher(path, settings, parameters="")
    scripts = [generate_script(generator) for _ in range(60)]
    for script in [f"PRAGMA cache_size = 2; {CREATE_ITEMS}", *scripts]:
        for connection in connections:
            connection.executescript(script)
        with closing(open_sqlcipher(name, settings)) as reader:
            assert fetch_rows(reader) == fetch_rows(connections[1])
            assert fetch_rows(reader, "PRAGMA integrity_check") == [("ok",)]
        database = client.open_database(name)
        page_count = math.ceil(path.stat().st_size / database.page_size)
        assert database.get_status().page_count == page_count, script


@pytest.mark.parametrize("stored_page_size", [1024, 4096, 65536])
def test_a_rekey_replaces_the_key_of_later_versions(client, name, stored_page_size):
    client.create_database(name, page_size=stored_page_size)
    open_sqlcipher(name).executescript(f"{CREATE_ITEMS}; INSERT INTO items VALUES (1, 'secret')")
    open_sqlcipher(name).execute(f"PRAGMA rekey = {NEW_KEY}")
    connection = open_sqlcipher(name, key=NEW_KEY)
    assert fetch_rows(connection) == [(1, "secret")]
    assert fetch_rows(connection, "PRAGMA cipher_integrity_check") == []
    with pytest.raises(sqlcipher3.DatabaseError, match="not a database"):
        fetch_rows(open_sqlcipher(name))
    assert fetch_rows(open_sqlcipher(name, parameters="vfs=pagestore&lsn=2")) == [(1, "secret")]


def test_a_rollback_and_a_fenced_commit_store_nothing(client, name):
    connection = open_sqlcipher(name, f"PRAGMA cache_size = 2; {CREATE_ITEMS}")
    insert = "BEGIN; INSERT INTO items VALUES (1, zeroblob(1000000))"
    connection.executescript(f"{insert}; ROLLBACK; {insert}")
    database = client.open_database(name)
    database.open_writer()
    with pytest.raises(sqlcipher3.OperationalError):
        connection.execute("COMMIT")
    assert (fetch_rows(connection), database.get_status().durable_lsn) == ([], 1)


def test_a_database_in_wal_mode_is_copied_or_refused(name, tmp_path):
    setup = f"PRAGMA journal_mode = WAL; {CREATE_ITEMS}; INSERT INTO items VALUES (1, 2)"
    source = open_sqlcipher(tmp_path / "local.db", setup, parameters="")
    with pytest.raises(sqlcipher3.OperationalError):
        source.backup(open_sqlcipher(name, CREATE_ITEMS))
    assert "VACUUM INTO" in fetch_rows(source, "SELECT pagestore_last_error()")[0][0]
    assert fetch_rows(open_sqlcipher(name)) == []
    source.executescript(f"""
        VACUUM INTO 'file:{name}-a?vfs=pagestore';
        ATTACH 'file:{name}-b?vfs=pagestore' AS copy KEY {KEY}; SELECT sqlcipher_export('copy')
    """)
    for suffix in "ab":
        assert fetch_rows(open_sqlcipher(f"{name}-{suffix}")) == [(1, 2)]


@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
@pytest.mark.parametrize("local_schema", ["main", "other"])
def test_an_encrypted_local_database_does_not_commit_with_another(
    name, tmp_path, journal_mode, local_schema
):
    files = [(tmp_path / "local.db", "vfs=unix"), (name, "vfs=pagestore")]
    main, other = files if local_schema == "main" else reversed(files)
    connection = open_sqlcipher(main[0], parameters=main[1])
    connection.executescript(f"""
        ATTACH 'file:{other[0]}?{other[1]}' AS other KEY {KEY};
        CREATE TABLE main.items(value); CREATE TABLE other.items(value);
        PRAGMA {local_schema}.journal_mode = {journal_mode};
        BEGIN; INSERT INTO main.items VALUES (1); INSERT INTO other.items VALUES (1)
    """)
    with pytest.raises(sqlcipher3.OperationalError):
        connection.execute("COMMIT")
    assert fetch_rows(connection, "SELECT * FROM main.items UNION SELECT * FROM other.items") == []
    schema = "other" if local_schema == "main" else "main"
    connection.executescript(f"BEGIN IMMEDIATE; INSERT INTO {schema}.items VALUES (2); COMMIT")
    assert fetch_rows(open_sqlcipher(name)) == [(2,)]


@pytest.mark.parametrize("is_moved", [False, True])
def test_a_connection_fails_after_a_rewind_instead_of_using_a_replaced_schema(
    client, name, is_moved
):
    database = client.create_database(name, server="server-0")
    # With its own `timeout_ms`, it shares no state with the other connections.
    idle_connection = open_sqlcipher(name, parameters="vfs=pagestore&timeout_ms=60000")
    idle_connection.executescript("PRAGMA user_version = 1; CREATE TABLE drafts(value)")
    database.rewind_to_version(1)
    # This table has the root page and the schema cookie of `drafts`.
    connection = open_sqlcipher(name, "CREATE TABLE items AS SELECT 1")
    if is_moved:
        client.move_database(name, "server-1")
    for _ in range(2):
        with pytest.raises(sqlcipher3.OperationalError):
            idle_connection.execute("DELETE FROM drafts")
    open_sqlcipher(name, "INSERT INTO items VALUES (2)")
    assert fetch_rows(connection) == [(1,), (2,)]


@pytest.mark.parametrize(
    "header_bytes",
    [
        0,
        16,
        32,
        pytest.param(
            96, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
        ),
    ],
)
def test_an_export_has_no_padding_and_can_be_verified_and_imported(
    executable, client, name, tmp_path, header_bytes
):
    settings, path = f"PRAGMA cipher_plaintext_header_size = {header_bytes}", tmp_path / "export.db"
    client.create_database(name, page_size=16384)
    open_sqlcipher(name, f"{settings}; {CREATE_ITEMS}; INSERT INTO items VALUES (1, 2)")
    for command in ["export", name], ["verify", name], ["import", f"{name}-copy"]:
        subprocess.run([executable, "db", *command, path], check=True)
    assert path.stat().st_size == 2 * 4096
    open_sqlcipher(path, f"{settings}; PRAGMA rekey = {NEW_KEY}", parameters="")
    assert fetch_rows(open_sqlcipher(path, settings, NEW_KEY, parameters="")) == [(1, 2)]
    assert fetch_rows(open_sqlcipher(f"{name}-copy", settings)) == [(1, 2)]


@pytest.mark.parametrize("page_size", [1024, 4096, 65536])
def test_multiple_ciphers_encrypts_a_database_through_its_vfs_shim(name, page_size):
    def run_script(script):
        flags = apsw.SQLITE_OPEN_URI | apsw.SQLITE_OPEN_READWRITE | apsw.SQLITE_OPEN_CREATE
        uri = f"file:{name}?vfs=multipleciphers-pagestore"
        with closing(apsw.Connection(uri, flags)) as connection:
            return fetch_rows(connection, script)

    run_script(f"PRAGMA page_size = {page_size}; {CREATE_ITEMS}")
    run_script("PRAGMA rekey = 'secret'; INSERT INTO items VALUES (1, 2); VACUUM")
    assert run_script("PRAGMA key = 'secret'; SELECT * FROM items") == [("ok",), (1, 2)]
    with pytest.raises(apsw.NotADBError):
        run_script("SELECT * FROM items")


@pytest.fixture
def url_without_name_locks(cluster):
    """Yield the URL of a proxy whose controller does not know `lock_name`, like that of 0.3.0."""
    controller = urlsplit(cluster["controller_url"])

    def forward_bytes(source, destination):
        with suppress(OSError):
            while content := source.recv(65536):
                destination.sendall(content.replace(b'"lock_name"', b'"lock_none"'))

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((controller.hostname, controller.port)) as upstream:
                Thread(target=forward_bytes, args=(upstream, self.request), daemon=True).start()
                forward_bytes(self.request, upstream)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as proxy:
        proxy.daemon_threads = True
        Thread(target=proxy.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{proxy.server_address[1]}"
        proxy.shutdown()


class UnreadableDatabaseError(Exception):
    pass


@pytest.mark.parametrize(
    "has_name_locks",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(raises=UnreadableDatabaseError, strict=True)),
    ],
)
def test_both_connections_that_race_to_create_a_database_can_read_it(
    cluster, name, url_without_name_locks, has_name_locks
):
    """A known issue: without the lock on the name, each connection chooses its own salt."""
    url = cluster["controller_url"] if has_name_locks else url_without_name_locks
    parameters = f"vfs=pagestore&url={url}&token={cluster['admin_token']}"
    first, second = (
        open_sqlcipher(name, "PRAGMA busy_timeout = 0", "'passphrase'", parameters) for _ in "ab"
    )
    first.executescript(f"BEGIN IMMEDIATE; {CREATE_ITEMS}")
    with suppress(sqlcipher3.OperationalError):
        second.execute(CREATE_ITEMS)
    try:
        first.execute("COMMIT")
    except sqlcipher3.OperationalError:
        first.rollback()
    for connection in first, second:
        try:
            assert fetch_rows(connection) == []
        except sqlcipher3.DatabaseError as error:
            if "not a database" in str(error):
                raise UnreadableDatabaseError from error
            raise
