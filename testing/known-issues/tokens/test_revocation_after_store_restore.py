from harness import expect_failure, wait_until


@expect_failure("the revoked token gets success")
def test_a_revoked_token_stays_revoked_in_an_older_copy_that_is_accepted_without_a_veto(cluster):
    def stop_nodes():
        cluster.terminate_node("server-0")
        cluster.terminate_node("controller")

    cluster.start_cluster()
    cluster.create_database("tenant-1").commit_content(b"content")
    issued = cluster.issue_prefix_token("tenant-", "write")
    stop_nodes()
    objects = cluster.store.copy_objects()
    cluster.start_node("controller")
    cluster.start_node("server-0")
    cluster.wait_for_server("server-0")
    cluster.call("DELETE", f"/v1/tokens/{issued['id']}")
    stop_nodes()
    cluster.store.objects = objects
    cluster.start_node("controller")
    wait_until(lambda: not cluster.run_command("cluster", "accept-store").returncode, "acceptance")
    cluster.start_node("server-0")
    cluster.wait_for_server("server-0")
    outcome = cluster.get_outcome("POST", "/v1/databases/tenant-1/writers", token=issued["token"])
    assert outcome == "unauthenticated", f"the revoked token gets {outcome}"
