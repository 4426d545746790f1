import secrets

from harness import expect_failure, poll_condition


@expect_failure("the hold of the removed token remains")
def test_the_removal_of_an_admin_token_ends_its_holds(cluster):
    cluster.start_cluster()
    old_token, new_token = cluster.token, secrets.token_hex(16)
    former_client = cluster.create_database("orders")
    former_client.commit_content(b"deleted")
    former_client.commit_content(b"current")
    cluster.write_admin_tokens(old_token, new_token)
    cluster.write_admin_tokens(new_token, old_token)
    former_client.send_control(type="hold_version", hold_id=1, lsn=1, duration_s=86_400)
    cluster.write_admin_tokens(new_token)
    cluster.call("PATCH", "/v1/databases/orders", {"retention_s": 0})

    def has_version_expired():
        cluster.call("POST", "/v1/databases/orders/flush")
        cluster.call("POST", "/v1/databases/orders/compact")
        return cluster.call("GET", "/v1/databases/orders")["oldest_lsn"] == 2

    assert poll_condition(has_version_expired, 20, 1), "the hold of the removed token remains"
