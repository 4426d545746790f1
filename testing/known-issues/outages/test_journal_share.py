import os

from harness import expect_failure
from harness.cluster import LOG_SERVER_IDS, mount_tmpfs
from harness.protocol import get_outcome

DISK_LIMIT_MIB = 64


@expect_failure("a commit of the other database is not acknowledged")
def test_tiny_commits_of_one_database_leave_journal_space_for_others(cluster):
    for node_id in LOG_SERVER_IDS:
        mount_tmpfs(cluster.directory / node_id, "1G")
    cluster.start_cluster()
    cluster.add_log_servers(disk_limit=f"{DISK_LIMIT_MIB}MiB")
    busy_client, other_client = cluster.create_database("busy"), cluster.create_database("other")
    cluster.store.start_outage()
    busy_client.timeout_s = other_client.timeout_s = 20
    # Each commit takes 4 KiB of the journals.
    while get_outcome(busy_client.commit_content, os.urandom(8)) == "success":
        pass
    for _ in range(100):
        outcome = get_outcome(other_client.commit_content, b"other")
        assert outcome == "success", (
            f"a commit of the other database is not acknowledged after {busy_client.lsn} tiny ones"
        )
