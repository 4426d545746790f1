"""Fails the n-th read, write, lock or commit of random SQL once, for every n.

A call must raise, or the results and the database must equal those of a local file. After an error,
the database must have the content that preceded the failed transaction.
`SEED_COUNT` and `FIRST_SEED` select a longer run.
"""

import itertools
import os
import random
import shutil
import sqlite3
from contextlib import ExitStack, closing, suppress

import apsw
import pytest
import sqlcipher3

from pagestore.sqlite import EXTENSION_PATH, load_extension

FIRST_SEED = int(os.environ.get("FIRST_SEED", "0"))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("SEED_COUNT", "1")))
ERRORS = (sqlite3.Error, sqlcipher3.Error, apsw.Error, MemoryError)
NUMBERS = "WITH numbers(id) AS (SELECT {} UNION ALL SELECT id + 1 FROM numbers LIMIT {})"
WORDS = "printf('w%d w%d w%d', id % 7, id % 31, id)"
SCHEMA = [
    "CREATE TABLE items(id INTEGER PRIMARY KEY, rank, body)",
    "CREATE INDEX by_rank ON items(rank)",
    "CREATE VIRTUAL TABLE areas USING rtree(id, min_x, max_x, +label)",
    "CREATE VIRTUAL TABLE texts5 USING fts5(body)",
    "CREATE VIRTUAL TABLE texts4 USING fts4(body)",
    f"{NUMBERS.format(1, 60)} INSERT INTO items SELECT id, id % 9, zeroblob(200) FROM numbers",
    f"{NUMBERS.format(1, 200)} INSERT INTO areas SELECT id, id, id + 1, id FROM numbers",
    f"{NUMBERS.format(1, 200)} INSERT INTO texts5(rowid, body) SELECT id, {WORDS} FROM numbers",
    f"{NUMBERS.format(1, 200)} INSERT INTO texts4(rowid, body) SELECT id, {WORDS} FROM numbers",
    "ANALYZE",
]
CONTENT_QUERIES = [
    "SELECT name, sql FROM sqlite_schema ORDER BY name",
    "SELECT * FROM items",
    "SELECT * FROM areas WHERE min_x > -1 ORDER BY id",
    "SELECT rtreecheck('areas')",
    "SELECT rowid, body FROM texts5",
    "SELECT rowid FROM texts5 WHERE texts5 MATCH 'w*'",
    "SELECT rowid, body FROM texts4",
    "SELECT rowid FROM texts4 WHERE texts4 MATCH 'w*'",
    "SELECT tbl, idx FROM sqlite_stat1 ORDER BY 1, 2",
]


def open_plain(uri):
    return sqlite3.connect(uri, uri=True, isolation_level=None)


def open_sqlcipher(uri):
    connection = sqlcipher3.connect(uri, uri=True, isolation_level=None)
    connection.execute(f"PRAGMA key = \"x'{'5a' * 48}'\"")
    return connection


def open_apsw(uri):
    flags = apsw.SQLITE_OPEN_URI | apsw.SQLITE_OPEN_READWRITE | apsw.SQLITE_OPEN_CREATE
    return apsw.Connection(uri, flags)


def open_multiple_ciphers(uri):
    connection = open_apsw(uri)
    connection.pragma("key", f"raw:{'5a' * 48}")
    return connection


@pytest.fixture(scope="module", autouse=True)
def load_extension_into_drivers():
    load_extension()
    for connect in sqlcipher3.connect, apsw.Connection:
        with closing(connect(":memory:")) as connection:
            connection.enable_load_extension(True)
            connection.load_extension(str(EXTENSION_PATH))


