"""Clusters of separately started nodes on one object server, an S3 client, and a reference replay."""

import base64
import bisect
import contextlib
import hashlib
import hmac
import http.client
import json
import os
import random
import re
import secrets
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any
from urllib.parse import quote

from deployment import find_free_port
from harness import BINARY, ApiError, Cluster, apply_record, wait_until

IS_FAULT_ENABLED = not os.environ.get("NO_FAULT")
OLD_BINARY = Path(os.environ.get("PAGESTORE_OLD", "target/previous/pagestore")).resolve()
FAKETIME_LIBRARY = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"
ACCESS_KEY_ID = "check"
BACKUP_BUCKET = "pagestore-backup"
BUCKETS = ["cluster-a", "cluster-b", "cluster-c", "cluster-d", "log-a", BACKUP_BUCKET]


class Environment:
    """A temporary directory, an object server with `BUCKETS`, and every process that was started in it."""

    def __init__(self, object_server_binary: Path = BINARY) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="operator-"))
        self.secret = secrets.token_hex(16)
        self.ports: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen] = {}
        self.commands: list[subprocess.Popen] = []
        self.object_server_binary = object_server_binary
        self.clock_offsets_s: dict[str, int] = {}

    def __enter__(self) -> "Environment":
        try:
            self.start_object_server(self.object_server_binary)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for process in [*self.commands, *reversed(self.processes.values())]:
            process.kill()
            process.wait()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            Path(log_directory).mkdir(parents=True, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_port(self, node_id: str) -> int:
        while node_id not in self.ports:
            if (port := find_free_port()) not in self.ports.values():
                self.ports[node_id] = port
        return self.ports[node_id]

    def get_url(self, node_id: str) -> str:
        return f"http://127.0.0.1:{self.get_port(node_id)}"

    def read_log(self, node_id: str) -> str:
        return (self.directory / f"{node_id}.log").read_text(errors="replace")

    def assert_running(self, node_id: str) -> None:
        if (exit_code := self.processes[node_id].poll()) is not None:
            raise AssertionError(f"{node_id} exited with code {exit_code}: {self.read_log(node_id).strip().rpartition(chr(10))[2][:400]}")

    def start_node(self, node_id: str, binary: Path, arguments: list[str], variables: dict[str, str]) -> None:
        """Returns when the node listens or has exited."""
        port = self.get_port(node_id)
        if offset_s := self.clock_offsets_s.get(node_id):
            variables = variables | {"LD_PRELOAD": FAKETIME_LIBRARY, "FAKETIME": f"{offset_s:+d}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        with (self.directory / f"{node_id}.log").open("ab") as log:
            process = self.processes[node_id] = subprocess.Popen(
                [binary, *arguments, "--listen", f"127.0.0.1:{port}"], cwd=self.directory, env=variables, stdout=log, stderr=log
            )

        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        wait_until(lambda: process.poll() is not None or is_listening(), 30, f"listener of {node_id}")

    def stop_node(self, node_id: str, signal_number: int = signal.SIGTERM) -> None:
        self.processes[node_id].send_signal(signal_number)
        self.processes[node_id].wait(40)

    def start_object_server(self, binary: Path = BINARY) -> None:
        arguments = ["object-server", "--data-dir", "objects", "--access-key-id", ACCESS_KEY_ID, "--buckets", ",".join(BUCKETS)]
        self.start_node("objects", binary, arguments, {"PAGESTORE_SECRET_ACCESS_KEY": self.secret})
        self.assert_running("objects")

    def send_s3_request(self, method: str, path: str, query: dict[str, str] | None = None, body: bytes = b"") -> tuple[int, bytes]:
        host, timestamp = f"127.0.0.1:{self.get_port('objects')}", time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        query_text = "&".join(f"{quote(key, safe='')}={quote(value, safe='')}" for key, value in sorted((query or {}).items()))
        headers = {"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
        names, scope = ";".join(headers), f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        canonical = "\n".join([method, quote(path), query_text, *(f"{key}:{value}" for key, value in headers.items()), "", names, "UNSIGNED-PAYLOAD"])
        key = f"AWS4{self.secret}".encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"]:
            key = hmac.digest(key, part.encode(), "sha256")
        headers["Authorization"] = f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY_ID}/{scope}, SignedHeaders={names}, Signature={key.hex()}"
        with contextlib.closing(http.client.HTTPConnection(host, timeout=30)) as connection:
            connection.request(method, quote(path) + ("?" + query_text if query_text else ""), body, headers)
            response = connection.getresponse()
            return response.status, response.read()

    def list_objects(self, bucket: str, prefix: str = "") -> dict[str, int]:
        """Returns the size of each object by key."""
        sizes, query = {}, {"list-type": "2", "prefix": prefix}
        while True:
            status, content = self.send_s3_request("GET", f"/{bucket}", query)
            assert status == 200, f"LIST {bucket}/{prefix}: HTTP {status}"
            for entry in re.findall(r"<Contents>(.*?)</Contents>", content.decode(), re.DOTALL):
                sizes[re.search(r"<Key>(.*?)</Key>", entry)[1]] = int(re.search(r"<Size>(\d+)</Size>", entry)[1])
            if not (token := re.search(r"<NextContinuationToken>(.*?)</", content.decode())):
                return sizes
            query["continuation-token"] = token[1]

    def get_object(self, bucket: str, key: str) -> bytes | None:
        status, content = self.send_s3_request("GET", f"/{bucket}/{key}")
        assert status in (200, 404), f"GET {bucket}/{key}: HTTP {status}"
        return content if status == 200 else None

    def put_object(self, bucket: str, key: str, content: bytes) -> None:
        assert (status := self.send_s3_request("PUT", f"/{bucket}/{key}", body=content)[0]) == 200, f"PUT {bucket}/{key}: HTTP {status}"

    def delete_object(self, bucket: str, key: str) -> None:
        assert (status := self.send_s3_request("DELETE", f"/{bucket}/{key}")[0]) == 204, f"DELETE {bucket}/{key}: HTTP {status}"

    def set_faults(self, **faults: Any) -> None:
        """Replaces the injected faults of the object server."""
        status, content = self.send_s3_request("PUT", "/_faults", body=json.dumps(faults).encode())
        assert status < 300, f"PUT /_faults: HTTP {status}: {content!r}"

    def inspect_object(self, bucket: str, key: str) -> Any:
        result = subprocess.run([BINARY, "inspect", "/dev/stdin"], input=self.get_object(bucket, key), capture_output=True, env={})
        return json.loads(result.stdout)


class TestCluster:
    """The nodes of one cluster. A node id is `<bucket>-<role>-<index>`."""

    send_request, call, expect_error = Cluster.send_request, Cluster.call, Cluster.expect_error

    def __init__(
        self,
        environment: Environment,
        bucket: str = "cluster-a",
        server_count: int = 1,
        log_server_count: int = 0,
        server_options: tuple[str, ...] = (),
        controller_options: tuple[str, ...] = (),
        controller_count: int = 1,
        log_bucket: str | None = None,
    ) -> None:
        self.environment, self.bucket, self.token = environment, bucket, secrets.token_hex(16)
        self.server_options, self.controller_options = server_options, controller_options
        self.controller_ids = [f"{bucket}-controller-{index}" for index in range(controller_count)]
        self.server_ids = [f"{bucket}-server-{index}" for index in range(server_count)]
        self.log_server_ids = [f"{bucket}-log-server-{index}" for index in range(log_server_count)]
        self.url = environment.get_url(self.controller_ids[0])
        self.controller_urls = ",".join(map(environment.get_url, self.controller_ids))
        self.store_options = ["--s3-endpoints", environment.get_url("objects"), "--s3-access-key-id", ACCESS_KEY_ID, "--s3-bucket", bucket]
        self.store_options += ["--s3-log-bucket", log_bucket] if log_bucket else []
        self.backup_options = ["--backup-s3-endpoint", environment.get_url("objects"), "--backup-s3-access-key-id", ACCESS_KEY_ID]
        self.variables = {
            "PAGESTORE_ADMIN_TOKEN": self.token,
            "PAGESTORE_S3_SECRET_ACCESS_KEY": environment.secret,
            "PAGESTORE_BACKUP_S3_SECRET_ACCESS_KEY": environment.secret,
        }

    def start_node(self, node_id: str, binary: Path = BINARY) -> None:
        arguments = ["--controller", self.controller_urls, *self.store_options]
        if node_id in self.controller_ids:
            arguments = ["controller", *arguments, *([*self.backup_options, *self.controller_options] if binary != OLD_BINARY else [])]
        elif node_id in self.log_server_ids:
            arguments = ["log-server", "--id", node_id, "--data-dir", node_id, "--disk-limit", "512MiB", "--cache-size", "16MiB", *arguments]
        else:
            arguments = [
                "server",
                "--id",
                node_id,
                "--data-dir",
                node_id,
                "--memory-limit",
                "512MiB",
                "--local-disk-limit",
                "512MiB",
                "--reactor-count",
                "1",
                "--pin-threads",
                "false",
                *arguments,
                *self.server_options,
            ]
        self.environment.start_node(node_id, binary, arguments, self.variables)

    def is_server_active(self, node_id: str) -> bool:
        self.environment.assert_running(node_id)
        if len(self.controller_ids) == 1:
            self.environment.assert_running(self.controller_ids[0])
        try:
            return any(server["id"] == node_id and server["state"] == "active" for server in self.send_request("GET", "/v1/servers")["servers"])
        except (OSError, ApiError, http.client.HTTPException):
            return False

    def start_nodes(self, binary: Path = BINARY) -> "TestCluster":
        """Starts every node that is not running."""
        for node_id in [*self.controller_ids, *self.log_server_ids, *self.server_ids]:
            if node_id not in self.environment.processes or self.environment.processes[node_id].poll() is not None:
                self.start_node(node_id, binary)
        for node_id in self.server_ids:
            wait_until(lambda node_id=node_id: self.is_server_active(node_id), 40, f"state active of {node_id}")
        return self

    def stop_nodes(self, signal_number: int = signal.SIGTERM) -> None:
        """Stops the controllers and then the page servers. Log servers keep running."""
        for node_ids in (self.controller_ids, self.server_ids):
            for node_id in node_ids:
                self.environment.processes[node_id].send_signal(signal_number)
            for node_id in node_ids:
                self.environment.processes[node_id].wait(40)

    def start_command(self, *arguments: str, binary: Path = BINARY) -> subprocess.Popen:
        variables = {"PAGESTORE_URL": self.controller_urls, "PAGESTORE_TOKEN": self.token}
        if arguments[0] == "backup":
            arguments, variables = (*arguments, *self.store_options, *self.backup_options), variables | self.variables
        elif arguments[:2] == ("cluster", "recover"):
            arguments, variables = (*arguments, *self.store_options), self.variables
        process = subprocess.Popen(
            [binary, *arguments],
            cwd=self.environment.directory,
            env=variables,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        self.environment.commands.append(process)
        return process

    def run_command(self, *arguments: str, binary: Path = BINARY, timeout_s: float = 120) -> subprocess.CompletedProcess:
        process = self.start_command(*arguments, binary=binary)
        stdout, stderr = process.communicate(timeout=timeout_s)
        return subprocess.CompletedProcess(arguments, process.returncode, stdout, stderr)

    def run_json_command(self, *arguments: str, allow_failure: bool = False) -> Any:
        result = self.run_command(*arguments, "--json")
        assert result.returncode == 0 or (allow_failure and result.stdout), (
            f"`{' '.join(arguments)}` exited with code {result.returncode}: {' '.join((result.stdout[:400] + result.stderr[-400:]).split())}"
        )
        return json.loads(result.stdout)

    def recover_cluster(self, *options: str) -> tuple[int, list[dict[str, Any]]]:
        """Returns the exit code and the findings of `cluster recover`."""
        result = self.run_command("cluster", "recover", "--json", *options)
        assert result.stdout, f"`cluster recover` exited with code {result.returncode}: {result.stderr.strip()[-400:]}"
        report = json.loads(result.stdout)
        return result.returncode, report["findings"] if isinstance(report, dict) else report


class ReferenceDatabase:
    """A single writer, and a replay of every acknowledged version of its database."""

    def __init__(
        self, cluster: TestCluster, name: str, page_size: int = 1024, lsns: list[int] | None = None, versions: list[list[bytes]] | None = None
    ) -> None:
        self.cluster, self.name, self.page_size, self.random = cluster, name, page_size, random.Random(name + os.environ.get("SEED", ""))
        self.lsns, self.versions, self.epoch = lsns or [0], versions or [[]], None

    @classmethod
    def create_database(cls, cluster: TestCluster, name: str, page_size: int = 1024, **settings: Any) -> "ReferenceDatabase":
        cluster.call("PUT", f"/v1/databases/{name}", {"page_size": page_size, **settings})
        return cls(cluster, name, page_size)

    @property
    def path(self) -> str:
        return f"/v1/databases/{self.name}"

    def copy_reference(self, cluster: TestCluster, name: str, first_lsn: int = 0, last_lsn: int | None = None) -> "ReferenceDatabase":
        first_index = max(bisect.bisect_right(self.lsns, first_lsn) - 1, 0)
        end_index = len(self.lsns) if last_lsn is None else bisect.bisect_right(self.lsns, last_lsn)
        return ReferenceDatabase(cluster, name, self.page_size, self.lsns[first_index:end_index], self.versions[first_index:end_index])

    def generate_record(self, page_count: int) -> dict[str, Any]:
        rng, page = self.random, self.random.randrange(page_count)
        operation = rng.choices(["image", "write", "copy", "add"], [4, 8, 4, 4])[0]
        if operation == "add":
            return {"op": operation, "page": page, "offset": rng.randrange(self.page_size - 7), "value": rng.randrange(1, 2**40)}
        length = self.page_size if operation == "image" else rng.randrange(1, self.page_size // 2)
        offset = rng.randrange(self.page_size - length + 1)
        if operation == "copy":
            return {"op": operation, "page": page, "source": offset, "destination": rng.randrange(self.page_size - length + 1), "length": length}
        record = {"op": operation, "page": page, "data": base64.b64encode(rng.randbytes(length)).decode()}
        return record if operation == "image" else record | {"offset": offset}

    def open_writer(self) -> None:
        result = self.cluster.call("POST", self.path + "/writers", {"token": secrets.token_hex(8)})
        assert result["durable_lsn"] == self.lsns[-1], f"{self.name}: durable LSN {result['durable_lsn']}, acknowledged {self.lsns[-1]}"
        self.epoch = result["epoch"]

    def commit_records(self, page_count: int = 16, record_count: int = 6, is_streamed: bool = False) -> int:
        """Commits random records and returns the LSN."""
        if self.epoch is None:
            self.open_writer()
        pages = (self.versions[-1] + [bytes(self.page_size)] * page_count)[:page_count]
        records = [self.generate_record(page_count) for _ in range(record_count)]
        for record in records:
            page = bytearray(pages[record["page"]])
            apply_record(page, record)
            pages[record["page"]] = bytes(page)
        header = {"epoch": self.epoch, "previous_lsn": self.lsns[-1], "lsn": self.lsns[-1] + self.random.randrange(1, 9), "page_count": page_count}
        if is_streamed:
            body = "".join(json.dumps(line) + "\n" for line in [*records, {"record_count": record_count}]).encode()
            self.cluster.call("POST", self.path + "/streamed-commits?" + "&".join(f"{key}={value}" for key, value in header.items()), body)
        else:
            self.cluster.call("POST", self.path + "/commits", header | {"records": records})
        self.versions.append(pages)
        self.lsns.append(header["lsn"])
        return header["lsn"]

    def run_operation(self, operation: str) -> None:
        self.cluster.call("POST", f"{self.path}/{operation}")

    def get_status(self) -> dict[str, Any]:
        return self.cluster.call("GET", self.path)

    def verify_history(self, first_lsn: int = 0, max_read_count: int = 400) -> int:
        """Compares the durable LSN and the pages of every version from `first_lsn`, or a sample of them. Returns the read count."""
        durable_lsn = self.get_status()["durable_lsn"]
        assert durable_lsn == self.lsns[-1], f"{self.name}: durable LSN {durable_lsn}, expected {self.lsns[-1]}"
        reads = [(lsn, page, content) for lsn, pages in zip(self.lsns, self.versions, strict=False) if lsn >= first_lsn for page, content in enumerate(pages)]
        reads = self.random.sample(reads, min(len(reads), max_read_count))
        for lsn, page, content in reads:
            assert self.cluster.call("GET", f"{self.path}/pages/{page}?lsn={lsn}") == content, f"{self.name}: wrong page {page} at LSN {lsn}"
        return len(reads)
