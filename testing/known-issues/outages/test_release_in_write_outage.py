import time

from harness import expect_failure, poll_condition
from harness.mock_s3 import create_error
from harness.protocol import get_outcome

IDLE_TIMEOUT_S = 20


@expect_failure("a commit in the outage is not acknowledged")
def test_an_idle_database_stays_attached_in_a_write_outage_that_begins_without_commits(cluster):
    cluster.start_cluster(database_idle_timeout=f"{IDLE_TIMEOUT_S}s")
    cluster.add_log_servers()
    client = cluster.create_database("orders")
    client.commit_content(b"before")
    cluster.wait_for_idle_log()
    client.read_pages(client.lsn, [0])

    def refuse_writes(request):
        if request.operation in ("put", "delete"):
            return create_error(503, "ServiceUnavailable")
        return cluster.store.execute_request(request)

    cluster.store.handle_request = refuse_writes
    time.sleep(IDLE_TIMEOUT_S)
    poll_condition(lambda: cluster.get_metric("server-0", "server_evicted_attachments_total"), 45)
    client.timeout_s = 20
    outcome = get_outcome(client.commit_content, b"during")
    assert outcome == "success", f"a commit in the outage is not acknowledged: {outcome}"
