from harness import expect_failure, poll_condition


@expect_failure("a second holder has the reservation")
def test_the_reservation_of_a_released_database_survives_a_drain(cluster):
    cluster.start_cluster(server_count=2, database_idle_timeout="2s")
    client = cluster.create_database("orders")
    request = {"type": "reserve_commit", "previous_lsn": 0, "duration_ms": 60_000}
    assert client.send_control(holder_id=1, **request)["is_granted"]
    # A server may also keep the database attached.
    poll_condition(lambda: not cluster.get_metric("server-0", "server_attachment_count"), 45)
    cluster.call("POST", "/v1/servers/server-0/drain")
    result = cluster.connect_database("server-1", client.id).send_control(holder_id=2, **request)
    assert not result["is_granted"], "a second holder has the reservation"
