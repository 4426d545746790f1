from harness import expect_failure, poll_condition


@expect_failure("reads_per_s of the follower's server is 0")
def test_the_load_of_a_server_includes_the_reads_of_its_followers(cluster):
    cluster.start_cluster(server_count=2)
    _, follower = cluster.create_followed_database("orders")

    def get_read_rate():
        follower.read_replica_pages(1, [0] * 100)
        return cluster.get_server("server-1")["load"]["total"]["reads_per_s"]

    assert poll_condition(get_read_rate, 20), "reads_per_s of the follower's server is 0"
