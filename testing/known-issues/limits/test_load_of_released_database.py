from harness import expect_failure, poll_condition, wait_until


@expect_failure("the load omits the released database")
def test_the_load_that_rebalancing_compares_has_the_size_of_a_released_database(cluster):
    def get_stored_bytes():
        return cluster.get_server("server-0")["load"]["total"]["stored_bytes"]

    def is_omitted_after_release():
        client.send_control(type="release", successor=None)
        return poll_condition(lambda: get_stored_bytes() == 0, 5)

    cluster.start_cluster()
    client = cluster.create_database("orders")
    client.commit_content(b"content")
    client.send_control(type="flush")
    wait_until(get_stored_bytes, "the size of the attached database")
    assert not poll_condition(is_omitted_after_release, 120), "the load omits the released database"
