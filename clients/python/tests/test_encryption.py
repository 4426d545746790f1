"""SQLCipher and SQLite3 Multiple Ciphers, which also encrypt the header of a database."""

import ctypes
import itertools
import math
import random
import subprocess
from contextlib import closing, suppress

import apsw
import pytest
import sqlcipher3

from pagestore import Records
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


def open_multiple_ciphers(name, settings="", parameters="vfs=multipleciphers-pagestore"):
    flags = apsw.SQLITE_OPEN_URI | apsw.SQLITE_OPEN_READWRITE | apsw.SQLITE_OPEN_CREATE
    connection = apsw.Connection(f"file:{name}?{parameters}", flags)
    fetch_rows(connection, settings)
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


@pytest.fixture
def seed_ciphertext():
    """Seed the IVs. By chance, SQLCipher takes the ciphertext of a restored page for its header."""
    library, generator = ctypes.CDLL(sqlcipher3._sqlite3.__file__), random.Random(1)

    @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int)
    def fill_buffer(buffer, length):
        ctypes.memmove(buffer, generator.randbytes(length), length)
        return 1

    # This is OpenSSL's `RAND_METHOD`, whose second function generates the bytes.
    method = (ctypes.c_void_p * 6)(None, ctypes.cast(fill_buffer, ctypes.c_void_p))
    library.RAND_set_rand_method(method)
    yield
    library.RAND_set_rand_method(None)


@pytest.mark.usefixtures("seed_ciphertext")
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

    connections = [
        open_sqlcipher(location, f"{settings}; PRAGMA cache_size = 2", parameters=parameters)
        for location, parameters in [(name, "vfs=pagestore"), (path, "")]
    ]
    for script in [CREATE_ITEMS, *(generate_script(generator) for _ in range(60))]:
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


@pytest.mark.parametrize("header_bytes", [0, 16, 32, 96, 112])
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
    open_sqlcipher(name, f"{settings}; PRAGMA rekey = {NEW_KEY}")
    assert fetch_rows(open_sqlcipher(name, settings, NEW_KEY)) == [(1, 2)]


@pytest.mark.parametrize("page_size", [1024, 4096, 65536])
def test_multiple_ciphers_encrypts_a_database_through_its_vfs_shim(name, page_size):
    def run_script(script):
        with closing(open_multiple_ciphers(name)) as connection:
            return fetch_rows(connection, script)

    run_script(f"PRAGMA page_size = {page_size}; {CREATE_ITEMS}")
    run_script("PRAGMA rekey = 'secret'; INSERT INTO items VALUES (1, 2); VACUUM")
    assert run_script("PRAGMA key = 'secret'; SELECT * FROM items") == [("ok",), (1, 2)]
    with pytest.raises(apsw.NotADBError):
        run_script("SELECT * FROM items")


@pytest.mark.parametrize("stored_page_size", [1024, 8192])
def test_multiple_ciphers_opens_any_page_size_immutable_and_attached(
    client, name, capfd, stored_page_size
):
    client.create_database(name, page_size=stored_page_size)
    key_pragma = "PRAGMA key = 'secret'"
    open_multiple_ciphers(name, f"{key_pragma}; {CREATE_ITEMS}; INSERT INTO items VALUES (1, 2)")
    immutable = open_multiple_ciphers(name, key_pragma, "vfs=multipleciphers-pagestore&immutable=1")
    attaching = open_multiple_ciphers(f"{name}-main", f"ATTACH '{name}' AS other KEY 'secret'")
    assert fetch_rows(immutable) == fetch_rows(attaching) == [(1, 2)]
    assert "reentrant" not in capfd.readouterr().err


@pytest.mark.parametrize("header_bytes", [32, 96])
def test_multiple_ciphers_reads_the_commits_of_others_with_a_plaintext_header(name, header_bytes):
    settings = f"PRAGMA plaintext_header_size = {header_bytes}; PRAGMA key = 'raw:{'5a' * 48}'"
    writer = open_multiple_ciphers(name, f"{settings}; {CREATE_ITEMS}")
    reader = open_multiple_ciphers(name, settings)
    for row_count in range(3):
        assert len(fetch_rows(reader)) == row_count
        writer.execute("INSERT INTO items(value) VALUES (1)")


