import sys
from pathlib import Path

import pytest
from harness import SETUP_TIMEOUT_S, expect_failure

pytestmark = pytest.mark.skipif(not Path("/dev/fuse").exists(), reason="needs /dev/fuse")

PROGRAM = """
import fcntl, os, signal
print("started", flush=True)
input()
descriptor = os.open("table", os.O_RDWR | os.O_CREAT)
def release_lease(*_):
    print("conflict")
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
signal.signal(signal.SIGIO, release_lease)
try:
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
except BlockingIOError:
    print("conflict")
os.write(descriptor, b"content")
os.fsync(descriptor)
os.system("sync -f .")
"""


@expect_failure("another open has conflicted with the lease")
def test_the_only_process_that_opens_a_file_keeps_its_write_lease(cluster):
    cluster.start_cluster()
    process = cluster.start_volume(f"{sys.executable} -c '{PROGRAM}'")
    output, _ = process.communicate("\n", SETUP_TIMEOUT_S)
    assert process.returncode == 0, output
    assert "conflict" not in output, "another open has conflicted with the lease"
