from harness import expect_failure


@expect_failure("compact gets unavailable")
def test_compact_reports_damage_if_a_branch_has_lost_its_manifest_and_all_copies(cluster):
    cluster.start_cluster()
    client = cluster.create_database("orders", retention_s=0)
    client.commit_content(b"first")
    client.send_control(type="flush")
    branch = cluster.call(
        "POST", "/v1/databases/orders/branches", {"name": "copy", "request_id": 1}
    )

    def lose_branch_objects(request):
        # A copy of the manifest is written in the background.
        with cluster.store.lock:
            for key in cluster.store.find_keys(b"", f"databases/{branch['id']}/"):
                del cluster.store.objects[key]
            return cluster.store.execute_request(request)

    cluster.store.handle_request = lose_branch_objects
    client.commit_content(b"second")
    outcome = cluster.get_outcome("POST", "/v1/databases/orders/compact", timeout_s=45)
    assert outcome != "unavailable", "compact gets unavailable for 45 s"