def generate_statements(generator):
    """Return one statement of each kind, in a random order."""
    key, count = generator.randrange(1, 200), generator.choice([1, 2, 30])
    numbers = NUMBERS.format(key, count)
    texts = generator.choice(["texts4", "texts5"])
    statements = [
        f"UPDATE items SET rank = rank + 1 WHERE id % 20 = {key % 20}",
        f"{numbers} REPLACE INTO items(id, rank, body) SELECT id, 1, zeroblob(900) FROM numbers",
        f"DELETE FROM items WHERE rank = {key % 9} RETURNING id",
        f"SELECT id FROM items WHERE rank = {key % 9} ORDER BY id",
        f"{numbers} REPLACE INTO areas SELECT id + 190, id * 7 % 200, 201, id FROM numbers",
        f"UPDATE areas SET min_x = 0 WHERE id = {key}",
        f"DELETE FROM areas WHERE min_x BETWEEN {key} AND {key + count}",
        f"SELECT id, label FROM areas WHERE min_x >= {key}",
        "SELECT rtreecheck('areas')",
        f"{numbers} REPLACE INTO {texts}(rowid, body) SELECT id + 190, {WORDS} FROM numbers",
        f"DELETE FROM {texts} WHERE rowid = {key}",
        f"SELECT rowid, body, bm25(texts5) FROM texts5 WHERE texts5 MATCH 'w{key % 31}'",
        f"SELECT body, matchinfo(texts4, 'pcxnal') FROM texts4 WHERE texts4 MATCH 'w{key % 31}'",
        f"INSERT INTO {texts}({texts}) VALUES ('{generator.choice(['optimize', 'rebuild'])}')",
        "ALTER TABLE items ADD COLUMN author",
        "ALTER TABLE items RENAME COLUMN body TO body",
        f"CREATE TABLE copy AS SELECT id FROM areas WHERE max_x < {key}",
        f"CREATE VIRTUAL TABLE search USING {generator.choice(['fts4', 'fts5'])}(body)",
        "CREATE TEMP TABLE scratch(value)",
        "ATTACH 'BASE_URI&mode=ro' AS base",
        "ANALYZE items",
        "PRAGMA table_list('areas')",
        "SELECT name, ncol FROM pragma_table_list WHERE schema = 'main' ORDER BY name",
        "PRAGMA quick_check(items)",
    ]
    generator.shuffle(statements)
    return statements


def generate_transactions(generator):
    """Yield the statements of each explicit transaction, or one statement for autocommit mode."""
    statements = generate_statements(generator)
    while statements:
        if begin := generator.choice(["BEGIN", "BEGIN IMMEDIATE", None]):
            yield [begin, *(statements.pop() for _ in statements[: generator.randint(1, 3)])]
        else:
            yield [statements.pop()]


def fetch_rows(connection, sql):
    return list(connection.execute(sql))


def run_transaction(connection, statements, base_uri=""):
    results = []
    for sql in statements:
        results.append(fetch_rows(connection, sql.replace("BASE_URI", base_uri)))
    # The `commit` method of most drivers has this condition.
    if connection.in_transaction:
        connection.execute("COMMIT")
    return results


def read_content(connection):
    return run_transaction(connection, ["BEGIN", *CONTENT_QUERIES])


