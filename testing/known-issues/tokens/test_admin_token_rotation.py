import secrets

from harness import expect_failure


@expect_failure("the prefix token is listed as valid, and gets unauthenticated")
def test_a_prefix_token_that_is_listed_after_a_rotation_of_the_admin_token_works(cluster):
    cluster.start_cluster()
    old_token, new_token = cluster.token, secrets.token_hex(16)
    cluster.create_database("tenant-1")
    token = cluster.issue_prefix_token("tenant-", "write")["token"]
    cluster.write_admin_tokens(old_token, new_token)
    cluster.write_admin_tokens(new_token, old_token)
    cluster.write_admin_tokens(new_token)
    outcome = cluster.get_outcome("GET", "/v1/databases/tenant-1", token=token)
    if any(not entry["is_revoking"] for entry in cluster.call("GET", "/v1/tokens")["tokens"]):
        assert outcome == "success", f"the prefix token is listed as valid, and gets {outcome}"
