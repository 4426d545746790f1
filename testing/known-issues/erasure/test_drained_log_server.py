import os

from harness import expect_failure, wait_until


@expect_failure("the journal of the drained log server has a commit")
def test_a_drained_log_server_has_no_commit_on_its_disk(cluster):
    cluster.start_cluster()
    cluster.add_log_servers()
    client, content = cluster.create_database("orders"), os.urandom(32)

    def commit_to_journal():
        # A journal sector has 508 bytes of payload, so most repetitions are contiguous.
        client.commit_content(content * 100)
        return cluster.has_journal_content("log-2", content)

    wait_until(commit_to_journal, "a commit on log-2")
    assert cluster.call("POST", "/v1/log-servers/log-2/drain")["state"] == "drained"
    cluster.terminate_node("log-2")
    has_content = cluster.has_journal_content("log-2", content)
    assert not has_content, "the journal of the drained log server has a commit"