class Databases:
    """A pagestore database and a local file with the same content, which no transaction changes."""

    def __init__(self, client, name, directory, open_connection, page_size):
        self.client, self.name, self.directory = client, name, directory
        self.open_connection, self.branch_numbers = open_connection, itertools.count()
        self.vfs_prefix = "multipleciphers-" if open_connection is open_multiple_ciphers else ""
        self.uri, self.local_uri = self.create_uri(name), self.create_uri(directory / "a", "unix")
        for uri in self.uri, self.local_uri:
            with self.connect(uri, [f"PRAGMA page_size = {page_size}"]) as connection:
                run_transaction(connection, ["BEGIN", *SCHEMA])
                self.content = read_content(connection)
        self.control_connection = open_plain(f"file:{name}-control?vfs=pagestore")

    def arm_failpoint(self, count):
        """Apply `count` to all connections of the thread, and return the rest of the last one."""
        return int(
            fetch_rows(self.control_connection, f"PRAGMA pagestore_failpoint = {count}")[0][0]
        )

    def create_uri(self, name, vfs_name="pagestore"):
        return f"file:{name}?vfs={self.vfs_prefix}{vfs_name}"

    def connect(self, uri, settings=()):
        connection = self.open_connection(uri)
        run_transaction(connection, settings)
        return closing(connection)

    def check_transaction(self, settings, statements):
        """Repeat `statements` on new connections and branches, each time with a later failure."""
        path = shutil.copy(self.directory / "a", self.directory / "b")
        with self.connect(self.create_uri(path, "unix"), settings) as local:
            expected_results = run_transaction(local, statements, self.local_uri)
            expected_content = read_content(local)
        branch, has_failed, count = None, True, 0
        while has_failed:
            count += 1
            context = f"operation {count} of {statements} after {settings}"
            if branch is None:
                name = f"{self.name}-{next(self.branch_numbers)}"
                branch, uri = self.client.create_branch(self.name, name), self.create_uri(name)
                lsn = branch.get_status().durable_lsn
            with self.connect(uri, settings) as connection:
                results = None
                self.arm_failpoint(count)
                with suppress(*ERRORS):
                    results = run_transaction(connection, statements, self.uri)
                has_failed = self.arm_failpoint(0) == 0
                if results is None:
                    assert has_failed, context
                    self.check_connection_after_error(connection, context)
            is_changed = branch.get_status().durable_lsn != lsn
            if results is None:
                assert not is_changed, context
                continue
            assert results == expected_results, context
            if is_changed or expected_content != self.content:
                with self.connect(uri) as connection:
                    assert read_content(connection) == expected_content, context
                self.client.delete_database(branch, purge=True)
                branch = None

    def check_connection_after_error(self, connection, context):
        # SQLCipher takes an unread page for a damaged one, and refuses all later reads.
        if self.open_connection is open_sqlcipher:
            return
        if connection.in_transaction:
            connection.execute("ROLLBACK")
        # One more transaction can fail, to report the same error.
        with suppress(*ERRORS):
            connection.execute("PRAGMA main.user_version").fetchall()
        content = None
        with suppress(*ERRORS):
            content = read_content(connection)
        assert content == self.content, context


DRIVERS = [open_plain, open_apsw, open_sqlcipher, open_multiple_ciphers]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("open_connection", DRIVERS)
def test_a_failure_in_random_sql_is_raised_or_has_no_effect(
    client, name, tmp_path, open_connection, seed
):
    generator = random.Random(f"{seed} {open_connection.__name__}")
    page_size = generator.choice([1024, 4096]) if open_connection in DRIVERS[:2] else 4096
    databases = Databases(client, name, tmp_path, open_connection, page_size)
    options = ["PRAGMA cache_size = 1", "SELECT 1 FROM items", "SELECT 1 FROM areas WHERE id = 1"]
    for statements in generate_transactions(generator):
        databases.check_transaction(generator.sample(options, generator.randrange(3)), statements)


@pytest.mark.parametrize("open_connection", [open_plain, open_apsw])
@pytest.mark.parametrize(
    "statements",
    [
        ["ALTER TABLE items ADD COLUMN author"],
        ["BEGIN", "DELETE FROM items", "ATTACH 'BASE_URI&mode=ro' AS base"],
        ["BEGIN", "DELETE FROM items", "PRAGMA table_list"],
        ["BEGIN", "DELETE FROM items", "SELECT id FROM areas WHERE min_x > 0"],
        ["BEGIN", "DELETE FROM items", "INSERT INTO areas VALUES (0, 99, 99, 0)"],
        ["BEGIN IMMEDIATE", "CREATE TEMP TABLE scratch(value)", "DELETE FROM items"],
        ["PRAGMA writable_schema = ON", "BEGIN IMMEDIATE", "DELETE FROM items"],
        ["UPDATE areas SET min_x = 0 WHERE id = 99"],
        ["BEGIN", "DELETE FROM areas WHERE id = 1", "PRAGMA quick_check(items)"],
        ["BEGIN", "DELETE FROM areas WHERE id = 1", "ATTACH 'BASE_URI&mode=ro' AS base"],
        ["PRAGMA integrity_check"],
        ["SELECT * FROM pragma_integrity_check"],
        ["VACUUM"],
    ],
    ids=" ".join,
)
def test_an_error_that_sqlite_discards_is_raised_or_has_no_effect(
    client, name, tmp_path, open_connection, statements
):
    Databases(client, name, tmp_path, open_connection, 4096).check_transaction([], statements)


