import os
import sys

import pytest
from harness import SETUP_TIMEOUT_S, expect_failure

pytestmark = pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")

# The command itself replaces the parent directory, so no time passes before its write.
PROGRAM = """
import os
mount_point = os.getcwd()
parent = os.path.dirname(mount_point)
print("started", flush=True)
input()
os.rename(parent, parent + "-renamed")
os.makedirs(mount_point)
os.close(os.open(mount_point + "/table", os.O_CREAT))
"""


@expect_failure("the command has written to the local disk")
def test_a_command_writes_no_local_file_after_a_rename_of_its_mount_point(cluster):
    cluster.start_cluster()
    # The periodic check of the mount point can precede the write, so one round does not suffice.
    for index in range(10):
        process = cluster.start_volume(f"{sys.executable} -c '{PROGRAM}'", f"shop-{index}")
        process.communicate("\n", SETUP_TIMEOUT_S)
        local_path = cluster.directory / f"shop-{index}" / "data" / "table"
        assert not local_path.exists(), "the command has written to the local disk"
