"""Inserts rows from the main thread, two other threads and two forked processes."""

import multiprocessing
import os
import sqlite3
import threading

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(os.environ["PAGESTORE_SQLITE_LIBRARY"])
loader.close()


def insert_rows(row_count):
    connection = sqlite3.connect("file:items?vfs=pagestore", uri=True, timeout=120)
    connection.execute("CREATE TABLE IF NOT EXISTS items(value)")
    for value in range(row_count):
        with connection:
            connection.execute("INSERT INTO items VALUES (?)", (value,))
    connection.close()


insert_rows(1)
worker_types = [multiprocessing.get_context("fork").Process] * 2 + [threading.Thread] * 2
workers = [worker_type(target=insert_rows, args=(10,)) for worker_type in worker_types]
for worker in workers:
    worker.start()
for worker in workers:
    worker.join()
reader = sqlite3.connect("file:items?vfs=pagestore&mode=ro", uri=True)
print(reader.execute("SELECT count(*) FROM items").fetchone()[0])
