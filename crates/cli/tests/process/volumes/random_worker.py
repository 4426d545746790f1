"""A process of `random_faults.rs`.

Arguments: its name, its seed, its position, the test's directory, and the path of the mount.

It writes increasing values to the slots of its file, syncs, and reports to the shared journal:
`write FILE SLOT VALUE` after a write, `begin ID` and `end ID` around a successful sync, and
`stale` or `error` for a violation.
"""

import ctypes
import errno
import mmap
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

name, seed, position, directory, mount_point = sys.argv[1:6]
SLOT_COUNT, SLOT_DISTANCE = 12, 50_000
libc = ctypes.CDLL(None, use_errno=True)
journal = os.open(f"{directory}/journal", os.O_WRONLY | os.O_APPEND | os.O_CREAT)


def has_marker(marker):
    return Path(directory, marker).exists()


def report(*words):
    os.write(journal, " ".join(map(str, words)).encode() + b"\n")


def check_result(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), "system call")


class Worker:
    def __init__(self, name):
        self.name, self.random, self.value = name, random.Random(f"{seed} {name}"), 0
        self.path = f"{mount_point}/{name}"
        self.file = os.open(self.path, os.O_RDWR)
        self.view = None

    def write_slot(self):
        self.value += 1
        slot, content = self.random.randrange(SLOT_COUNT), self.value.to_bytes(8, "little")
        offset = slot * SLOT_DISTANCE
        if self.random.random() < 0.6:
            self.view = self.view or mmap.mmap(self.file, SLOT_COUNT * SLOT_DISTANCE)
            self.view[offset : offset + 8] = content
        else:
            os.pwrite(self.file, content, offset)
        report("write", self.name, slot, self.value)
        if self.random.random() < 0.1:
            os.posix_fadvise(self.file, 0, 0, os.POSIX_FADV_DONTNEED)
            assert os.pread(self.file, 8, offset) == content, "a read has missed a write"

    def reopen_file(self):
        if self.view:
            self.view.close()
        previous_file, self.view = self.file, None
        alias = f"{self.path}.{self.value}"
        os.link(self.path, alias)
        self.file = os.open(alias, os.O_RDWR)
        Path(alias).unlink()
        os.close(previous_file)

    def sync_through_file(self, path, flags, sync):
        file = os.open(path, flags)
        try:
            sync(file)
        finally:
            os.close(file)

    def sync_volume(self):
        def write_byte(file):
            os.write(file, b"1")

        kinds = [
            lambda: os.fsync(self.file),
            lambda: self.sync_through_file(mount_point, os.O_RDONLY, os.fsync),
            lambda: self.sync_through_file(f"{mount_point}/log", os.O_RDONLY, os.fdatasync),
            lambda: self.sync_through_file(
                f"{mount_point}/log", os.O_WRONLY | os.O_DSYNC, write_byte
            ),
            lambda: self.sync_through_file(
                f"{mount_point}/log", os.O_WRONLY | os.O_DSYNC | os.O_DIRECT, write_byte
            ),
        ]
        if self.view:
            kinds.append(self.view.flush)
        if has_marker("kernel-syncs") or (position != "outside" and has_marker("traced")):
            kinds.append(lambda: check_result(libc.syncfs(self.file)))
            kinds.append(
                lambda: check_result(
                    subprocess.call(["sync", "-f", self.path], stderr=subprocess.DEVNULL)
                )
            )
        sync_id = f"{self.name}-{self.random.getrandbits(64)}"
        report("begin", sync_id)
        self.random.choice(kinds)()
        report("end", sync_id)

    def change_free_space(self):
        path = Path(f"{self.path}.filler")
        if path.exists():
            path.unlink()
        else:
            self.sync_through_file(
                path, os.O_WRONLY | os.O_CREAT, lambda file: os.write(file, bytes(1 << 20))
            )

    def run_operations(self):
        operations = (
            [self.write_slot] * 12
            + [self.sync_volume] * 5
            + [self.reopen_file, self.change_free_space]
        )
        while True:
            try:
                self.random.choice(operations)()
            except Exception as error:
                is_full = (
                    isinstance(error, OSError)
                    and error.errno in (errno.ENOSPC, 0)
                    and has_marker("limited")
                )
                if has_marker("ending"):
                    return
                elif not is_full:
                    report("error", self.name, repr(error))
            time.sleep(self.random.random() * 0.01)


def answer_queries():
    """A process of the command answers from its memory, and any other one from the mount."""
    path = Path(mount_point, "log")
    file = os.open(path, os.O_RDONLY)
    reads = [
        lambda: os.pread(file, 1, 0),
        path.stat,
        lambda: path.open().close(),
        lambda: list(Path(mount_point).iterdir()),
    ]
    read = random.Random(f"{seed} {name}").choice(reads) if position == "outside" else lambda: None
    while True:
        has_successor = has_marker("successor")
        try:
            read()
        except OSError:
            return
        if has_successor:
            return report("stale", name, position)
        time.sleep(0.01)


signal.signal(signal.SIGUSR2, lambda *_: None)
if position == "daemon":
    if os.fork():
        os._exit(0)
    os.setsid()
    os.closerange(journal + 1, 1024)
    os.closerange(3, journal)
while not has_marker("mounted"):
    time.sleep(0.01)
threading.Thread(target=answer_queries).start()
threading.Thread(target=Worker(f"{name}b").run_operations).start()
worker = Worker(f"{name}a")
report("process", os.getpid(), position)
worker.run_operations()
