import os
import subprocess

import pytest
from harness import SETUP_TIMEOUT_S, expect_failure
from harness.cluster import EXECUTABLE

pytestmark = pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")


@expect_failure("the branch has deleted a file of the original")
def test_a_copy_isolates_the_links_of_a_data_directory_within_another(cluster):
    cluster.start_cluster()
    (local_directory := cluster.directory / "local").mkdir()
    (local_directory / "table").touch()
    script = "mkdir -p inner/pg_tblspc; touch PG_VERSION inner/PG_VERSION"
    script += f"; ln -s {local_directory} inner/pg_tblspc/1"
    process = cluster.start_volume(f"{script}; echo started")
    output, _ = process.communicate(timeout=SETUP_TIMEOUT_S)
    assert process.returncode == 0, output
    cluster.run_command("db", "branch", "shop", "branch").check_returncode()
    mount_point = cluster.directory / "branch"
    command = [EXECUTABLE, "volume", "run", "branch", mount_point, f"--timeout={SETUP_TIMEOUT_S}s"]
    command += ["--", "rm", "-f", mount_point / "inner/pg_tblspc/1/table"]
    environment = os.environ | {"PAGESTORE_URL": cluster.url, "PAGESTORE_TOKEN": cluster.token}
    subprocess.run(command, env=environment, check=True)
    assert (local_directory / "table").exists(), "the branch has deleted a file of the original"
