from harness import expect_failure


@expect_failure("the command has drained the page server")
def test_node_drain_refuses_the_id_of_a_page_server_and_of_a_log_server_that_is_down(cluster):
    cluster.start_cluster(server_count=2)
    for node_id in "log-0", "log-1", "shared":
        options = {
            "id": node_id.replace("shared", "server-0"),
            "data_dir": node_id,
            "zone": node_id,
        }
        cluster.add_node(node_id, "log-server", controller=cluster.url, **options)
    cluster.wait_for_replication()
    cluster.terminate_node("shared")
    cluster.terminate_node("controller")
    cluster.start_node("controller")
    for node_id in "server-0", "server-1":
        cluster.wait_for_server(node_id)
    result = cluster.run_command("node", "drain", "server-0")
    assert result.returncode != 0, "the command has drained the page server"
