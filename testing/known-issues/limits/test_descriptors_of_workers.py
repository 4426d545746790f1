import os
import resource
import shutil
from concurrent.futures import ThreadPoolExecutor

from harness import expect_failure
from harness.protocol import Connection, get_outcome

DESCRIPTOR_LIMIT, DATABASE_COUNT = 1024, 140


@expect_failure("a connection gets no answer")
def test_a_server_with_many_workers_refuses_connections_before_its_descriptors_run_out(cluster):
    cluster.start_cluster(
        command_prefix=[shutil.which("prlimit"), f"--nofile={DESCRIPTOR_LIMIT}"], reactor_count=64
    )

    def create_layer(index):
        client = cluster.create_database(f"orders-{index}")
        client.commit_content(os.urandom(4096))
        client.send_control(type="flush")
        return client.id

    with ThreadPoolExecutor(8) as pool:
        database_ids = list(pool.map(create_layer, range(DATABASE_COUNT)))
    # After a restart, the reads open the local layer files.
    cluster.terminate_node("server-0")
    cluster.start_node("server-0")
    cluster.wait_for_server("server-0")
    for database_id in database_ids:
        cluster.connect_database("server-0", database_id).read_pages(1, [0])
    token, connections = cluster.issue_database_token("orders-0", "read"), []
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)

    def open_connection():
        connections.append(Connection(cluster.get_port("server-0"), token, timeout_s=15))

    while (outcome := get_outcome(open_connection)) == "success":
        pass
    assert outcome == "throttled", (
        f"a connection gets no answer after {len(connections)}: {outcome}"
    )
