"""The PEP 517 backend: maturin, after adding the `pagestore` command and the SQLite extension.

Maturin builds one Cargo target for a wheel, so the other two enter through its data directory.
`--config-settings profile=dev` selects another Cargo profile than `release`.
"""

import json
import subprocess
from collections.abc import Mapping
from pathlib import Path

import maturin

DATA_DIRECTORY = Path("target/wheel-data")
DESTINATIONS = {
    "pagestore": DATA_DIRECTORY / "scripts",
    "libpagestore_sqlite.so": DATA_DIRECTORY / "platlib" / "pagestore",
}


def build_wheel(
    wheel_directory: str,
    config_settings: Mapping[str, str] | None = None,
    metadata_directory: str | None = None,
) -> str:
    profile = (config_settings or {}).get("profile", "release")
    artifacts = build_artifacts(profile)
    for name, directory in DESTINATIONS.items():
        directory.mkdir(parents=True, exist_ok=True)
        (directory / name).unlink(missing_ok=True)
        command = ["strip", "--strip-debug", "-o", str(directory / name), artifacts[name]]
        subprocess.run(command, check=True)
    settings = {"maturin.build-args": f"--locked --profile {profile}"}
    return maturin.build_wheel(wheel_directory, settings, metadata_directory)


def build_sdist(sdist_directory: str, config_settings: Mapping[str, str] | None = None) -> str:
    DATA_DIRECTORY.mkdir(parents=True, exist_ok=True)
    return maturin.build_sdist(sdist_directory, config_settings)


def build_artifacts(profile: str) -> dict[str, str]:
    """Build the command and the extension, and return the path of each output by file name."""
    command = ["cargo", "build", "--locked", "--message-format=json-render-diagnostics"]
    command += [f"--profile={profile}", "--package=pagestore", "--package=pagestore-sqlite"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    paths = (path for line in output.splitlines() for path in json.loads(line).get("filenames", []))
    return {Path(path).name: path for path in paths}
