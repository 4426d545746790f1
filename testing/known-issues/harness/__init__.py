import re
import time

import pytest

# Only a hang reaches this timeout, also on a saturated host.
SETUP_TIMEOUT_S = 180


def expect_failure(message):
    """The test must fail an assertion whose message starts with `message`, and in no other way."""
    error = pytest.RaisesExc(AssertionError, match="^" + re.escape(message))
    return pytest.mark.xfail(reason=message, raises=error, strict=True)


def poll_condition(condition, timeout_s, interval_s=0.1):
    """Returns the first true result of `condition`, or its false result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def wait_until(condition, description):
    if not (result := poll_condition(condition, SETUP_TIMEOUT_S)):
        raise TimeoutError(f"timeout after {SETUP_TIMEOUT_S} s: {description}")
    return result
