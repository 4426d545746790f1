"""Nodes as separate processes on loopback, with the in-memory S3 server as their store."""

import contextlib
import http.client
import itertools
import json
import os
import re
import secrets
import subprocess
import time
from pathlib import Path

from harness import SETUP_TIMEOUT_S, wait_until
from harness.mock_s3 import MockS3
from harness.protocol import (
    ApiError,
    DatabaseClient,
    get_outcome,
    retry_call,
)

EXECUTABLE = Path(os.environ.get("PAGESTORE", "target/debug/pagestore")).resolve()
LOG_SERVER_IDS = ["log-0", "log-1", "log-2"]
# The tests have their own network namespace. These ports are below its ephemeral range.
PORTS = itertools.count(20000)


def format_options(options):
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


def get_extension_path():
    """`cargo test` leaves the SQLite extension in deps/."""
    directories = EXECUTABLE.parent / "deps", EXECUTABLE.parent
    return next(path for entry in directories for path in entry.glob("libpagestore_sqlite.so"))


def mount_tmpfs(path, size):
    """The mount ends with the test's mount namespace."""
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)


class Cluster:
    def __init__(self, directory):
        self.directory, self.store, self.token = directory, MockS3(), secrets.token_hex(16)
        self.ports, self.commands, self.processes = {}, {}, {}
        self.url = f"http://127.0.0.1:{self.get_port('controller')}"
        (directory / "admin-tokens").write_text(self.token)
        self.environment = {
            "PAGESTORE_ADMIN_TOKEN_FILE": "admin-tokens",
            "PAGESTORE_S3_ACCESS_KEY_ID": "test",
            "PAGESTORE_S3_SECRET_ACCESS_KEY": secrets.token_hex(16),
        }

    def get_port(self, node_id):
        if node_id not in self.ports:
            self.ports[node_id] = next(PORTS)
        return self.ports[node_id]

    def start_cluster(self, server_count=1, failure_timeout="60s", **server_options):
        """The long `failure_timeout` prevents a failover on a saturated host."""
        self.add_node("controller", "controller", failure_timeout=failure_timeout)
        wait_until(lambda: self.run_command("cluster", "init").returncode == 0, "cluster init")
        for index in range(server_count):
            self.add_server(f"server-{index}", **server_options)
            self.wait_for_server(f"server-{index}")

    def add_server(self, node_id, **options):
        defaults = {"memory_limit": "512MiB", "local_disk_limit": "1GiB", "reactor_count": 2}
        options = defaults | options | {"id": node_id, "data_dir": node_id, "controller": self.url}
        self.add_node(node_id, "server", pin_threads="false", **options)

    def add_log_servers(self, **options):
        for node_id in LOG_SERVER_IDS:
            options |= {"id": node_id, "zone": node_id, "data_dir": node_id, "cache_size": "16MiB"}
            self.add_node(node_id, "log-server", controller=self.url, **options)
        self.wait_for_replication()

    def add_node(self, node_id, role, **options):
        options["listen"] = f"127.0.0.1:{self.get_port(node_id)}"
        options["s3_endpoints"] = self.store.get_url(node_id)
        self.commands[node_id] = [EXECUTABLE, role, *format_options(options)]
        self.start_node(node_id)

    def start_node(self, node_id):
        with (self.directory / f"{node_id}.log").open("ab") as log:
            options = {"cwd": self.directory, "env": self.environment, "stdout": log, "stderr": log}
            self.processes[node_id] = subprocess.Popen(self.commands[node_id], **options)

    def terminate_node(self, node_id):
        self.processes[node_id].terminate()
        self.processes[node_id].wait(SETUP_TIMEOUT_S)

    def kill_node(self, node_id):
        self.processes[node_id].kill()
        self.processes[node_id].wait()

    def kill_nodes(self):
        for node_id in self.processes:
            self.kill_node(node_id)

    def get_server(self, node_id):
        servers = self.call("GET", "/v1/cluster")["servers"]
        return next((server for server in servers if server["id"] == node_id), {})

    def wait_for_server(self, node_id):
        def is_active():
            # A server exits if its disk does not answer promptly at the start.
            if self.processes[node_id].poll() is not None:
                self.start_node(node_id)
            return self.get_server(node_id).get("state") == "active"

        wait_until(is_active, f"the state active of {node_id}")

    def wait_for_replication(self):
        def is_replicated():
            report = self.call("GET", "/v1/log-servers")
            other_count = report["degraded_log_count"] + report["unreplicated_log_count"]
            return report["replicated_log_count"] and not other_count

        wait_until(is_replicated, "three working copies of each log")

    def wait_for_idle_log(self):
        """Returns once no object of a commit log has been written for 5 s."""

        def is_idle():
            items = self.store.copy_objects().items()
            write_times = [item.write_time for key, item in items if key.startswith("logs/")]
            return time.time() - max(write_times) > 5

        time.sleep(5)
        wait_until(is_idle, "an idle commit log")

    def read_log(self, node_id):
        return (self.directory / f"{node_id}.log").read_text(errors="replace")

    def get_metric(self, node_id, name):
        """Returns the sum of the samples whose name and labels start with `name`."""
        metrics = retry_call(lambda: self.send_request("GET", "/metrics", node_id=node_id))
        values = re.findall(rf"^pagestore_{name}\S* (\S+)", metrics.decode(), re.MULTILINE)
        assert values, f"{node_id} has no metric {name}"
        return sum(map(float, values))

    def run_command(self, *arguments, variables=()):
        command = [EXECUTABLE, *map(str, arguments), f"--timeout={SETUP_TIMEOUT_S}s"]
        environment = {"PAGESTORE_URL": self.url, "PAGESTORE_TOKEN": self.token, **dict(variables)}
        options = {"cwd": self.directory, "env": environment, "stdin": subprocess.DEVNULL}
        return subprocess.run(command, capture_output=True, text=True, **options)

    def run_backup_command(self, backup_store, *arguments):
        variables = {
            "PAGESTORE_S3_ENDPOINTS": self.store.get_url("command"),
            "PAGESTORE_BACKUP_S3_ENDPOINT": backup_store.get_url("command"),
            "PAGESTORE_BACKUP_S3_ACCESS_KEY_ID": "test",
            "PAGESTORE_BACKUP_S3_SECRET_ACCESS_KEY": "test",
        }
        return self.run_command("backup", *arguments, variables=self.environment | variables)

    def run_sqlite(self, *statements):
        uri = f"file:shop?vfs=pagestore&timeout_ms={SETUP_TIMEOUT_S * 1000}"
        command = ["sqlite3", "-bail", ":memory:", f".load {get_extension_path()}", f".open {uri}"]
        command += statements
        environment = os.environ | {"PAGESTORE_URL": self.url, "PAGESTORE_TOKEN": self.token}
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    def start_volume(self, script, name="shop"):
        """Runs `script` in the mount point NAME/data of a new volume, until it prints "started"."""
        # Without loop devices, no `sync` elsewhere on the machine waits for the volume.
        if Path("/dev/loop-control").exists():
            subprocess.run(["mount", "--bind", "/dev/null", "/dev/loop-control"], check=True)
        self.run_command("volume", "create", name).check_returncode()
        (mount_point := self.directory / name / "data").mkdir(parents=True)
        command = [EXECUTABLE, "volume", "run", name, mount_point, f"--timeout={SETUP_TIMEOUT_S}s"]
        command += ["--", "sh", "-c", f'cd "$0"; {script}', mount_point]
        environment = os.environ | {"PAGESTORE_URL": self.url, "PAGESTORE_TOKEN": self.token}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        process = subprocess.Popen(command, env=environment, text=True, **pipes)
        lines = []
        while "started\n" not in lines:
            lines.append(process.stdout.readline())
            assert lines[-1], f"`volume run` has exited: {lines}"
        return process

    def read_manifest(self, database_id):
        content = self.store.objects[f"databases/{database_id}/manifest"].content
        command = [EXECUTABLE, "inspect", "/dev/stdin"]
        return json.loads(subprocess.check_output(command, input=content, env={}))

    def send_request(self, method, path, body=None, token=None, key=None, node_id="controller"):
        """Sends one HTTP request. `key` is its Idempotency-Key."""
        headers = {"Authorization": f"Bearer {token or self.token}"}
        headers |= {"Idempotency-Key": key} if key else {}
        connection = http.client.HTTPConnection(
            "127.0.0.1", self.get_port(node_id), SETUP_TIMEOUT_S
        )
        with contextlib.closing(connection):
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            content = response.read()
        if response.status >= 400:
            raise ApiError(json.loads(content)["error"])
        return json.loads(content) if "json" in response.getheader("Content-Type", "") else content

    def call(self, *arguments, timeout_s=SETUP_TIMEOUT_S, **keywords):
        return retry_call(lambda: self.send_request(*arguments, **keywords), timeout_s)

    def get_outcome(self, *arguments, **keywords):
        return get_outcome(self.call, *arguments, **keywords)

    def connect_database(self, node_id, database_id, token=None):
        return DatabaseClient(self.get_port(node_id), token or self.token, database_id)

    def create_database(self, name, server="server-0", **options):
        """Returns a client with an open writer."""
        body, key = {"server": server, **options}, secrets.token_hex(8)
        database_id = self.call("PUT", f"/v1/databases/{name}", body, key=key)["id"]
        client = self.connect_database(server, database_id)
        client.open_writer()
        return client

    def create_followed_database(self, name):
        """Commits LSN 1. Returns clients of the owner, server-0, and of the follower, server-1."""
        owner = self.create_database(name, page_size=512)
        self.call("PATCH", f"/v1/databases/{name}", {"follower_count": 1})

        def is_follower_ready():
            owner.commit_content(b"content")
            owner.read_pages(owner.lsn, [0])
            followers = owner.send_control(type="list_followers")["followers"]
            return [follower["state"] for follower in followers] == ["ready"]

        wait_until(is_follower_ready, "a ready follower")
        return owner, self.connect_database("server-1", owner.id)

    def purge_database(self, name, database_id):
        self.call("DELETE", f"/v1/databases/{name}?purge=true&id={database_id}")

    def issue_database_token(self, name, access):
        body = {"access": access, "ttl_s": 3600}
        return self.call("POST", f"/v1/databases/{name}/tokens", body)["token"]

    def issue_prefix_token(self, prefix, access):
        return self.call("POST", "/v1/tokens", {"prefix": prefix, "access": access, "ttl_s": 3600})

    def write_admin_tokens(self, *tokens):
        """Returns once every node has loaded `tokens`."""

        def count_reloads(node_id):
            return self.read_log(node_id).count("reloaded the admin tokens")

        counts = {node_id: count_reloads(node_id) for node_id in self.processes}
        (self.directory / "next-tokens").write_text("\n".join(tokens))
        (self.directory / "next-tokens").replace(self.directory / "admin-tokens")
        wait_until(
            lambda: all(count_reloads(node_id) > count for node_id, count in counts.items()),
            "the reload of the admin tokens",
        )
        self.token = tokens[0]
