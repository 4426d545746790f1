"""Interrupts a query and a schema load while the server with the given process id is paused."""

import os
import signal
import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pagestore.sqlite


def count_rows(connection: sqlite3.Connection) -> int:
    return connection.execute("SELECT count(*) FROM items").fetchone()[0]


def is_running(process_id: int) -> bool:
    return "State:\tT" not in Path(f"/proc/{process_id}/status").read_text()


connections = [pagestore.sqlite.connect("items", check_same_thread=False)]
connections[0].execute("CREATE TABLE items AS SELECT 1 AS value")
os.kill(int(sys.argv[1]), signal.SIGSTOP)
# All threads run until the main thread has received the signal.
while is_running(int(sys.argv[1])):
    time.sleep(0.01)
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
