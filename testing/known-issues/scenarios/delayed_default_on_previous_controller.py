"""A delayed HTTP call to a standby must not shorten the default retention while the active controller runs release 0.2.0.

With NO_FAULT=1, the active controller is stopped first.
"""

import os
from pathlib import Path

import leads_support
from harness import ApiError
from leads_support import IS_FAULT_ENABLED, MockStoreCluster, use_previous_release

DEFAULTS_PATH = "/v1/cluster/defaults"

leads_support.OLD_BINARY = Path(os.environ["PAGESTORE_0_2_0"]).resolve()
with MockStoreCluster(0) as cluster:
    with use_previous_release():
        cluster.start_nodes(1)
    urls = f"{cluster.url},{cluster.get_url('standby')}"
    cluster.start_node("standby", ["controller", "--controller", urls, *cluster.store_options])
    if not IS_FAULT_ENABLED:
        cluster.terminate_node("controller")
    cluster.url = cluster.get_url("standby")
    update = {"retention_s": 1, "expected_retention_version": cluster.call("GET", DEFAULTS_PATH)["retention_version"]}
    cluster.call("PATCH", DEFAULTS_PATH, {"retention_s": None})
    message = ""
    try:
        cluster.call("PATCH", DEFAULTS_PATH, update)
    except ApiError as error:
        message = str(error)
    retention_s = cluster.call("GET", DEFAULTS_PATH)["retention_s"]
    assert retention_s is None, f"the delayed call has set retention_s to {retention_s}"
    assert ("a release before 0.3.0" if IS_FAULT_ENABLED else "expected_retention_version") in message, message
