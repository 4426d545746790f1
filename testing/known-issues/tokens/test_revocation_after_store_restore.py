from harness import expect_failure, wait_until


@expect_failure("the revoked token gets success")
def test_a_revoked_token_stays_revoked_in_an_accepted_older_copy_of_the_store(cluster):
    def restart_nodes(change_store):
        cluster.terminate_node("server-0")
        cluster.terminate_node("controller")
        result = change_store()
        cluster.start_node("controller")
        cluster.start_node("server-0")
        return result

    cluster.start_cluster()
    cluster.create_database("tenant-1").commit_content(b"content")
    issued = cluster.issue_prefix_token("tenant-", "write")
    objects = restart_nodes(cluster.store.copy_objects)
    cluster.call("DELETE", f"/v1/tokens/{issued['id']}")
    restart_nodes(lambda: setattr(cluster.store, "objects", objects))

    def accept_store():
        cluster.run_command("cluster", "accept-store")
        return cluster.get_outcome("GET", "/v1/databases/tenant-1", timeout_s=5) == "success"

    wait_until(accept_store, "the acceptance of the store")
    outcome = cluster.get_outcome("POST", "/v1/databases/tenant-1/writers", token=issued["token"])
    assert outcome == "unauthenticated", f"the revoked token gets {outcome}"
