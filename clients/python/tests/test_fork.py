"""A forked child, whose parent had threads that were waiting in the libraries."""

import multiprocessing
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import HANG_TIMEOUT_S

import pagestore._native
import pagestore.sqlite
from pagestore import Client, Records

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
THREAD_COUNT = 24


@pytest.mark.parametrize(
    "path",
    [pagestore._native.__file__, pagestore.sqlite.EXTENSION_PATH],
    ids=["module", "extension"],
)
def test_no_library_has_a_global_table_of_waiting_threads(path):
    # This is the mangled name of the table.
    has_table = b"parking_lot_core11parking_lot9HASHTABLE" in Path(path).read_bytes()
    assert not has_table


def run_in_threads(function):
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(lambda _: function(), range(20 * THREAD_COUNT)))


def assert_success_in_children(function):
    for _ in range(5):
        child = multiprocessing.get_context("fork").Process(target=function, daemon=True)
        child.start()
        child.join(HANG_TIMEOUT_S)
        assert child.exitcode == 0


def test_a_child_reads_on_many_threads_while_those_of_its_parent_wait(database):
    writer = database.open_writer()
    increment = Records().add_integer(0, 0, 1)
    lsn = writer.commit(increment, page_count=1)

    def read_pages():
        child_database = Client().open_database(database.name)
        run_in_threads(lambda: child_database.read_page(0, lsn=lsn))

    with ThreadPoolExecutor(8) as executor:
        for _ in range(8):
            executor.submit(database.read_changes, lsn, timeout_s=HANG_TIMEOUT_S)
        try:
            assert_success_in_children(read_pages)
        finally:
            writer.commit(increment, page_count=1)


DAEMON_PROGRAM = """
import os, socket, sys
from pagestore import Client

Client().list_databases()
if os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
os.closerange(3, 1024)
ends = [end for _ in range(int(sys.argv[1])) for end in socket.socketpair()]
for end in ends:
    end.send(b"message")
Client().list_databases()
assert all(end.recv(100, socket.MSG_DONTWAIT) == b"message" for end in ends)
os._exit(0)
"""


@pytest.mark.parametrize("socket_pair_count", ["0", "10"])
def test_a_child_that_has_closed_its_inherited_descriptors_creates_a_client(socket_pair_count):
    command = [sys.executable, "-c", DAEMON_PROGRAM, socket_pair_count]
    subprocess.run(command, check=True, timeout=HANG_TIMEOUT_S)


def test_no_release_build_has_the_global_signal_socket_of_tokio():
    """The extension under test has it, because Cargo adds the features of the Rust tests."""
    command = "cargo tree --locked --workspace --edges normal --invert tokio --depth 0 --format {f}"
    features = subprocess.check_output(command.split(), cwd=Path(__file__).parent, text=True)
    assert "net" in features
    assert "signal" not in features
