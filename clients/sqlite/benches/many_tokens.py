"""Keeps many SQLite databases open, each with its own token, and counts controller connections.

The argument is the number of databases. It reads PAGESTORE_URL, PAGESTORE_TOKEN and
PAGESTORE_SQLITE_LIBRARY, and the controller must be on this machine.
"""

import json
import multiprocessing
import os
import sqlite3
import sys
import time
from contextlib import closing
from http.client import HTTPConnection
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

DATABASES_PER_PROCESS = 500
# Longer than the time for which a client keeps an idle controller connection.
IDLE_PERIOD_S = 5
URL = os.environ["PAGESTORE_URL"]


def call_api(controller: HTTPConnection, method: str, path: str, body: object = None) -> Any:
    headers = {"Authorization": f"Bearer {os.environ['PAGESTORE_TOKEN']}"}
    controller.request(method, path, json.dumps(body) if body else None, headers)
    response = controller.getresponse()
    assert response.status == 200, response.read()
    return json.load(response)


def connect_to_controller() -> closing[HTTPConnection]:
    return closing(HTTPConnection(urlsplit(URL).netloc))


def create_database(controller: HTTPConnection, name: str) -> str:
    """Return the URI of the database, with a new token."""
    call_api(controller, "PUT", f"/v1/databases/{name}", {"page_size": 4096})
    grant = {"access": "write", "ttl_s": 3600}
    token = call_api(controller, "POST", f"/v1/databases/{name}/tokens", grant)["token"]
    return f"file:{name}?vfs=pagestore&url={URL}&token={token}"


def run_compute_nodes(indexes: range, barrier: Barrier) -> None:
    try:
        with closing(sqlite3.connect(":memory:")) as loader:
            loader.enable_load_extension(True)
            loader.load_extension(os.environ["PAGESTORE_SQLITE_LIBRARY"])
        with connect_to_controller() as controller:
            uris = [create_database(controller, f"node-{index}") for index in indexes]
        barrier.wait()
        connections = [sqlite3.connect(uri, uri=True) for uri in uris]
        for index, connection in zip(indexes, connections, strict=True):
            connection.execute(f"CREATE TABLE items AS SELECT {index} AS value")
        barrier.wait()
        time.sleep(IDLE_PERIOD_S)
        barrier.wait()
        for index, uri in zip(indexes, uris, strict=True):
            with closing(sqlite3.connect(uri, uri=True)) as connection:
                assert connection.execute("SELECT value FROM items").fetchall() == [(index,)]
        barrier.wait()
        # The connections stay open until the last count.
        barrier.wait()
    except BaseException:
        barrier.abort()
        raise


def count_controller_connections() -> int:
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    port, established_state = f":{urlsplit(URL).port:04X}", "01"
    return sum(fields[1].endswith(port) and fields[3] == established_state for fields in sockets)


def main() -> None:
    indexes = range(int(sys.argv[1]))
    groups = [indexes[start:][:DATABASES_PER_PROCESS] for start in indexes[::DATABASES_PER_PROCESS]]
    barrier = multiprocessing.Barrier(len(groups) + 1)
    print(f"without clients: {count_controller_connections()} controller connections", flush=True)
    for group in groups:
        multiprocessing.Process(target=run_compute_nodes, args=(group, barrier)).start()
    for phase in ["create", "open and write", "idle", "open again and read"]:
        start_time = time.monotonic()
        barrier.wait()
        end_time = time.monotonic()
        with connect_to_controller() as controller:
            call_api(controller, "GET", "/v1/servers")
        print(
            f"{phase}: {end_time - start_time:.1f} s, "
            f"GET /v1/servers {(time.monotonic() - end_time) * 1000:.0f} ms, "
            f"{count_controller_connections()} controller connections"
        )
    barrier.wait()


if __name__ == "__main__":
    main()
