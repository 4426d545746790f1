"""Times cached reads of 8 KiB pages through Rust, Python and HTTP, one request at a time.

It needs PAGESTORE_URL (http://) and PAGESTORE_TOKEN. Each round runs every method once, so that a
change in the machine's load affects all of them.
"""

import argparse
import json
import os
import random
import socket
import subprocess
import time
from collections.abc import Callable
from urllib.parse import urlsplit

from pagestore import Client, Database, Records

PAGE_SIZE = 8192
PAGE_COUNT = 4096
LSN = 1


def create_http_reader(database: Database) -> Callable[[int], bytes]:
    """Return a reader on a bare socket, which measures the API without an HTTP library's cost."""
    url = urlsplit(os.environ["PAGESTORE_URL"])
    stream = socket.create_connection((url.hostname, url.port or 80))
    headers = f"Host: {url.netloc}\r\nAuthorization: Bearer {os.environ['PAGESTORE_TOKEN']}\r\n"

    def read_page(page: int) -> bytes:
        path = f"/v1/databases/{database.name}/pages/{page}?lsn={LSN}"
        stream.sendall(f"GET {path} HTTP/1.1\r\n{headers}\r\n".encode())
        response = stream.recv(2 * PAGE_SIZE)
        assert response.startswith(b"HTTP/1.1 200"), response
        while len(body := response.partition(b"\r\n\r\n")[2]) < PAGE_SIZE:
            response += stream.recv(PAGE_SIZE)
        return body

    return read_page


def measure_reads(read_page: Callable[[int], bytes], pages: list[bytes], count: int) -> list[int]:
    latencies = []
    for page in random.choices(range(PAGE_COUNT), k=count):
        start_time = time.perf_counter_ns()
        content = read_page(page)
        latencies.append(time.perf_counter_ns() - start_time)
        assert content == pages[page]
    return latencies


def print_latencies(method: str, latencies: list[int]) -> None:
    latencies.sort()
    p50, p99 = (latencies[len(latencies) * percent // 100] / 1000 for percent in (50, 99))
    print(f"{method:8} p50 {p50:6.1f} us  p99 {p99:8.1f} us")


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rust-reader", default="target/release/examples/read_latency")
    parser.add_argument("--read-count", type=int, default=20_000)
    parser.add_argument("--round-count", type=int, default=3)
    arguments = parser.parse_args()
    count = arguments.read_count

    client = Client()
    database = client.create_database(f"read-benchmark-{os.getpid()}", page_size=PAGE_SIZE)
    try:
        pages = [random.randbytes(PAGE_SIZE) for _ in range(PAGE_COUNT)]
        records = Records()
        for page, data in enumerate(pages):
            records.replace_page(page, data)
        database.open_writer().commit(records, page_count=PAGE_COUNT, lsn=LSN)
        assert database.read_pages(range(PAGE_COUNT), LSN) == pages
        for _ in range(arguments.round_count):
            output = subprocess.check_output([arguments.rust_reader, database.name, str(count)])
            print_latencies("Rust", json.loads(output))
            latencies = measure_reads(lambda page: database.read_page(page, LSN), pages, count)
            print_latencies("Python", latencies)
            print_latencies("HTTP", measure_reads(create_http_reader(database), pages, count))
            start_time = time.perf_counter()
            batch_count = 20
            for _ in range(batch_count):
                database.read_pages(range(PAGE_COUNT), LSN)
            rate = batch_count * PAGE_COUNT * PAGE_SIZE / (time.perf_counter() - start_time)
            print(f"Python read_pages {rate / 1e6:.0f} MB/s")
    finally:
        client.delete_database(database)


if __name__ == "__main__":
    run_benchmark()