def test_a_read_error_that_multiple_ciphers_discards_is_raised(client, name, tmp_path):
    databases = Databases(client, name, tmp_path, open_multiple_ciphers, 4096)
    databases.check_transaction([], ["UPDATE areas SET min_x = 0 WHERE id = 99"])


@pytest.mark.parametrize("open_connection", [open_plain, open_apsw])
@pytest.mark.parametrize("last_statement", ["SELECT 1", "CREATE TABLE IF NOT EXISTS other(id)"])
def test_a_failed_commit_of_two_virtual_tables_releases_its_snapshot(
    client, name, tmp_path, open_connection, last_statement
):
    """If FTS5 fails first, the blob handle of the R-tree keeps SQLite from unlocking the file."""
    databases = Databases(client, name, tmp_path, open_connection, 4096)
    statements = ["BEGIN", "DELETE FROM texts5 WHERE rowid = 95", "DELETE FROM areas WHERE id = 95"]
    for count in itertools.count(1):
        with databases.connect(databases.uri) as connection:
            for sql in ["PRAGMA user_version", *statements, last_statement]:
                fetch_rows(connection, sql)
            databases.arm_failpoint(count)
            with suppress(*ERRORS):
                connection.execute("COMMIT")
            if databases.arm_failpoint(0) > 0:
                break
            with databases.connect(databases.uri) as writer:
                fetch_rows(writer, "PRAGMA busy_timeout = 120000")
                writer.execute(f"PRAGMA user_version = {count}")
            with suppress(*ERRORS):
                assert fetch_rows(connection, "PRAGMA user_version") == [(count,)]


@pytest.mark.parametrize("open_connection", DRIVERS)
@pytest.mark.parametrize("begin", [[], ["BEGIN"], ["BEGIN IMMEDIATE"]], ids=str)
def test_a_violated_constraint_of_an_rtree_releases_its_snapshot(
    client, name, tmp_path, open_connection, begin
):
    databases = Databases(client, name, tmp_path, open_connection, 4096)
    settings, query = ["PRAGMA busy_timeout = 120000"], "SELECT rank FROM items WHERE id = 1"
    with (
        databases.connect(databases.uri, settings) as connection,
        databases.connect(databases.uri, settings) as writer,
    ):
        for rank in 100, 101:
            with pytest.raises(ERRORS, match="constraint failed"):
                connection.execute("UPDATE areas SET min_x = 999 WHERE id = 1")
            writer.execute(f"UPDATE items SET rank = {rank}")
            assert run_transaction(connection, [*begin, query])[-1] == [(rank,)]


@pytest.mark.parametrize("open_connection", DRIVERS)
@pytest.mark.parametrize("table", ["areas", "temp.copy"])
def test_a_violated_constraint_beside_a_view_without_a_table_releases_its_snapshot(
    client, name, tmp_path, open_connection, table
):
    databases = Databases(client, name, tmp_path, open_connection, 4096)
    settings, query = ["PRAGMA busy_timeout = 120000"], "SELECT rank FROM items WHERE id = 1"
    with (
        databases.connect(databases.uri, settings) as connection,
        databases.connect(databases.uri, settings) as writer,
    ):
        connection.execute("CREATE VIEW numbers AS SELECT * FROM (VALUES (1), (2), (3))")
        connection.execute("CREATE VIRTUAL TABLE temp.copy USING rtree(id, min_x, max_x, +label)")
        for rank in 100, 101:
            rows = connection.execute("SELECT * FROM numbers")
            with pytest.raises(ERRORS, match="constraint failed"):
                connection.execute(f"INSERT INTO {table} SELECT 999, 0, 1, 0 FROM items")
            assert list(rows) == [(1,), (2,), (3,)]
            writer.execute(f"UPDATE items SET rank = {rank}")
            assert fetch_rows(connection, query) == [(rank,)]


