"""A process does not exit silently while commits that it has submitted are not durable."""

import subprocess
import sys
import textwrap

import pytest

from pagestore import Database

COMMIT_COUNT = 5000
# Only ends a test that would hang.
HANG_TIMEOUT_S = 600
PRELUDE = """
import atexit, multiprocessing, os, sys

def open_writer():
    global writer
    import pagestore
    writer = pagestore.Client().open_database(sys.argv[1]).open_writer()
    return writer

def submit_commits(commit_count=int(sys.argv[2])):
    from pagestore import Records
    for _ in range(commit_count):
        writer.submit_commit(Records().add_integer(0, 0, 1), page_count=1)
"""
PROGRAMS = {
    "exit_in_block": """
        with open_writer():
            submit_commits()
            sys.exit(0)
    """,
    "caught_exception_in_block": """
        try:
            with open_writer():
                submit_commits()
                raise KeyError
        except KeyError:
            pass
    """,
    "exit_handler": """
        import pagestore
        atexit.register(submit_commits)
        open_writer()
    """,
    "exit_handler_before_import": """
        atexit.register(lambda: os._exit(writer.durable_lsn < writer.submitted_lsn))
        atexit.register(submit_commits, 3)
        open_writer()
        submit_commits(int(sys.argv[2]) - 3)
    """,
    "multiprocessing_worker": """
        pool = multiprocessing.get_context("fork").Pool(1, open_writer)
        pool.apply(submit_commits)
        pool.close()
        pool.join()
    """,
    "thread_of_multiprocessing_worker": """
        import threading

        def submit_after_worker_hooks():
            threading.main_thread().join()
            submit_commits()

        def run_worker():
            open_writer()
            threading.Thread(target=submit_after_worker_hooks).start()

        worker = multiprocessing.get_context("fork").Process(target=run_worker)
        worker.start()
        worker.join()
    """,
    "import_in_exit_handler": """
        atexit.register(submit_commits)
        atexit.register(open_writer)
    """,
}


def run_program(database: Database, program: str) -> "subprocess.CompletedProcess[str]":
    source = PRELUDE + textwrap.dedent(program)
    command = [sys.executable, "-W", "ignore", "-c", source, database.name, str(COMMIT_COUNT)]
    return subprocess.run(
        command, capture_output=True, text=True, check=False, timeout=HANG_TIMEOUT_S
    )


@pytest.mark.parametrize("program_name", PROGRAMS)
def test_submitted_commits_are_durable_at_exit(database: Database, program_name: str) -> None:
    result = run_program(database, PROGRAMS[program_name])
    assert (result.returncode, result.stderr) == (0, "")
    assert database.open_writer().durable_lsn == COMMIT_COUNT


def test_failure_at_exit_is_printed(database: Database) -> None:
    program = """
        former_writer = open_writer()
        open_writer()
        writer = former_writer
        submit_commits(1)
    """
    message = "after LSN 0 through LSN 1 may not be stored: pagestore.errors.WriterFencedError"
    assert message in run_program(database, program).stderr


def test_exit_does_not_abort_while_a_daemon_thread_streams(database: Database) -> None:
    program = """
        import threading, time
        from pagestore import Records
        has_started = threading.Event()

        def read_records():
            has_started.set()
            while True:
                time.sleep(0.0001)
                yield Records()

        class SlowFinalizer:
            def __del__(self, sleep=time.sleep):
                sleep(0.1)

        sys.finalizer = SlowFinalizer()
        commit = open_writer().commit_stream
        options = {"read_records": read_records, "page_count": 1}
        threading.Thread(target=commit, kwargs=options, daemon=True).start()
        has_started.wait()
    """
    result = run_program(database, program)
    assert (result.returncode, result.stderr) == (0, "")


def test_forked_child_takes_no_lock_of_an_inherited_writer(database: Database) -> None:
    program = """
        with open_writer():
            for _ in range(20):
                submit_commits()
                if os.fork() == 0:
                    try:
                        writer.durable_lsn
                    except RuntimeError:
                        sys.exit(0)
                    os._exit(1)
                assert os.wait()[1] == 0
    """
    result = run_program(database, program)
    assert (result.returncode, result.stderr) == (0, "")
