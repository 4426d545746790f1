"""The timeout of a writer's waits counts the time without an acknowledgement."""

import os
import time

import pytest

from pagestore import Client, Records, errors

TIMEOUT_S = 30
PAGE_SIZE = 65536


def create_records(page_count):
    records = Records()
    for page in range(page_count):
        records.replace_page(page, os.urandom(PAGE_SIZE))
    return records


def open_writer(client, name, max_ingest_bytes_per_s):
    database = client.create_database(name, page_size=PAGE_SIZE)
    database.update_limits(max_ingest_bytes_per_s=max_ingest_bytes_per_s)
    return Client(timeout_s=TIMEOUT_S).open_database(name).open_writer()


def test_a_block_waits_for_a_backlog_that_outlasts_the_timeout(client, name):
    commit_count, start_time = 10 * (TIMEOUT_S + 3), time.monotonic()
    with open_writer(client, name, 10 * PAGE_SIZE) as writer:
        for _ in range(commit_count):
            writer.submit_commit(create_records(1), page_count=1)
    assert writer.durable_lsn == commit_count
    assert time.monotonic() - start_time > TIMEOUT_S


def test_a_submission_times_out_without_an_acknowledgement_and_queues_nothing(client, name):
    writer, records, lsns = open_writer(client, name, 1), create_records(256), []
    # The default buffer takes 16 of these commits, and the server admits only the first.
    with pytest.raises(errors.ThrottledError):
        lsns.extend(writer.submit_commit(records, page_count=256) for _ in range(20))
    assert writer.submitted_lsn == len(lsns)
    client.delete_database(name)
    with pytest.raises(errors.PagestoreError):
        writer.wait_until_durable()