@pytest.mark.parametrize("open_connection", DRIVERS)
@pytest.mark.parametrize("has_cursor", [False, True])
def test_a_violated_constraint_of_an_rtree_aborts_no_other_query(
    client, name, tmp_path, open_connection, has_cursor
):
    """Earlier versions of SQLite expire all statements when they disconnect a virtual table."""
    databases = Databases(client, name, tmp_path, open_connection, 4096)
    with databases.connect(databases.uri) as connection:
        connection.execute(f"ATTACH '{databases.uri}&mode=ro' AS other")
        attached_query = "SELECT count(*) FROM other.areas_node"
        expected_rows = fetch_rows(connection, attached_query)
        for failure in ["INSERT INTO areas", "INSERT OR ROLLBACK INTO areas"]:
            query = "VALUES (1), (2), (3) UNION ALL SELECT count(*) FROM areas_node"
            rows = iter(connection.execute(query) if has_cursor else [])
            next(rows, None)
            with pytest.raises(ERRORS):
                connection.execute(f"{failure} SELECT * FROM areas")
            if has_cursor:
                fetch_rows(connection, f"SELECT '{failure}'")
                assert len(list(rows)) == 3
            assert fetch_rows(connection, attached_query) == expected_rows


def deny_schema_reset(_, name, *__):
    return sqlite3.SQLITE_DENY if name == "writable_schema" else sqlite3.SQLITE_OK


@pytest.mark.parametrize(
    ("open_connection", "authorizer"),
    [
        (open_plain, None),
        (open_plain, deny_schema_reset),
        (open_apsw, None),
        (open_multiple_ciphers, None),
    ],
)
@pytest.mark.parametrize("has_cursor", [False, True])
@pytest.mark.parametrize(
    "insert", ["INSERT INTO texts5 VALUES ('new')", "INSERT INTO areas VALUES (0, 1, 2, 3)"]
)
def test_a_virtual_table_keeps_no_state_of_a_failed_read(
    client, name, tmp_path, open_connection, authorizer, has_cursor, insert
):
    databases = Databases(client, name, tmp_path, open_connection, 4096)
    # FTS5 has its totals in that row.
    queries = ["SELECT * FROM texts5_data WHERE id = 1", "SELECT * FROM areas WHERE id = 0"]
    with databases.connect(databases.local_uri, [insert]) as local:
        expected_results = run_transaction(local, queries)
    for count in itertools.count(1):
        client.create_branch(name, f"{name}-{count}")
        uri = databases.create_uri(f"{name}-{count}")
        with databases.connect(uri, ["PRAGMA busy_timeout = 120000"]) as connection:
            if authorizer:
                connection.set_authorizer(authorizer)
            cursor = connection.execute("SELECT id FROM items" if has_cursor else "SELECT 1")
            databases.arm_failpoint(count)
            for attempt in range(5):
                with suppress(*ERRORS):
                    connection.execute(insert)
                    break
                databases.arm_failpoint(0)
                if attempt == 2:
                    cursor.close()
        remaining_count = databases.arm_failpoint(0)
        with databases.connect(uri) as reader:
            assert run_transaction(reader, queries) == expected_results, count
        if remaining_count > 0:
            break


def test_a_failed_table_does_not_disconnect_one_that_the_transaction_has_changed(
    client, name, tmp_path
):
    databases = Databases(client, name, tmp_path, open_multiple_ciphers, 4096)
    for count in itertools.count(1):
        client.create_branch(name, f"{name}-{count}")
        attach = f"ATTACH '{databases.uri}&mode=ro' AS base KEY 'raw:{'5a' * 48}'"
        with databases.connect(databases.create_uri(f"{name}-{count}"), [attach]) as connection:
            databases.arm_failpoint(count)
            with suppress(*ERRORS):
                fetch_rows(connection, "SELECT rowid FROM base.texts5('w1')")
            if databases.arm_failpoint(0) > 0:
                break
            statements = [
                "BEGIN",
                "INSERT INTO main.texts4 VALUES ('new')",
                "SELECT count(*) FROM base.items",
                "SELECT body FROM main.texts4 WHERE texts4 MATCH 'new'",
            ]
            assert run_transaction(connection, statements)[-1] == [("new",)], count


