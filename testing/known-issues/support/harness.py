"""The HTTP client and the entry point of the scenarios."""

import http.client
import json
import os
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urljoin, urlsplit

BINARY = Path(os.environ.get("PAGESTORE", "target/release/pagestore")).resolve()


class ApiError(Exception):
    def __init__(self, status: int, body: bytes) -> None:
        super().__init__(f"HTTP {status}: {body[:160]!r}")
        self.status = status
        try:
            error = json.loads(body)["error"]
        except (ValueError, KeyError, TypeError):
            error = {}
        self.code = error.get("code")
        self.retryable = bool(error.get("retryable"))


def wait_until(condition: Callable[[], Any], timeout_s: float, description: str) -> float:
    start = time.monotonic()
    while not condition():
        assert time.monotonic() - start < timeout_s, f"timeout after {timeout_s} s: {description}"
        time.sleep(0.02)
    return time.monotonic() - start


class Cluster:
    """The HTTP API of a cluster. A subclass sets `url` and `token`."""

    def send_request(self, method: str, path: str, body: Any = None, token: str | None = None) -> Any:
        """One attempt, following redirects. An empty `token` sends no Authorization header."""
        url = self.url + path
        token = self.token if token is None else token
        headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        for _ in range(4):
            parts = urlsplit(url)
            assert parts.hostname in ("127.0.0.1", "localhost"), f"redirect away from loopback: {url}"
            connection = http.client.HTTPConnection(parts.netloc, timeout=8)
            try:
                connection.request(method, parts.path + ("?" + parts.query if parts.query else ""), payload, headers)
                response = connection.getresponse()
                content = response.read()
            finally:
                connection.close()
            if response.status == 307:
                url = urljoin(url, response.headers["Location"])
            elif response.status >= 400:
                raise ApiError(response.status, content)
            else:
                return json.loads(content) if content and "json" in response.headers.get("Content-Type", "") else content
        raise ConnectionError("redirect loop")

    def call(self, method: str, path: str, body: Any = None, timeout_s: float = 35) -> Any:
        """Retries connection errors and retryable refusals."""
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                return self.send_request(method, path, body)
            except (OSError, http.client.HTTPException, ApiError) as error:
                if (isinstance(error, ApiError) and not error.retryable) or time.monotonic() > deadline:
                    raise
                time.sleep(0.02)

    def expect_error(self, codes: tuple[str, ...], method: str, path: str, body: Any = None) -> None:
        try:
            self.call(method, path, body, timeout_s=2)
        except ApiError as error:
            assert error.code in codes, f"{method} {path}: expected {codes}, got {error}"
        else:
            raise AssertionError(f"{method} {path}: expected {codes}, got success")


def run_bar(check: Callable[[], str]) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        print(check())
    except Exception as error:
        print(f"{type(error).__name__}: {error}")
        sys.exit(1)
