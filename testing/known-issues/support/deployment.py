"""Separately started nodes on loopback, for checks that need options which `pagestore dev` lacks, and a runner for cases."""

import random
import secrets
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

from harness import BINARY, Cluster, initialize_empty_store, wait_until
from protocol import DatabaseClient

MEMORY_LIMIT_MIB = 1024


def find_free_port() -> int:
    """Selects a port below the ephemeral range, so that no outgoing connection takes it during a restart."""
    while True:
        port = random.SystemRandom().randrange(25000, 32000)
        with socket.socket() as candidate:
            try:
                candidate.bind(("127.0.0.1", port))
                return port
            except OSError:
                continue


class Deployment:
    """Nodes in a temporary directory. They inherit no PAGESTORE_ variable."""

    send_request, call = Cluster.send_request, Cluster.call

    def __init__(self, token: str | None = None) -> None:
        assert BINARY.exists(), "no release binary: run cargo build --release"
        self.directory = Path(tempfile.mkdtemp(prefix="bar-"))
        self.token = token or secrets.token_hex(16)
        self.ports: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen] = {}
        self.url = self.get_url("controller")
        self.store_options = ["--s3-endpoints", self.get_url("objects"), "--s3-access-key-id", "check"]
        secret = secrets.token_hex(16)
        self.environment = {"PAGESTORE_ADMIN_TOKEN": self.token, "PAGESTORE_SECRET_ACCESS_KEY": secret, "PAGESTORE_S3_SECRET_ACCESS_KEY": secret}

    def __enter__(self) -> "Deployment":
        return self

    def __exit__(self, *_: object) -> None:
        for node_id in reversed(self.processes):
            self.kill_node(node_id)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_port(self, node_id: str) -> int:
        while node_id not in self.ports:
            if (port := find_free_port()) not in self.ports.values():
                self.ports[node_id] = port
        return self.ports[node_id]

    def get_url(self, node_id: str) -> str:
        return f"http://127.0.0.1:{self.get_port(node_id)}"

    def start_node(self, node_id: str, arguments: list[str], stderr: int | None = None) -> None:
        """Returns when the node listens or has exited."""
        port = self.get_port(node_id)
        with (self.directory / f"{node_id}.log").open("ab") as log:
            process = self.processes[node_id] = subprocess.Popen(
                [BINARY, *arguments, "--listen", f"127.0.0.1:{port}"], cwd=self.directory, env=self.environment, stdout=log, stderr=stderr or log
            )

        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        wait_until(lambda: process.poll() is not None or is_listening(), 30, f"listener of {node_id}")
        if arguments[0] == "controller":
            initialize_empty_store(port, self.token)

    def start_object_server(self, node_id: str = "objects") -> None:
        self.start_node(node_id, ["object-server", "--data-dir", node_id, "--access-key-id", "check"])

    def start_controller(self) -> None:
        self.start_node("controller", ["controller", *self.store_options])

    def start_server(self, node_id: str, *options: str, controller_url: str | None = None, stderr: int | None = None) -> None:
        self.start_node(
            node_id,
            [
                "server",
                "--id",
                node_id,
                "--data-dir",
                node_id,
                "--controller",
                controller_url or self.url,
                "--memory-limit",
                f"{MEMORY_LIMIT_MIB}MiB",
                "--local-disk-limit",
                "1GiB",
                "--reactor-count",
                "2",
                "--pin-threads",
                "false",
                *self.store_options,
                *options,
            ],
            stderr,
        )
        wait_until(lambda: self.is_server_active(node_id), 30, f"state active of {node_id}")

    def is_server_active(self, node_id: str) -> bool:
        self.assert_running("controller")
        self.assert_running(node_id)
        return any(line.split()[:2] == [node_id, "active"] for line in self.run_command("node", "list").stdout.splitlines())

    def start_cluster(self, *server_options: str) -> None:
        """Starts an object server, a controller and server-0."""
        self.start_object_server()
        self.start_controller()
        self.start_server("server-0", *server_options)

    def assert_running(self, node_id: str) -> None:
        if (exit_code := self.processes[node_id].poll()) is not None:
            last_line = (self.directory / f"{node_id}.log").read_text(errors="replace").strip().rpartition("\n")[2]
            raise AssertionError(f"{node_id} exited with code {exit_code}: {last_line[:200]}")

    def kill_node(self, node_id: str) -> None:
        self.processes[node_id].kill()
        self.processes[node_id].wait()

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess:
        return subprocess.run(
            [BINARY, *arguments, "--timeout", "10s"],
            cwd=self.directory,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            env={"PAGESTORE_URL": self.url, "PAGESTORE_TOKEN": self.token},
            text=True,
            timeout=60,
        )

    def create_database(self, name: str, page_size: int = 8192, timeout_s: float = 60) -> DatabaseClient:
        """Creates a database on server-0 and opens its writer."""
        database_id = self.call("PUT", f"/v1/databases/{name}", {"page_size": page_size, "server": "server-0"})["id"]
        client = DatabaseClient(self.get_port("server-0"), self.token, database_id, timeout_s)
        client.open_writer()
        return client
