"""Forks while a transaction has its pages and journal in files. The child closes the connection."""

import os
import sqlite3

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(os.environ["PAGESTORE_SQLITE_LIBRARY"])
loader.close()

URI = "file:items?vfs=pagestore"
connection = sqlite3.connect(URI, uri=True, isolation_level=None)
connection.execute(
    "CREATE TABLE items AS "
    "WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < 4000) "
    "SELECT 0 AS value, zeroblob(3000) AS padding FROM series"
)
for journal_mode, ending in [("DELETE", "COMMIT"), ("TRUNCATE", "ROLLBACK"), ("PERSIST", "COMMIT")]:
    connection.execute(f"PRAGMA journal_mode = {journal_mode}")
    connection.executescript("BEGIN; UPDATE items SET value = value + 2")
    if os.fork() == 0:
        os.dup2(os.open(os.devnull, os.O_WRONLY), 2)
        connection.close()
        os._exit(0)
    os.wait()
    connection.execute(ending)
    for reader in connection, sqlite3.connect(URI, uri=True):
        print(reader.execute("SELECT value, count(*) FROM items GROUP BY value").fetchall())
