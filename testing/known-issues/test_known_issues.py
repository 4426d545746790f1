"""Runs one scenario for each of the README's known issues that has no expected failure in another suite.

A scenario starts real processes, asserts the right behavior, and exits with 0 if it holds. With NO_FAULT=1 it omits its trigger.
Once a fix makes one pass, its test fails: replace it by a test of that fix, and remove the known issue.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
# Own network and process namespaces keep ports from colliding, and end every process with the scenario.
ISOLATION_COMMAND = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
TIMEOUT_S = 600
# A scenario may need a particular order of events, so the right behavior must hold in each of these runs.
RUN_COUNT = 3

# The pattern matches the last line that the scenario prints when it shows its issue.
FAILURE_PATTERNS = {
    "previous_server_passes_finalization": r"the 0\.1\.0 server acknowledged \d+ commits",
}


class KnownIssueError(Exception):
    """A scenario has failed in the known way."""


def test_every_scenario_has_a_pattern():
    assert {path.stem for path in DIRECTORY.glob("scenarios/*.py")} == set(FAILURE_PATTERNS)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a known issue")
@pytest.mark.parametrize("name", FAILURE_PATTERNS)
def test_scenario_shows_the_right_behavior(name, tmp_path):
    command = [*ISOLATION_COMMAND, sys.executable, DIRECTORY / "scenarios" / f"{name}.py"]
    environment = os.environ | {"PYTHONPATH": str(DIRECTORY / "support"), "TMPDIR": str(tmp_path)}
    other_failures = []
    for _ in range(RUN_COUNT):
        result = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=TIMEOUT_S)
        if result.returncode != 0:
            last_line = result.stdout.strip().rpartition("\n")[2]
            if re.search(FAILURE_PATTERNS[name], last_line):
                raise KnownIssueError(last_line)
            other_failures.append(result.stdout + result.stderr)
    assert not other_failures, "\n".join(other_failures)
