"""Starts a local cluster, and database servers on a volume or on the local disk."""

import json
import os
import pwd
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

EXECUTABLE = Path(os.environ.get("PAGESTORE", "target/release/pagestore")).resolve()
USER = pwd.getpwnam("postgres")


def run_command(*arguments: object) -> str:
    command = list(map(str, arguments))
    result = subprocess.run(command, text=True, capture_output=True, cwd="/")
    if result.returncode:
        raise RuntimeError(f"{command} failed: {result.stdout[-2000:]}{result.stderr[-2000:]}")
    return result.stdout


def wait_until(condition: Callable[[], object], timeout_s: float = 300) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} was false for timeout_s={timeout_s}")
        time.sleep(0.005)


def measure_duration_s(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def create_directory(stack: ExitStack, parent: str | None = None) -> Path:
    directory = Path(tempfile.mkdtemp(prefix="compare-volume-", dir=parent))
    os.chown(directory, USER.pw_uid, USER.pw_gid)
    stack.callback(shutil.rmtree, directory)
    return directory


def stop_process(process: subprocess.Popen[bytes], signal_number: int) -> None:
    process.send_signal(signal_number)
    process.wait()


def start_cluster(stack: ExitStack) -> Path:
    """Creates the volume `data` on three log servers and a 30 ms store. Returns the data directory.

    The log servers sync to the same disk as a local server. Objects and layers are in memory.
    """
    directory = create_directory(stack, "/dev/shm")
    (directory / "pagestore-dev.marker").touch()
    for index in range(3):
        (directory / f"log-server-{index}").symlink_to(create_directory(stack))
    options = (
        "--port=0 --servers=1 --log-servers=3 --memory-limit=8GiB --object-store-latency-ms=30"
    )
    command = [str(EXECUTABLE), "dev", f"--data-dir={directory}", *options.split()]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    stack.callback(stop_process, process, signal.SIGTERM)
    wait_until((directory / "cluster.json").exists)
    url = json.loads((directory / "cluster.json").read_text())["controller_url"]
    metric = b'pagestore_controller_commit_logs{state="replicated"} 1'
    wait_until(lambda: metric in urllib.request.urlopen(f"{url}/metrics").read())
    run_command(EXECUTABLE, "volume", "create", "data", f"--data-dir={directory}")
    return directory


class ComputeNode:
    """Runs commands on the volume of `cluster_directory`, or on the local disk if that is None."""

    def __init__(self, stack: ExitStack, cluster_directory: Path | None) -> None:
        self.stack, self.cluster_directory = stack, cluster_directory
        self.directory = create_directory(stack)
        self.data_directory = self.directory / "data"
        self.log_path = self.directory / "log"

    def spawn_process(self, *arguments: object) -> subprocess.Popen[bytes]:
        prefix: list[object]
        if self.cluster_directory:
            prefix = [EXECUTABLE, "volume", "run", "data", self.data_directory]
            prefix += [f"--user={USER.pw_name}", f"--data-dir={self.cluster_directory}"]
        else:
            prefix = [
                "setpriv",
                f"--reuid={USER.pw_uid}",
                f"--regid={USER.pw_gid}",
                "--init-groups",
            ]
        with self.log_path.open("w") as log_file:
            command = list(map(str, [*prefix, "--", *arguments]))
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file, cwd="/")
        self.stack.callback(stop_process, process, signal.SIGQUIT)
        return process

    def run_program(self, *arguments: object) -> None:
        if self.spawn_process(*arguments).wait():
            raise RuntimeError(f"{arguments} failed: {self.log_path.read_text()[-2000:]}")

    def start_server(self, ready_text: str, *arguments: object) -> subprocess.Popen[bytes]:
        process = self.spawn_process(*arguments)
        wait_until(lambda: ready_text in self.log_path.read_text() or process.poll() is not None)
        if process.poll() is not None:
            raise RuntimeError(f"{arguments} exited: {self.log_path.read_text()[-2000:]}")
        return process

    def drop_cached_files(self) -> None:
        """Empties the kernel's cache of a stopped server. An unmounted volume has no files."""
        for path in filter(Path.is_file, self.data_directory.rglob("*")):
            with path.open() as file:
                os.fdatasync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
