import os
import struct
import threading

from harness import expect_failure, wait_until
from harness.protocol import COMMIT, encode_write, get_outcome


@expect_failure("the database has the refused commit")
def test_a_commit_that_a_move_has_refused_does_not_return_with_an_older_main_bucket(cluster):
    """The objects below logs/ stay current, as they do in a separate log bucket."""
    cluster.start_cluster(server_count=2)
    store, client = cluster.store, cluster.create_database("orders")
    manifest_key, content = f"databases/{client.id}/manifest", os.urandom(32)
    client.commit_content(b"first")
    client.send_control(type="flush")
    older_objects, is_logged, is_released = (
        store.copy_objects(),
        threading.Event(),
        threading.Event(),
    )

    def delay_log_response(request):
        response = store.execute_request(request)
        if request.operation == "put" and content in request.body:
            is_logged.set()
            is_released.wait()
        is_manifest_write = request.operation == "put" and request.key == manifest_key
        if is_manifest_write and "released" in cluster.read_manifest(client.id)["ownership"]:
            is_released.set()
        return response

    store.handle_request = delay_log_response
    header = struct.pack("<QQQQII", client.epoch, 1, 2, 1, 0, 0)
    client.connection.send_requests(COMMIT, [client.encoded_id + header + encode_write(0, content)])
    wait_until(is_logged.is_set, "the segment of LSN 2")
    cluster.call("POST", "/v1/databases/orders/move", {"server": "server-1"})
    is_released.set()
    assert get_outcome(client.connection.receive_result) != "success"
    cluster.kill_nodes()
    logs = {key: item for key, item in store.copy_objects().items() if key.startswith("logs/")}
    store.objects = older_objects | logs
    for node_id in cluster.processes:
        cluster.start_node(node_id)

    def accept_store():
        cluster.run_command("cluster", "accept-store")
        return cluster.get_outcome("GET", "/v1/databases/orders", timeout_s=5) == "success"

    wait_until(accept_store, "the acceptance of the store")
    page = cluster.call("GET", "/v1/databases/orders/pages/0")
    assert not page.startswith(content), "the database has the refused commit"