def test_an_rtree_misses_no_row_after_a_failed_read_beside_a_query(client, name, tmp_path):
    databases = Databases(client, name, tmp_path, open_plain, 4096)
    for count in itertools.count(1):
        with databases.connect(databases.uri) as connection:
            cursor = connection.execute("SELECT id FROM items")
            connection.execute("PRAGMA shrink_memory")
            databases.arm_failpoint(count)
            for _ in range(3):
                with suppress(*ERRORS):
                    assert fetch_rows(connection, "SELECT label FROM areas WHERE id = 7") == [(7,)]
            cursor.close()
        if databases.arm_failpoint(0) > 0:
            break


@pytest.mark.parametrize(
    ("parameters", "statements"),
    [("&immutable=1", []), ("", ["BEGIN", "INSERT INTO temp.scratch VALUES (1)"])],
)
def test_an_rtree_misses_no_row_after_a_failed_read_if_the_schema_stays(
    client, name, tmp_path, parameters, statements
):
    """The connection takes no lock, or a new schema would disconnect `temp` too."""
    databases = Databases(client, name, tmp_path, open_plain, 4096)
    query = "SELECT label FROM areas WHERE id = 7"
    settings = ["CREATE TEMP TABLE scratch(value)", "SELECT 1 FROM items", "PRAGMA shrink_memory"]
    for count in itertools.count(1):
        with databases.connect(databases.uri + parameters, settings) as connection:
            databases.arm_failpoint(count)
            with suppress(*ERRORS):
                fetch_rows(connection, query)
            if databases.arm_failpoint(0) > 0:
                break
            assert run_transaction(connection, [*statements, query])[-1] == [(7,)]


def count_rows_after_interrupted_rtree_connection(databases, statements):
    """Interrupt the statistics query of the R-tree at its start, and then insert a row."""
    settings = ["PRAGMA busy_timeout = 120000", "SELECT 1 FROM areas_node"]
    with databases.connect(databases.uri, settings) as connection:
        interrupted_queries = []

        def interrupt_query(sql):
            if "SELECT stat FROM" in sql and not interrupted_queries:
                interrupted_queries.append(sql)
                connection.interrupt()

        if isinstance(connection, apsw.Connection):
            connection.trace_v2(apsw.SQLITE_TRACE_STMT, lambda event: interrupt_query(event["sql"]))
        else:
            connection.set_trace_callback(interrupt_query)
        with suppress(*ERRORS):
            run_transaction(connection, [*statements, "SELECT id FROM areas WHERE min_x > 5"])
        if not interrupted_queries:
            pytest.fail("the R-tree has not read its statistics")
        run_transaction(connection, ["INSERT INTO areas VALUES (999, 0, 1, 'new')"])
        return fetch_rows(connection, "SELECT count(*) FROM areas_rowid WHERE rowid = 999")[0][0]


@pytest.mark.parametrize("open_connection", [open_plain, open_apsw])
def test_an_rtree_stores_rows_after_an_interrupt_during_a_short_wait(
    client, name, tmp_path, open_connection
):
    databases = Databases(client, name, tmp_path, open_connection, 4096)
    assert count_rows_after_interrupted_rtree_connection(databases, []) == 1


@pytest.mark.parametrize("open_connection", [open_plain, open_apsw])
def test_an_rtree_stores_rows_after_an_interrupt_without_a_wait(
    client, name, tmp_path, open_connection
):
    """With its lock and its pages, SQLite does not call the VFS."""
    databases = Databases(client, name, tmp_path, open_connection, 4096)
    statements = ["BEGIN", "SELECT * FROM sqlite_stat1"]
    assert count_rows_after_interrupted_rtree_connection(databases, statements) == 1


def test_a_shim_that_copies_the_name_of_a_journal_deletes_above_the_size_limit(client, name):
    shim = apsw.VFS(f"shim-{name}", base="pagestore")
    with closing(open_apsw(f"file:{name}?vfs=shim-{name}")) as connection:
        connection.set_busy_timeout(120_000)
        connection.execute("CREATE VIRTUAL TABLE texts USING fts5(body)")
        connection.execute(
            f"{NUMBERS.format(1, 5000)} INSERT INTO texts SELECT {WORDS} FROM numbers"
        )
        connection.execute("VACUUM")
        page_count = connection.pragma("page_count")
        client.open_database(name).update_limits(max_size_bytes=4096)
        # Only the journal shows this statement to the extension.
        connection.execute("BEGIN IMMEDIATE; DELETE FROM texts WHERE rowid % 10 = 0; COMMIT")
        assert connection.pragma("page_count") > page_count
    shim.unregister()


