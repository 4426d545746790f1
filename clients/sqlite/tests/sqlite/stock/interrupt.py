"""Interrupts a query and a schema load while the server with the given process id is paused."""

import os
import signal
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import pagestore.sqlite


def count_rows(connection: sqlite3.Connection) -> int:
    return connection.execute("SELECT count(*) FROM items").fetchone()[0]


connections = [pagestore.sqlite.connect("items", check_same_thread=False)]
connections[0].execute("CREATE TABLE items AS SELECT 1 AS value")
os.kill(int(sys.argv[1]), signal.SIGSTOP)
connections.append(pagestore.sqlite.connect("items", check_same_thread=False))
with ThreadPoolExecutor() as executor:
    for connection in connections:
        query = executor.submit(count_rows, connection)
        while not wait([query], timeout=0.2).done:
            connection.interrupt()
        print(query.exception())
os.kill(int(sys.argv[1]), signal.SIGCONT)
for connection in connections:
    print(count_rows(connection))
