"""A cluster that is started by the installed `pagestore` command, outside the checkout."""

import json
import subprocess
import sysconfig
import time
import uuid
from contextlib import contextmanager
from pathlib import Path

import pytest

from pagestore import Client

# Only ends a test that would hang. No assertion depends on it.
HANG_TIMEOUT_S = 120


@pytest.fixture(scope="session")
def executable():
    return Path(sysconfig.get_path("scripts")) / "pagestore"


@contextmanager
def run_cluster(executable, directory):
    description_path = directory / "pagestore-data" / "cluster.json"
    command = [executable, "dev", "--servers=2", "--port=0"]
    with subprocess.Popen(command, cwd=directory) as process, pytest.MonkeyPatch.context() as patch:
        try:
            deadline = time.monotonic() + HANG_TIMEOUT_S
            while not description_path.exists():
                assert process.poll() is None
                assert time.monotonic() < deadline
                time.sleep(0.02)
            description = json.loads(description_path.read_text())
            patch.setenv("PAGESTORE_URL", description["controller_url"])
            patch.setenv("PAGESTORE_TOKEN", description["admin_token"])
            patch.delenv("PAGESTORE_CA_FILE", raising=False)
            yield description
        finally:
            process.terminate()


@pytest.fixture(scope="session", autouse=True)
def cluster(executable, tmp_path_factory):
    with run_cluster(executable, tmp_path_factory.mktemp("cluster")) as description:
        yield description


@pytest.fixture
def client():
    return Client()


@pytest.fixture
def name():
    return f"test-{uuid.uuid4()}"


@pytest.fixture
def database(client, name):
    return client.create_database(name, page_size=512, server="server-0")
