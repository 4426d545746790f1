import resource
import time

from harness import expect_failure, poll_condition, wait_until
from harness.protocol import encode_random_writes


@expect_failure("log-0 stays failed")
def test_a_log_server_recovers_after_it_could_not_open_a_journal_file(cluster):
    cluster.start_cluster()
    cluster.add_log_servers(disk_limit="64MiB")
    cluster.call("PATCH", "/v1/cluster/defaults", {"retention_s": 1})
    client, process_id = cluster.create_database("orders"), cluster.processes["log-0"].pid
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)

    def commit_pages(commit_count):
        for _ in range(commit_count):
            client.commit_records(16, encode_random_writes(range(16), 8192))

    def get_failure():
        return cluster.call("GET", "/v1/log-servers")["log_servers"][0].get("failure") or ""

    # The shortage must coincide with the start of a journal file.
    for _ in range(200):
        cluster.wait_for_replication()
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
        commit_pages(20)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        time.sleep(1)
        wait_until(lambda: "journal" in get_failure() or not get_failure(), "a state file")
        if get_failure():
            break
    has_recovered = poll_condition(lambda: commit_pages(1) or not get_failure(), 30, 1)
    assert has_recovered, f"log-0 stays failed: {get_failure()}"
