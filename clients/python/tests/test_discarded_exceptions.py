"""Failed commits of a plain `sqlite3` connection, where Python cannot raise as usual."""

import os
import subprocess
import sys

import pytest
from conftest import HANG_TIMEOUT_S

# It leaves an unfinished statement, whose commit will fail unless the second argument is empty.
PRELUDE = """
import os, sqlite3, sys, pagestore, pagestore.sqlite
pagestore.sqlite.load_extension()
connection = sqlite3.connect(f"file:{sys.argv[1]}?vfs=pagestore", uri=True, isolation_level=None)
connection.execute("CREATE TABLE items(value)")
cursor = connection.execute("INSERT INTO items VALUES (1), (2), (3) RETURNING value")
if sys.argv[2]:
    pagestore.Client().open_database(sys.argv[1]).open_writer()
"""
FINALIZER = """
class Result:
    def __del__(self):
        cursor.close()
Result()
connection.close()
"""
CALLBACK = """
connection.set_trace_callback(lambda sql: None)
cursor.execute("SELECT 1")
connection.close()
"""
EXIT_HANDLER = """
import atexit
atexit.register(lambda: cursor.close())
"""
DISCARDING_PROGRAMS = {
    "finalizer": FINALIZER,
    "callback": CALLBACK,
    "exit_handler": EXIT_HANDLER,
    "finalizer_with_another_except": """
class Result:
    def __del__(self):
        try:
            cursor.close()
        except sqlite3.ProgrammingError:
            pass
Result()
""",
    "exit_handler_with_finally": """
import atexit
@atexit.register
def close_all():
    try:
        cursor.close()
    finally:
        connection.close()
""",
    "dropped_generator": """
def list_rows():
    try:
        yield cursor.fetchone()
    finally:
        cursor.close()
next(list_rows())
""",
}
HANDLING_PROGRAMS = {
    "collected_in_the_next_iteration": """
import gc
def run_job(job):
    try:
        job()
    except Exception as error:
        kept_error = error
        raise
for job in cursor.close, gc.collect:
    try:
        run_job(job)
    except sqlite3.OperationalError:
        print("caught")
""",
    "collected_by_the_calling_c_code": """
import gc, operator
def close_cursor():
    try:
        cursor.close()
    except sqlite3.OperationalError as error:
        kept_error = error
        print("caught")
list(map(operator.methodcaller("__call__"), [close_cursor, gc.collect]))
""",
    "task": """
import asyncio
async def close_cursor():
    cursor.close()
async def main():
    task = asyncio.create_task(close_cursor())
    await asyncio.wait([task])
    if task.exception():
        print("caught")
asyncio.run(main())
""",
    "exit_in_except": """
try:
    cursor.close()
except sqlite3.OperationalError:
    print("caught")
    sys.exit(0)
""",
    "except": """
try:
    cursor.close()
except sqlite3.OperationalError as error:
    print("caught")
""",
    "kept_until_exit": """
def close_cursor():
    cursor.close()
try:
    close_cursor()
except sqlite3.OperationalError as error:
    kept_error = error
    print("caught")
""",
    "except_in_finalizer": """
class Result:
    def __del__(self):
        try:
            cursor.close()
        except sqlite3.OperationalError:
            print("caught")
Result()
""",
    "assert_raises": """
import unittest
with unittest.TestCase().assertRaises(sqlite3.OperationalError):
    cursor.close()
print("caught")
""",
    "gather": """
import asyncio
async def close_cursor():
    cursor.close()
async def main():
    if (await asyncio.gather(close_cursor(), return_exceptions=True))[0]:
        print("caught")
asyncio.run(main())
""",
    "next_transaction": FINALIZER.replace("connection.close()", "")
    + """
try:
    connection.execute("SELECT * FROM items")
except sqlite3.OperationalError:
    print("caught")
""",
}


def run_program(name, program, *, is_fenced=True):
    command = [sys.executable, "-c", PRELUDE + program, name, "fence" * is_fenced]
    environment = {key: value for key, value in os.environ.items() if "QUIET" not in key}
    return subprocess.run(
        command, env=environment, capture_output=True, text=True, timeout=HANG_TIMEOUT_S
    )


def test_a_failed_commit_is_raised_without_the_constants_of_python_3_11(name):
    program = """
for constant in [it for it in vars(sqlite3) if it.startswith(("SQLITE_IOERR", "SQLITE_BUSY"))]:
    delattr(sqlite3, constant)
try:
    cursor.close()
    connection.close()
except sqlite3.OperationalError as error:
    print(error)
"""
    result = run_program(name, program)
    assert (result.returncode, "another writer has taken over" in result.stdout) == (0, True)


@pytest.mark.parametrize(
    ("program", "is_fenced", "expected_code"),
    [("", True, 1), ("", False, 0), ("sys.exit(7)", True, 7)],
)
def test_a_commit_that_fails_at_the_exit_sets_the_exit_code(
    name, program, is_fenced, expected_code
):
    result = run_program(name, program, is_fenced=is_fenced)
    assert result.returncode == expected_code
    assert ("the transaction is not stored" in result.stderr) == is_fenced


def test_the_statement_of_a_parent_does_not_set_the_exit_code_of_a_forked_process(name):
    program = "if os.fork(): print(os.wait()[1])"
    result = run_program(name, program, is_fenced=False)
    assert (result.returncode, result.stdout) == (0, "0\n")


@pytest.mark.parametrize("kind", DISCARDING_PROGRAMS)
def test_a_failed_commit_whose_exception_is_discarded_fails_the_program(name, kind):
    result = run_program(name, DISCARDING_PROGRAMS[kind])
    assert "pagestore: the transaction is not stored" in result.stderr
    assert result.returncode == 1


@pytest.mark.parametrize("kind", HANDLING_PROGRAMS)
def test_a_failed_commit_that_the_program_has_caught_keeps_the_exit_code(name, kind):
    result = run_program(name, HANDLING_PROGRAMS[kind])
    assert (result.returncode, result.stdout) == (0, "caught\n"), result.stderr
