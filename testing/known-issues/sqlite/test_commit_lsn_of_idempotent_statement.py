import shutil

import pytest
from harness import expect_failure

pytestmark = pytest.mark.skipif(not shutil.which("sqlite3"), reason="needs sqlite3")

MIGRATION = "CREATE TABLE IF NOT EXISTS note(value)"


@expect_failure("the commit LSN does not cover the table")
def test_the_commit_lsn_covers_a_table_that_create_if_not_exists_has_found(cluster):
    cluster.start_cluster()
    table_lsn = int(cluster.run_sqlite(MIGRATION, "PRAGMA pagestore_commit_lsn").stdout)
    commit_lsn = int(cluster.run_sqlite(MIGRATION, "PRAGMA pagestore_commit_lsn").stdout)
    assert commit_lsn >= table_lsn, "the commit LSN does not cover the table"
