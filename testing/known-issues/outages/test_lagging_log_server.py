import signal
import time

from harness import expect_failure, wait_until
from harness.protocol import get_outcome


@expect_failure("a small commit is not acknowledged")
def test_a_log_server_that_has_missed_trimmed_segments_rejoins_in_an_outage(cluster):
    cluster.start_cluster()
    cluster.add_log_servers()
    client, header_etags = cluster.create_database("orders"), set()

    def has_several_checkpoints():
        client.commit_content(b"order")
        items = cluster.store.copy_objects().items()
        header_etags.update(item.etag for key, item in items if key.endswith("/header"))
        return len(header_etags) > 5

    cluster.processes["log-0"].send_signal(signal.SIGSTOP)
    wait_until(has_several_checkpoints, "checkpoints without log-0")
    cluster.store.start_outage()
    cluster.processes["log-0"].send_signal(signal.SIGCONT)
    time.sleep(5)
    cluster.kill_node("log-1")
    client.timeout_s = 25
    outcome = get_outcome(client.commit_content, b"during")
    assert outcome == "success", f"a small commit is not acknowledged: {outcome}"