def read_view_after_failures(databases, uri, view):
    """Return the result of the second query of `view` after each failure of the first."""
    results, query = [], f"SELECT id FROM {view} WHERE id = 7"
    for count in itertools.count(1):
        with databases.connect(uri, ["SELECT 1 FROM items", "PRAGMA shrink_memory"]) as connection:
            connection.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
            databases.arm_failpoint(count)
            with suppress(*ERRORS):
                fetch_rows(connection, query)
            if databases.arm_failpoint(0) > 0:
                return results
            results.append(fetch_rows(connection, query))


def test_a_failed_read_in_a_view_of_an_rtree_keeps_the_authorizer(client, name, tmp_path):
    databases = Databases(client, name, tmp_path, open_plain, 4096)
    statements = [
        "CREATE VIRTUAL TABLE boxes USING rtree(id, min_x, max_x)",
        "INSERT INTO boxes VALUES (7, 0, 1)",
        "CREATE VIEW all_boxes AS SELECT * FROM boxes",
        "CREATE VIEW all_areas AS SELECT * FROM areas",
    ]
    with databases.connect(databases.uri, statements):
        for view in "all_boxes", "all_areas":
            results = read_view_after_failures(databases, databases.uri, view)
            assert results == [[(7,)]] * max(len(results), 1)


def test_an_rtree_misses_no_row_after_a_failed_read_in_a_view(client, name, tmp_path):
    databases = Databases(client, name, tmp_path, open_plain, 4096)
    with databases.connect(databases.uri, ["CREATE VIEW all_areas AS SELECT * FROM areas"]):
        uri = f"{databases.uri}&immutable=1"
        assert [] not in read_view_after_failures(databases, uri, "all_areas")


def test_a_failed_view_of_another_rtree_makes_no_rtree_miss_a_row(client, name, tmp_path):
    databases = Databases(client, name, tmp_path, open_plain, 4096)
    statements = [
        "CREATE VIRTUAL TABLE boxes USING rtree(id, min_x, max_x)",
        "CREATE VIEW all_boxes AS SELECT * FROM boxes",
    ]
    query, uri = "SELECT label FROM areas WHERE id = 7", f"{databases.uri}&immutable=1"
    with databases.connect(databases.uri, statements):
        for counts in itertools.product(range(1, 7), repeat=2):
            with databases.connect(uri, ["SELECT 1 FROM items"]) as connection:
                for sql, count in zip(["SELECT * FROM all_boxes", query], counts, strict=True):
                    connection.execute("PRAGMA shrink_memory")
                    databases.arm_failpoint(count)
                    with suppress(*ERRORS):
                        fetch_rows(connection, sql)
                    databases.arm_failpoint(0)
                assert fetch_rows(connection, query) == [(7,)]


def test_a_temporary_rtree_releases_its_snapshot_beside_many_transactions(name):
    with ExitStack() as stack:

        def connect():
            return stack.enter_context(closing(open_plain(f"file:{name}?vfs=pagestore")))

        connection, writer = connect(), connect()
        fetch_rows(writer, "PRAGMA busy_timeout = 120000")
        writer.execute("CREATE TABLE items AS SELECT 0 AS rank UNION ALL SELECT 0")
        for _ in range(1100):
            connect().executescript("BEGIN; SELECT * FROM items")
        connection.execute("CREATE VIRTUAL TABLE temp.copy USING rtree(id, min_x, max_x)")
        with pytest.raises(sqlite3.IntegrityError):
            connection.execute("INSERT INTO copy SELECT 1, 0, 1 FROM items")
        writer.execute("UPDATE items SET rank = 1")
        assert fetch_rows(connection, "SELECT max(rank) FROM items") == [(1,)]
