import os

import pytest
from harness.cluster import Cluster


@pytest.fixture
def cluster(tmp_path):
    """A cluster without running nodes. pytest shows the ends of their logs after a failure."""
    assert os.environ.get("HAS_OWN_NAMESPACES"), "run these tests with scripts/test-known-issues"
    cluster = Cluster(tmp_path)
    yield cluster
    cluster.kill_nodes()
    for node_id in cluster.processes:
        print(f"--- {node_id}\n{cluster.read_log(node_id)[-3000:]}")
