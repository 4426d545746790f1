"""The commit LSN covers a schema statement that has nothing to do."""

from contextlib import closing

import pytest

import pagestore.sqlite

EXPECTED_FAILURE = pytest.mark.xfail(raises=AssertionError, strict=True)
CREATE_TABLE = "CREATE TABLE IF NOT EXISTS notes(text)"


@pytest.mark.parametrize("prefix", ["", pytest.param("\ufeff", marks=EXPECTED_FAILURE)])
def test_the_commit_lsn_covers_the_creation_of_an_existing_table(name, prefix):
    with (
        closing(pagestore.sqlite.connect(name, isolation_level=None)) as first,
        closing(pagestore.sqlite.connect(name, isolation_level=None)) as second,
    ):
        first.execute(CREATE_TABLE)
        second.execute("SELECT * FROM notes").fetchall()
        second.execute(prefix + CREATE_TABLE)
        assert pagestore.sqlite.get_commit_lsn(second) == pagestore.sqlite.get_commit_lsn(first)
