"""A cluster on in-memory S3 servers, a barrier for store requests, and a proxy that can delay frames of the binary protocol."""

import base64
import json
import os
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from deployment import find_free_port
from harness import BINARY, wait_until
from mock_s3 import MockS3, MockS3Deployment, Request, Response

IS_FAULT_ENABLED = os.environ.get("NO_FAULT") != "1"


class RequestBarrier:
    """Delays the requests that `is_selected` accepts, until `release_requests` is called or `timeout_s` has passed."""

    def __init__(self, is_selected: Callable[..., bool], timeout_s: float = 60) -> None:
        self.is_selected, self.timeout_s = is_selected, timeout_s
        self.reached, self.released = threading.Event(), threading.Event()

    def delay_request(self, *request: Any) -> None:
        if not self.released.is_set() and self.is_selected(*request):
            self.reached.set()
            self.released.wait(self.timeout_s)

    def wait_for_request(self, description: str, timeout_s: float = 30) -> None:
        assert self.reached.wait(timeout_s), f"setup: no {description} within {timeout_s} s"

    def release_requests(self) -> None:
        self.released.set()


class MockStoreCluster(MockS3Deployment):
    """A controller and `server_count` page servers on `store`, and a backup bucket on `backup_store`."""

    def __init__(self, server_count: int = 1, server_options: tuple[str, ...] = ()) -> None:
        super().__init__()
        self.server_count, self.server_options = server_count, server_options
        self.backup_store, self.commands, self.barriers = MockS3(), [], []
        self.backup_port = self.backup_store.add_endpoint("backup")
        self.store.handle_request = self.handle_store_request
        self.inject_response: Callable[[Request], Response | None] = lambda request: None

    def __enter__(self) -> "MockStoreCluster":
        try:
            if self.server_count:
                self.start_nodes(self.server_count)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.commands:
            process.kill()
            process.wait()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            Path(log_directory).mkdir(parents=True, exist_ok=True)
            for path in self.directory.glob("*.log"):
                Path(log_directory, path.name).write_bytes(path.read_bytes())
        super().__exit__()
        self.backup_store.close_endpoints()

    def get_port(self, node_id: str) -> int:
        while node_id not in self.ports:
            if (port := find_free_port()) not in self.ports.values():
                self.ports[node_id] = port
        return self.ports[node_id]

    def start_nodes(self, server_count: int = 1) -> None:
        self.start_controller()
        for index in range(server_count):
            self.start_server(f"server-{index}", *self.server_options)

    def terminate_node(self, node_id: str) -> None:
        self.processes[node_id].terminate()
        self.processes[node_id].wait(35)

    def handle_store_request(self, request: Request) -> Response:
        for barrier in self.barriers:
            barrier.delay_request(request)
        return self.inject_response(request) or self.store.execute_request(request)

    def add_store_barrier(self, is_selected: Callable[[Request], bool]) -> RequestBarrier:
        self.barriers.append(RequestBarrier(is_selected))
        return self.barriers[-1]

    def get_store_options(self, endpoint: str) -> list[str]:
        if endpoint not in self.store_ports:
            self.store_ports[endpoint] = self.store.add_endpoint(endpoint)
        return [*self.store_options, "--s3-endpoints", f"http://127.0.0.1:{self.store_ports[endpoint]}"]

    def start_command(self, *arguments: object, url: str | None = None, endpoint: str = "command") -> subprocess.Popen:
        """Starts `pagestore ARGUMENTS`. The store requests of `backup` and `cluster recover` have the endpoint name `endpoint`."""
        arguments = tuple(map(str, arguments))
        variables = {"PAGESTORE_URL": url or self.url, "PAGESTORE_TOKEN": self.token}
        if arguments[0] == "backup":
            arguments += (
                *self.get_store_options(endpoint),
                "--backup-s3-endpoint",
                f"http://127.0.0.1:{self.backup_port}",
                "--backup-s3-access-key-id",
                "check",
            )
            variables |= self.environment | {"PAGESTORE_BACKUP_S3_SECRET_ACCESS_KEY": "check"}
        elif arguments[:2] == ("cluster", "recover"):
            arguments, variables = (*arguments, *self.get_store_options(endpoint)), self.environment
        self.commands.append(
            subprocess.Popen(
                [BINARY, *arguments], cwd=self.directory, env=variables, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE
            )
        )
        return self.commands[-1]

    def run_cli(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess:
        return wait_for_command(self.start_command(*arguments, **options))

    def require_json(self, *arguments: object, **options: Any) -> Any:
        result = self.run_cli(*arguments, "--json", **options)
        assert result.returncode == 0, f"setup: `{' '.join(map(str, arguments))}`: {describe_result(result)}"
        return json.loads(result.stdout)

    def commit_pages(self, name: str, pages: dict[int, bytes], page_count: int) -> int:
        """Opens a writer, writes each value of `pages` at offset 0 of its page, and returns the LSN of the commit."""
        writer = self.call("POST", f"/v1/databases/{name}/writers")
        records = [{"op": "write", "page": page, "offset": 0, "data": base64.b64encode(data).decode()} for page, data in pages.items()]
        commit = {
            "epoch": writer["epoch"],
            "previous_lsn": writer["durable_lsn"],
            "lsn": writer["durable_lsn"] + 1,
            "page_count": page_count,
            "records": records,
        }
        return self.call("POST", f"/v1/databases/{name}/commits", commit)["durable_lsn"]

    def get_server_info(self, server_id: str) -> dict[str, Any]:
        return next(server for server in self.call("GET", "/v1/servers")["servers"] if server["id"] == server_id)

    def wait_for_server_state(self, server_id: str, state: str, timeout_s: float = 30) -> None:
        wait_until(lambda: self.get_server_info(server_id)["state"] == state, timeout_s, f"state {state} of {server_id}")


def wait_for_command(process: subprocess.Popen, timeout_s: float = 100) -> subprocess.CompletedProcess:
    stdout, stderr = process.communicate(timeout=timeout_s)
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)


def describe_result(result: subprocess.CompletedProcess, max_length: int = 240) -> str:
    output = result.stdout if result.returncode == 0 else result.stderr + result.stdout
    return f"exit code {result.returncode}, {' '.join(output.split())[:max_length]!r}"