@pytest.mark.parametrize("is_main_local", [False, True])
@pytest.mark.parametrize(
    ("main_key", "statement"),
    [
        ("", "ATTACH '{}' AS other KEY 'secret'; CREATE TABLE other.copy AS SELECT * FROM items"),
        ("secret", "ATTACH '{}' AS other; CREATE TABLE other.copy AS SELECT * FROM items"),
        ("", "ATTACH '{}' AS other KEY 'secret' -- KEY ''\n; CREATE TABLE other.copy(value)"),
        ("secret", "VACUUM INTO '{}'"),
    ],
)
def test_multiple_ciphers_stores_no_plaintext_in_a_database_without_its_vfs_shim(
    client, name, tmp_path, is_main_local, main_key, statement
):
    setup = f"PRAGMA key = '{main_key}'; {CREATE_ITEMS}; INSERT INTO items VALUES (1, 'card')"
    if is_main_local:
        connection = open_multiple_ciphers(tmp_path / "local.db", setup, "vfs=multipleciphers-unix")
    else:
        connection = open_multiple_ciphers(f"{name}-main", setup)
    for vfs_name in ["pagestore", "multipleciphers-pagestore"][: 1 + is_main_local]:
        with pytest.raises(apsw.CantOpenError):
            connection.execute(statement.format(f"file:{name}?vfs={vfs_name}"))
        assert "ignore the key" in fetch_rows(connection, "SELECT pagestore_last_error()")[0][0]
    if not is_main_local:
        connection.execute(statement.format(f"file:{name}?vfs=multipleciphers-pagestore"))
        assert not client.open_database(name).read_page(0).startswith(b"SQLite")


@pytest.mark.parametrize("vfs_name", ["pagestore", "multipleciphers-pagestore"])
@pytest.mark.parametrize("pragma", ["key = 'secret'", "rekey = 'secret'", "hexkey = '5a5a'"])
def test_multiple_ciphers_refuses_a_key_pragma_that_it_would_ignore(
    name, tmp_path, vfs_name, pragma
):
    setup = f"{CREATE_ITEMS}; ATTACH 'file:{name}?vfs={vfs_name}' AS other"
    connection = open_multiple_ciphers(tmp_path / "local.db", setup, "vfs=multipleciphers-unix")
    with pytest.raises(apsw.SQLError, match="ignore the key"):
        connection.execute(f"PRAGMA other.{pragma}")


def test_multiple_ciphers_attaches_a_database_without_its_vfs_shim_if_there_is_no_key(name):
    connection = open_multiple_ciphers(f"{name}-main", f"{CREATE_ITEMS}")
    connection.execute(f"ATTACH 'file:{name}-key?vfs=pagestore' AS other; CREATE TABLE other.a(b)")
    connection.execute(f"VACUUM INTO 'file:{name}?vfs=pagestore'")
    connection.execute(f"ATTACH 'file:{name}?vfs=pagestore' AS copy KEY '';")


def test_ciphertext_is_not_taken_for_the_wal_flag(client, name):
    settings = "PRAGMA cipher_plaintext_header_size = 16"
    writer, database = (
        open_sqlcipher(name, f"{settings}; {CREATE_ITEMS}"),
        client.open_database(name),
    )
    # Each commit has a new random IV.
    while 2 not in database.read_page(0)[18:20]:
        writer.execute("REPLACE INTO items VALUES (1, random())")
    assert fetch_rows(open_sqlcipher(name, settings)) == fetch_rows(writer)


def test_a_connection_fails_after_a_rewind_to_the_empty_database(client, name):
    connection = open_sqlcipher(name, "CREATE TABLE drafts(value)")
    client.open_database(name).rewind_to_version(0)
    with pytest.raises(sqlcipher3.OperationalError):
        connection.execute("PRAGMA user_version = 1")
    assert fetch_rows(open_sqlcipher(name, CREATE_ITEMS)) == []


def run_rekey(connection, uses_pragma):
    if uses_pragma:
        assert fetch_rows(connection, f"PRAGMA rekey = {NEW_KEY}") == [("ok",)]
    else:
        # This calls `sqlite3_rekey`, whose result the VFS cannot change.
        connection.reset_key(NEW_KEY.strip('"'))
        connection.execute("PRAGMA pagestore_check_commit")


