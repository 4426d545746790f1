import os
import subprocess

import pytest
from harness import expect_failure
from harness.cluster import get_extension_path

# The shell exits at the timeout, and Debian's Python can load extensions.
PYTHON = "/usr/bin/python3"
PROBE = f"sqlite3 -version && {PYTHON} -c 'import sqlite3; sqlite3.Connection.load_extension'"
pytestmark = pytest.mark.skipif(os.system(PROBE) != 0, reason=f"needs sqlite3 and {PYTHON}")

PROGRAM = """
import os, signal, sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
connection = sqlite3.connect(sys.argv[2], uri=True)
connection.execute("BEGIN")
cursor = connection.execute("SELECT rowid FROM item UNION ALL VALUES (2), (3)")
os.kill(int(sys.argv[3]), signal.SIGSTOP)
try:
    print(connection.execute("PRAGMA integrity_check").fetchall()[0][0])
except sqlite3.OperationalError:
    print("error")
"""


@expect_failure("the check reports damage")
def test_an_integrity_check_beside_a_query_reports_no_damage_after_a_read_timeout(cluster):
    cluster.start_cluster()
    cluster.run_sqlite("CREATE TABLE item AS SELECT randomblob(1000000)").check_returncode()
    uri = f"file:shop?vfs=pagestore&timeout_ms=30000&url={cluster.url}&token={cluster.token}"
    arguments = get_extension_path(), uri, str(cluster.processes["server-0"].pid)
    report = subprocess.check_output([PYTHON, "-c", PROGRAM, *arguments], text=True).strip()
    assert report in ("ok", "error"), f"the check reports damage: {report[:100]}"
