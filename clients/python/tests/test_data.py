"""Reads and commits."""

import multiprocessing
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

import pytest

from pagestore import Client, Database, Records, errors

INCREMENT = Records().add_integer(page=0, offset=0, value=1)


def read_counter(database, lsn=None):
    return int.from_bytes(database.read_page(0, lsn)[:8], "little")


def test_every_record_type_is_replayed(database):
    image = bytes(range(256)) * 2
    records = (
        Records()
        .replace_page(0, image)
        .write_bytes(1, 3, bytearray(b"abc"))
        .copy_bytes(1, source=3, destination=4, length=3)
        .add_integer(2, 8, -2)
    )
    assert len(records) == 4
    assert database.open_writer().commit(records, page_count=4, lsn=10) == 10
    assert database.read_pages([3, 2, 1, 0], 10) == [
        bytes(512),
        (bytes(8) + b"\xfe" + b"\xff" * 7).ljust(512, b"\0"),
        b"\0\0\0aabc".ljust(512, b"\0"),
        image,
    ]
    assert database.read_pages([], 10) == []
    with pytest.raises(errors.PageOutOfRangeError):
        database.read_page(0, 9)


def test_commit_larger_than_a_frame_is_atomic(database):
    pages = [page.to_bytes(4, "little") * 128 for page in range(20_000)]
    records = Records()
    for page, data in enumerate(pages):
        records.replace_page(page, data)
    assert database.open_writer().commit(records, page_count=len(pages)) == 1
    assert database.read_pages(range(len(pages))) == pages


def test_pipelined_commits_are_applied_once_across_a_move(client, database):
    with database.open_writer() as writer:
        for index in range(1000):
            writer.submit_commit(INCREMENT, page_count=1)
            if index == 500:
                assert read_counter(database, 400) == 400
                client.move_database(database, "server-1")
    assert writer.durable_lsn == writer.submitted_lsn == 1000
    assert [read_counter(database, lsn) for lsn in (1, 501, 1000)] == [1, 501, 1000]


def test_threads_share_a_writer_and_a_database(database):
    writer = database.open_writer()

    def commit_and_read(_):
        lsn = writer.commit(INCREMENT, page_count=1)
        assert read_counter(database, lsn) == lsn
        return lsn

    with ThreadPoolExecutor(8) as executor:
        assert sorted(executor.map(commit_and_read, range(200))) == list(range(1, 201))


def test_waiting_read_does_not_block_other_threads(database):
    writer = database.open_writer()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(read_counter, database, 20)
        for _ in range(20):
            lsn = writer.commit(INCREMENT, page_count=1)
            assert read_counter(database, lsn) == lsn
        assert future.result() == 20


def test_versions_and_changes(database):
    writer = database.open_writer()
    writer.commit(INCREMENT, page_count=1, lsn=5)
    writer.commit(Records().write_bytes(2, 0, b"x"), page_count=3, lsn=9)
    version = database.find_version(8)
    assert (version.lsn, version.page_count) == (5, 1)
    assert database.find_version(version.time) == version
    assert database.find_version(version.time - timedelta(microseconds=1)).lsn == 0
    changes = database.read_changes(5)
    assert (changes.lsn, changes.page_count) == (9, 3)
    assert changes.pages is None or 2 in changes.pages
    with pytest.raises(ValueError, match="no time zone"):
        database.find_version(datetime(2030, 1, 1))


def test_fenced_writer_reports_its_final_lsn(database):
    writer = database.open_writer()
    writer.commit(INCREMENT, page_count=1)
    assert database.open_writer().epoch == writer.epoch + 1
    with pytest.raises(errors.WriterFencedError) as caught, writer:
        writer.submit_commit(INCREMENT, page_count=1)
    assert (caught.value.final_lsn, caught.value.is_retryable) == (1, False)
    assert read_counter(database) == 1


def test_invalid_commit_is_not_queued(database):
    writer = database.open_writer()
    with pytest.raises(errors.InvalidArgumentError, match=r"records\[0\]: image data has 1 bytes"):
        writer.commit(Records().replace_page(0, b"x"), page_count=1)
    with pytest.raises(errors.InvalidArgumentError, match="above submitted_lsn 0"):
        writer.wait_until_durable(1)
    assert writer.commit(INCREMENT, page_count=1) == 1


def test_read_of_a_future_lsn_times_out(database):
    with pytest.raises(errors.LsnNotDurableError) as caught:
        database.read_page(0, 1, timeout_s=0)
    assert caught.value.is_retryable
    with pytest.raises(errors.InvalidArgumentError, match="timeout_s is -1"):
        database.read_page(0, 1, timeout_s=-1)


def test_signal_interrupts_a_read(database):
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)

    def read_with_alarm():
        signal.setitimer(signal.ITIMER_REAL, 0.05)
        database.read_page(0, 1, timeout_s=3600)

    with pytest.raises(KeyboardInterrupt):
        read_with_alarm()
    signal.signal(signal.SIGALRM, previous_handler)
    database.open_writer().commit(INCREMENT, page_count=1)
    assert read_counter(database, 1) == 1


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_child_needs_its_own_client(client, name):
    databases = [client.create_database(name)]
    databases[0].open_writer().commit(INCREMENT, page_count=1)
    assert read_counter(databases[0]) == 1

    def run_child():
        with pytest.raises(RuntimeError, match="after fork"):
            read_counter(databases.pop())
        Client().open_database(name).open_writer().commit(INCREMENT, page_count=1)

    child = multiprocessing.get_context("fork").Process(target=run_child)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert read_counter(databases[0]) == 2