@pytest.mark.parametrize("uses_pragma", [True, False])
def test_a_failed_rekey_is_reported_and_no_later_write_mixes_the_keys(name, uses_pragma):
    for count in itertools.count(1):
        connection = open_sqlcipher(f"{name}-{count}", f"{CREATE_ITEMS}; CREATE TABLE tags(value)")
        key = KEY
        connection.execute(f"PRAGMA pagestore_failpoint = {count}")
        with suppress(sqlcipher3.Error, MemoryError):
            run_rekey(connection, uses_pragma)
            key = NEW_KEY
        has_failed = fetch_rows(connection, "PRAGMA pagestore_failpoint = 0") == [("0",)]
        with suppress(sqlcipher3.Error, MemoryError):
            connection.execute("INSERT INTO tags VALUES (1)")
        reader = open_sqlcipher(f"{name}-{count}", key=key)
        assert fetch_rows(reader, "PRAGMA integrity_check") == [("ok",)], count
        if not has_failed:
            assert (key, fetch_rows(reader, "SELECT * FROM tags")) == (NEW_KEY, [(1,)])
            break


@pytest.mark.parametrize("uses_pragma", [True, False])
def test_a_rekey_that_does_not_get_the_write_lock_can_be_repeated(name, uses_pragma):
    connection = open_sqlcipher(name, f"{CREATE_ITEMS}; PRAGMA busy_timeout = 0")
    with closing(open_sqlcipher(name, "BEGIN IMMEDIATE")), pytest.raises(sqlcipher3.Error):
        run_rekey(connection, uses_pragma)
    connection.execute("PRAGMA busy_timeout = 120000")
    with pytest.raises(sqlcipher3.OperationalError):
        connection.execute("INSERT INTO items VALUES (1, 2)")
    run_rekey(connection, uses_pragma)
    connection.execute("INSERT INTO items VALUES (3, 4)")
    assert fetch_rows(open_sqlcipher(name, key=NEW_KEY)) == [(3, 4)]


def test_the_rekey_of_an_attached_database_changes_only_its_key(name):
    connection = open_sqlcipher(f"{name}-main", CREATE_ITEMS)
    connection.executescript(f"""
        ATTACH 'file:{name}?vfs=pagestore' AS "other one" KEY {KEY};
        CREATE TABLE "other one".items(value); PRAGMA "other one".rekey = 'it''s new'
    """)
    assert fetch_rows(open_sqlcipher(name, key="'it''s new'")) == []
    assert fetch_rows(open_sqlcipher(f"{name}-main")) == []


def test_a_migration_is_refused(name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    open_sqlcipher(name, f"PRAGMA cipher_compatibility = 3; {CREATE_ITEMS}")
    with pytest.raises(sqlcipher3.OperationalError, match="sqlcipher_export"):
        open_sqlcipher(name).execute("PRAGMA cipher_migrate")
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("header_bytes", [0, 96])
def test_an_integrity_check_reads_the_latest_version_without_its_padding(
    client, name, header_bytes
):
    settings = f"PRAGMA cipher_plaintext_header_size = {header_bytes}"
    database = client.create_database(name, page_size=16384)
    open_sqlcipher(name, f"{settings}; {CREATE_ITEMS}")
    connection = open_sqlcipher(name, settings)
    assert fetch_rows(connection, "PRAGMA cipher_integrity_check") == []
    database.open_writer().commit(Records().add_integer(0, 5000, 1), page_count=1)
    assert len(fetch_rows(connection, "PRAGMA cipher_integrity_check")) == 1


def test_both_connections_that_race_to_create_a_database_can_read_it(cluster, name):
    """Without the lock on the name, each connection would choose its own salt."""
    url = cluster["controller_url"]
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
        assert fetch_rows(connection) == []


@pytest.mark.xfail(
    strict=True, raises=(MemoryError, sqlcipher3.Error), reason="a limit of SQLCipher"
)
def test_a_connection_reads_again_after_a_failed_read(name):
    open_sqlcipher(name, f"{CREATE_ITEMS}; INSERT INTO items VALUES (1, 2)")
    connection = open_sqlcipher(name, "BEGIN; SELECT * FROM sqlite_schema")
    connection.execute("PRAGMA pagestore_failpoint = 1")
    with pytest.raises(sqlcipher3.OperationalError):
        fetch_rows(connection)
    assert fetch_rows(connection) == [(1, 2)]
