"""Runs the scenarios of current and former known issues that need real processes.

A scenario asserts the right behavior, and exits with 0 if it holds. With NO_FAULT=1 it omits its trigger.
"""

import os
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
# The output by which the scenario of each open issue fails.
KNOWN_FAILURES: dict[str, str] = {}


class KnownIssueError(Exception):
    """A scenario has failed with its text in KNOWN_FAILURES."""


def list_scenarios():
    expected_failure = pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a known issue")
    names = sorted(path.stem for path in DIRECTORY.glob("scenarios/*.py"))
    return [pytest.param(name, marks=[expected_failure] if name in KNOWN_FAILURES else []) for name in names]


@pytest.mark.parametrize("name", list_scenarios())
def test_scenario_shows_the_right_behavior(name, tmp_path):
    command = [*ISOLATION_COMMAND, sys.executable, DIRECTORY / "scenarios" / f"{name}.py"]
    environment = os.environ | {"PYTHONPATH": str(DIRECTORY / "support"), "TMPDIR": str(tmp_path)}
    for _ in range(RUN_COUNT):
        result = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=TIMEOUT_S)
        if result.returncode != 0 and name in KNOWN_FAILURES and KNOWN_FAILURES[name] in result.stdout + result.stderr:
            raise KnownIssueError(result.stdout + result.stderr)
        assert result.returncode == 0, result.stdout + result.stderr
