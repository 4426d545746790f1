import os

import pytest
from harness import SETUP_TIMEOUT_S, expect_failure

pytestmark = pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")

# One file gets only 1 MiB of a commit.
SCRIPT = """echo started; read line
for index in 1 2 3 4 5 6 7 8; do head -c 16M /dev/urandom > table-$index & done
wait; sync table-*"""


@expect_failure("the command has ended with too_large")
def test_a_running_volume_adapts_to_a_lower_max_commit_size(cluster):
    cluster.start_cluster()
    process = cluster.start_volume(SCRIPT)
    cluster.terminate_node("server-0")
    cluster.add_server("server-0", max_commit_size="1MiB")
    cluster.wait_for_server("server-0")
    output, _ = process.communicate("\n", SETUP_TIMEOUT_S)
    assert "too_large" not in output, f"the command has ended with too_large: {output}"
    assert process.returncode == 0, output
