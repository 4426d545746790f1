"""Black-box harness, with a reference replay that shares no code with the product."""

import base64
import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urljoin, urlsplit

BINARY = Path(os.environ.get("PAGESTORE", "target/release/pagestore")).resolve()


class ApiError(Exception):
    def __init__(self, status: int, body: bytes) -> None:
        super().__init__(f"HTTP {status}: {body[:160]!r}")
        self.status = status
        try:
            error = json.loads(body)["error"]
        except (ValueError, KeyError, TypeError):
            error = {}
        self.code = error.get("code")
        self.retryable = bool(error.get("retryable"))


def is_running(pid: int) -> bool:
    try:
        is_zombie = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
        return not is_zombie or len(list(Path(f"/proc/{pid}/task").iterdir())) > 1
    except OSError:
        return False


def initialize_empty_store(port: int, token: str) -> None:
    """Sends `cluster init` if the node at `port` is a controller that waits for it. Earlier releases create the cluster themselves."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("GET", "/health")
        if b'"uninitialized"' in connection.getresponse().read():
            connection.request("POST", "/v1/cluster/init", headers={"Authorization": f"Bearer {token}"})
            connection.getresponse().read()


def wait_until(condition: Callable[[], Any], timeout_s: float, description: str) -> float:
    start = time.monotonic()
    while not condition():
        assert time.monotonic() - start < timeout_s, f"timeout after {timeout_s} s: {description}"
        time.sleep(0.02)
    return time.monotonic() - start


class Cluster:
    """`pagestore dev` in a temporary directory."""

    def __init__(self, server_count: int = 3, latency_ms: int = 0, options: tuple[str, ...] = ()) -> None:
        assert BINARY.exists(), "no release binary: run cargo build --release"
        self.directory = Path(tempfile.mkdtemp(prefix="bar-"))
        self.log = (self.directory / "output.log").open("ab")
        command = [
            str(BINARY),
            "dev",
            "--servers",
            str(server_count),
            "--data-dir",
            str(self.directory / "data"),
            "--port",
            "0",
            "--object-store-latency-ms",
            str(latency_ms),
            *options,
        ]
        self.processes = [subprocess.Popen(command, stdout=self.log, stderr=self.log)]
        self.nodes: dict[str, dict[str, Any]] = {}

    def __enter__(self) -> "Cluster":
        path = self.directory / "data" / "cluster.json"
        try:
            wait_until(path.exists, 20, "cluster.json")
        except AssertionError:
            self.__exit__()
            raise
        description = json.loads(path.read_text())
        self.url, self.token = description["controller_url"], description["admin_token"]
        self.nodes = {node["id"]: node for node in description["nodes"]}
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.nodes.values():
            if is_running(node["pid"]):
                os.kill(node["pid"], signal.SIGKILL)
        for process in self.processes:
            process.terminate()
            try:
                process.wait(5)
            except subprocess.TimeoutExpired:
                process.kill()
        shutil.rmtree(self.directory, ignore_errors=True)

    def send_signal(self, node_id: str, number: int) -> None:
        os.kill(self.nodes[node_id]["pid"], number)

    def stop_node(self, node_id: str, number: int = signal.SIGKILL, erase_disk: bool = False) -> float:
        node = self.nodes[node_id]
        self.send_signal(node_id, number)
        elapsed_s = wait_until(lambda: not is_running(node["pid"]), 30, f"exit of {node_id}")
        if erase_disk:
            shutil.rmtree(node["data_dir"], ignore_errors=True)
        return elapsed_s

    def start_node(self, node_id: str) -> None:
        self.processes.append(subprocess.Popen(self.nodes[node_id]["command"], stdout=self.log, stderr=self.log))
        self.nodes[node_id]["pid"] = self.processes[-1].pid

    def send_request(self, method: str, path: str, body: Any = None, token: str | None = None) -> Any:
        """One attempt, following redirects. An empty `token` sends no Authorization header."""
        url = self.url + path
        token = self.token if token is None else token
        headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        for _ in range(4):
            parts = urlsplit(url)
            assert parts.hostname in ("127.0.0.1", "localhost"), f"redirect away from loopback: {url}"
            connection = http.client.HTTPConnection(parts.netloc, timeout=8)
            try:
                connection.request(method, parts.path + ("?" + parts.query if parts.query else ""), payload, headers)
                response = connection.getresponse()
                content = response.read()
            finally:
                connection.close()
            if response.status == 307:
                url = urljoin(url, response.headers["Location"])
            elif response.status >= 400:
                raise ApiError(response.status, content)
            else:
                return json.loads(content) if content and "json" in response.headers.get("Content-Type", "") else content
        raise ConnectionError("redirect loop")

    def call(self, method: str, path: str, body: Any = None, timeout_s: float = 35) -> Any:
        """Retries connection errors and retryable refusals."""
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                return self.send_request(method, path, body)
            except (OSError, http.client.HTTPException, ApiError) as error:
                if (isinstance(error, ApiError) and not error.retryable) or time.monotonic() > deadline:
                    raise
                time.sleep(0.02)

    def expect_error(self, codes: tuple[str, ...], method: str, path: str, body: Any = None) -> None:
        try:
            self.call(method, path, body, timeout_s=2)
        except ApiError as error:
            assert error.code in codes, f"{method} {path}: expected {codes}, got {error}"
        else:
            raise AssertionError(f"{method} {path}: expected {codes}, got success")


def apply_record(page: bytearray, record: dict[str, Any]) -> None:
    offset = record.get("offset", 0)
    if record["op"] in ("image", "write"):
        data = base64.b64decode(record["data"])
        page[offset : offset + len(data)] = data
    elif record["op"] == "copy":
        source, destination, length = record["source"], record["destination"], record["length"]
        page[destination : destination + length] = page[source : source + length]
    else:
        value = (int.from_bytes(page[offset : offset + 8], "little") + record["value"]) % 2**64
        page[offset : offset + 8] = value.to_bytes(8, "little")


def run_bar(check: Callable[[], str]) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        print(check())
    except Exception as error:
        print(f"{type(error).__name__}: {error}")
        sys.exit(1)
