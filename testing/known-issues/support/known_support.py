"""A cluster of separately started nodes, and runs of `pagestore bench` on it."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from deployment import Deployment
from harness import BINARY, wait_until

HAS_FAULT = os.environ.get("NO_FAULT") != "1"
OLD_BINARY = Path(os.environ.get("PAGESTORE_OLD", "target/previous/pagestore")).resolve()
MAIN_BUCKET, COPY_BUCKET, LOG_BUCKET = "pagestore", "pagestore-copy", "pagestore-log"


class NodeCluster(Deployment):
    """`commands` keeps the executable and the arguments of each node for `restart_node`."""

    def __init__(self, binary: Path = BINARY) -> None:
        super().__init__()
        self.binary, self.commands = binary, {}

    def __exit__(self, *details: object) -> None:
        if output_directory := os.environ.get("NODE_LOG_DIRECTORY"):
            Path(output_directory).mkdir(parents=True, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, output_directory)
        super().__exit__(*details)

    def start_node(self, node_id: str, arguments: list[str], stderr: int | None = None, binary: Path | None = None) -> None:
        """Returns when the node listens or has exited."""
        port, self.commands[node_id] = self.get_port(node_id), (arguments, binary or self.binary)
        with (self.directory / f"{node_id}.log").open("ab") as log:
            process = self.processes[node_id] = subprocess.Popen(
                [binary or self.binary, *arguments, "--listen", f"127.0.0.1:{port}"], cwd=self.directory, env=self.environment, stdout=log, stderr=log
            )

        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        wait_until(lambda: process.poll() is not None or is_listening(), 30, f"listener of {node_id}")

    def start_object_server(self, node_id: str = "objects", *options: str) -> None:
        self.start_node(
            node_id, ["object-server", "--data-dir", node_id, "--access-key-id", "check", "--buckets", f"{MAIN_BUCKET},{COPY_BUCKET},{LOG_BUCKET}", *options]
        )

    def start_server(
        self,
        node_id: str,
        *options: str,
        controller_url: str | None = None,
        store_url: str | None = None,
        memory_limit_mib: int = 512,
        local_disk_limit: str = "1GiB",
        reactor_count: int = 1,
    ) -> None:
        store_options = ["--s3-endpoints", store_url, *self.store_options[2:]] if store_url else self.store_options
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
                f"{memory_limit_mib}MiB",
                "--local-disk-limit",
                local_disk_limit,
                "--reactor-count",
                str(reactor_count),
                "--pin-threads",
                "false",
                *store_options,
                *options,
            ],
        )
        self.wait_for_server(node_id)

    def wait_for_server(self, node_id: str = "server-0") -> None:
        wait_until(lambda: self.is_server_active(node_id), 40, f"state active of {node_id}")


def select_cpus(cpu_count: int) -> list[int]:
    """Returns the `cpu_count` allowed CPUs that were idle longest during 0.5 s."""

    def read_idle_ticks() -> dict[int, int]:
        rows = (line.split() for line in Path("/proc/stat").read_text().splitlines() if re.match(r"cpu\d", line))
        return {int(row[0][3:]): int(row[4]) for row in rows}

    start_ticks = read_idle_ticks()
    time.sleep(0.5)
    end_ticks = read_idle_ticks()
    return sorted(os.sched_getaffinity(0), key=lambda cpu: start_ticks[cpu] - end_ticks[cpu])[:cpu_count]


@contextlib.contextmanager
def restrict_cpus(cpus: list[int]) -> Iterator[None]:
    """Processes that the calling thread starts within the block inherit `cpus`."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


def run_workload(cluster: NodeCluster, workload: str) -> dict[str, Any]:
    """Runs `pagestore bench` with the TOML text `workload` against `cluster`, and returns its report."""
    (cluster.directory / "workload.toml").write_text(workload)
    process = subprocess.run(
        [BINARY, "bench", "workload.toml", "--controller", cluster.url, "--generator-threads", "2", "--report", "report.json"],
        cwd=cluster.directory,
        env={"PAGESTORE_TOKEN": cluster.token},
        capture_output=True,
        text=True,
        timeout=200,
    )
    report_path = cluster.directory / "report.json"
    assert report_path.exists(), f"`bench` exited with code {process.returncode}: {process.stderr[-300:]}"
    return json.loads(report_path.read_text())


def describe_read_waits(report: dict[str, Any], stream_name: str) -> tuple[float, str]:
    """Returns the longest time in seconds until a read of `stream_name` got its page or a refusal, and a summary."""
    stream = next(stream for stream in report["streams"] if stream["name"] == stream_name)
    pages, refusals = ({key: (stream.get(field) or {}).get(key) or 0 for key in ("count", "p99", "max")} for field in ("latency_ms", "refusal_ms"))
    assert pages["count"] + refusals["count"], f"stream {stream_name} has no response"
    max_wait_s = max(pages["max"], refusals["max"]) / 1000
    return max_wait_s, (
        f"{pages['count']} pages with a p99 of {pages['p99'] / 1000:.1f} s; {refusals['count']} refusals with a p99 of {refusals['p99'] / 1000:.1f} s; "
        f"longest wait {max_wait_s:.1f} s; generator send lag at most {report['send_lag_ms']['max'] / 1000:.1f} s"
    )