def test_exit_waits_for_submitted_commits(database):
    program = f"""
from pagestore import Client, Records
writer = Client().open_database({database.name!r}).open_writer()
for _ in range(20_000):
    writer.submit_commit(Records().add_integer(0, 0, 1), page_count=1)
"""
    subprocess.run([sys.executable, "-c", program], check=True)
    assert database.get_status().durable_lsn == 20_000


def test_idle_writer_learns_of_its_fence(database):
    writer = database.open_writer()
    writer.check_epoch()
    assert not writer.wait_until_fenced(timeout_s=0)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(writer.wait_until_fenced)
        database.open_writer()
        assert future.result()
    assert writer.wait_until_fenced(timeout_s=0)
    with pytest.raises(errors.WriterFencedError):
        writer.check_epoch()


def test_conditional_open_fences_nobody_unless_its_condition_holds(database):
    former = database.open_writer(expected_epoch=0)
    current = database.open_writer(expected_epoch=former.epoch, expected_lsn=0)
    current.commit(INCREMENT, page_count=1)
    with pytest.raises(errors.WriterFencedError):
        database.open_writer(expected_epoch=former.epoch)
    with pytest.raises(errors.LsnConflictError):
        database.open_writer(expected_lsn=0)
    assert current.commit(INCREMENT, page_count=1) == 2


def test_new_token_resumes_a_writer_whose_token_expired(client, database):
    restricted_client = Client(token=client.issue_token(database, can_write=True))
    writer = restricted_client.open_database(database.name).open_writer()
    restricted_client.set_token(client.issue_token(database, can_write=True, ttl_s=1))
    # The connection to the next server presents the expired token.
    client.move_database(database, "server-1")
    time.sleep(1.5)
    with pytest.raises(errors.UnauthenticatedError):
        writer.commit(INCREMENT, page_count=1)
    restricted_client.set_token(client.issue_token(database, can_write=True))
    writer.wait_until_durable()
    assert read_counter(database, writer.commit(INCREMENT, page_count=1)) == 2


def test_discarded_pages_are_zeros_and_keep_their_past_versions(database):
    writer, records, image = database.open_writer(), Records(), b"x" * 512
    for page in range(5):
        records.replace_page(page, image)
    writer.commit(records, page_count=5)
    writer.commit(Records().discard_pages(1, 4).write_bytes(2, 0, b"new"), page_count=5)
    expected_pages = [image, bytes(512), b"new".ljust(512, b"\0"), bytes(512), image]
    assert database.read_pages(range(5)) == expected_pages
    assert database.read_pages(range(5), 1) == [image] * 5
    with pytest.raises(errors.InvalidArgumentError, match="end_page 1"):
        Records().discard_pages(2, 1)
    with pytest.raises(errors.TooLargeError):
        Records().discard_pages(0, 2**60)


def test_streamed_commit_starts_again_after_a_move(client, database):
    attempts = []

    def read_records():
        attempts.append(client.get_database(database.name).server)
        for page in range(4000):
            if page == 2000 and len(attempts) == 1:
                servers = [server.id for server in client.list_servers()]
                client.move_database(database.name, min(set(servers) - set(attempts)))
            yield Records().replace_page(page, page.to_bytes(4, "little") * 128)

    writer = database.open_writer()
    writer.submit_commit(INCREMENT, page_count=1)
    assert writer.commit_stream(read_records, page_count=4000) == 2
    assert len(set(attempts)) == 2
    assert writer.commit(INCREMENT, page_count=4000) == 3
    expected_pages = [page.to_bytes(4, "little") * 128 for page in range(4000)]
    assert database.read_pages(range(4000), 2) == expected_pages


def test_streamed_commit_is_not_stored_after_an_exception(database):
    def read_records():
        yield from [Records().replace_page(0, bytes(512))] * 3000
        raise KeyError("source")

    with pytest.raises(KeyError, match="source"):
        database.open_writer().commit_stream(read_records, page_count=1)
    assert database.open_writer().durable_lsn == 0


def test_failed_stream_is_not_reported_as_durable(database: Database) -> None:
    def read_records() -> list[Records]:
        raise KeyboardInterrupt

    with database.open_writer() as writer:
        with pytest.raises(KeyboardInterrupt):
            writer.commit_stream(read_records, page_count=1)
        with pytest.raises(errors.PagestoreError) as failure:
            writer.wait_until_durable()
        assert not failure.value.is_retryable


def test_slow_stream_sends_its_records_without_filling_a_batch(database: Database) -> None:
    def read_records() -> Iterator[Records]:
        database.open_writer()
        # Only the answer to a part can end the attempt. These records fill no batch.
        for _ in range(1000):
            time.sleep(0.1)
            yield INCREMENT
        pytest.fail("no part has been sent")

    with pytest.raises(errors.WriterFencedError):
        database.open_writer().commit_stream(read_records, page_count=1)


def test_open_database_stays_valid_after_a_rename(client: Client, database: Database) -> None:
    new_name = f"{database.name}-renamed"
    Client().rename_database(database.name, new_name)
    assert client.get_database(database).name == new_name
    client.delete_database(database)
