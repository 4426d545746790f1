import re
import signal
import threading
import time

from harness import expect_failure, wait_until
from harness.cluster import LOG_SERVER_IDS
from harness.mock_s3 import create_error
from harness.protocol import get_outcome


@expect_failure("a small commit is not acknowledged")
def test_small_commits_continue_if_a_write_outage_interrupts_the_fallback_of_the_log(cluster):
    cluster.start_cluster()
    cluster.add_log_servers()
    client, has_outage = cluster.create_database("orders"), threading.Event()
    client.commit_content(b"before")
    # The next header write of an idle log is that of the fallback to object storage.
    cluster.wait_for_idle_log()
    cluster.wait_for_replication()

    def refuse_writes(request):
        if request.operation == "put" and re.fullmatch("logs/.*/header", request.key):
            has_outage.set()
        if has_outage.is_set() and request.operation in ("put", "delete"):
            return create_error(503, "ServiceUnavailable")
        return cluster.store.execute_request(request)

    cluster.store.handle_request = refuse_writes
    for node_id in LOG_SERVER_IDS[:2]:
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
    wait_until(has_outage.is_set, "the header write of the fallback")
    time.sleep(2)
    for node_id in LOG_SERVER_IDS[:2]:
        cluster.processes[node_id].send_signal(signal.SIGCONT)
    client.timeout_s = 25
    outcome = get_outcome(client.commit_content, b"during")
    assert outcome == "success", f"a small commit is not acknowledged: {outcome}"
