import re

from harness import expect_failure, poll_condition
from harness.mock_s3 import create_error


@expect_failure("the server has neither started nor exited")
def test_a_first_start_ends_if_only_the_writes_of_the_commit_log_keep_failing(cluster):
    def refuse_log_writes(request):
        if request.operation == "put" and re.fullmatch("logs/[0-9a-f]+/header", request.key):
            return create_error(503, "SlowDown")
        return cluster.store.execute_request(request)

    def has_start_ended():
        has_exited = cluster.processes["server-0"].poll() is not None
        return (has_exited and "logs/" in cluster.read_log("server-0")) or cluster.get_server(
            "server-0"
        )

    cluster.start_cluster(server_count=0)
    cluster.store.handle_request = refuse_log_writes
    cluster.add_server("server-0")
    assert poll_condition(has_start_ended, 60, 1), "the server has neither started nor exited"
