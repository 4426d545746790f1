import threading

from harness import expect_failure, poll_condition, wait_until
from harness.mock_s3 import create_error


@expect_failure("the healthy server-0 is fenced")
def test_a_delayed_attach_does_not_fence_a_healthy_server(cluster):
    cluster.start_cluster(server_count=2, database_idle_timeout="1s")
    client = cluster.create_database("orders")
    manifest_key = f"databases/{client.id}/manifest"
    is_delayed, has_recovered = threading.Event(), threading.Event()

    def inject_faults(request):
        if (request.node_id, request.operation, request.key) == ("server-1", "get", manifest_key):
            is_delayed.set()
            has_recovered.wait()
        is_upload = request.operation == "put" and request.key.endswith(".delta")
        if request.node_id == "server-0" and is_upload and not has_recovered.is_set():
            return create_error(503, "SlowDown")
        return cluster.store.execute_request(request)

    client.commit_content(b"one")
    wait_until(lambda: "released" in cluster.read_manifest(client.id)["ownership"], "the release")
    cluster.store.handle_request = inject_faults
    move_arguments = "db", "move", "orders", "server-1"
    threading.Thread(target=cluster.run_command, args=move_arguments, daemon=True).start()
    wait_until(is_delayed.is_set, "the manifest read of server-1")
    client.commit_content(b"two")
    wait_until(
        lambda: cluster.read_manifest(client.id).get("inherited_logs"),
        "the attach after a failed release",
    )
    has_recovered.set()
    assert cluster.call("GET", "/v1/databases/orders/pages/0").startswith(b"two")
    is_fenced = poll_condition(lambda: "commit log is fenced" in cluster.read_log("server-0"), 60)
    assert not is_fenced, "the healthy server-0 is fenced"
