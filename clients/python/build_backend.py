"""The PEP 517 backend: maturin, after adding the `pagestore` command and the SQLite extension.

Maturin builds one Cargo target for a wheel, so the other two enter through its data directory.
`--config-settings profile=dev` selects another Cargo profile than `release`. The setting
`cargo-args` replaces the selection of Cargo targets, and `maturin-args` adds arguments of maturin.
"""

import json
import shlex
import subprocess
from collections.abc import Mapping
from pathlib import Path

import maturin

DATA_DIRECTORY = Path("target/wheel-data")
DEFAULT_CARGO_ARGUMENTS = "--package=pagestore --package=pagestore-sqlite"
DESTINATIONS = {
    "pagestore": DATA_DIRECTORY / "scripts",
    "libpagestore_sqlite.so": DATA_DIRECTORY / "platlib" / "pagestore",
}


def build_wheel(
    wheel_directory: str,
    config_settings: Mapping[str, str] | None = None,
    metadata_directory: str | None = None,
) -> str:
    options = config_settings or {}
    profile = options.get("profile", "release")
    artifacts = build_artifacts(profile, options.get("cargo-args", DEFAULT_CARGO_ARGUMENTS))
    for name, directory in DESTINATIONS.items():
        directory.mkdir(parents=True, exist_ok=True)
        (directory / name).unlink(missing_ok=True)
        command = ["strip", "--strip-debug", "-o", str(directory / name), artifacts[name]]
        subprocess.run(command, check=True)
    maturin_arguments = f"--locked --profile {profile} {options.get('maturin-args', '')}"
    settings = {"maturin.build-args": maturin_arguments}
    return maturin.build_wheel(wheel_directory, settings, metadata_directory)


def build_sdist(sdist_directory: str, config_settings: Mapping[str, str] | None = None) -> str:
    DATA_DIRECTORY.mkdir(parents=True, exist_ok=True)
    return maturin.build_sdist(sdist_directory, config_settings)


def build_artifacts(profile: str, cargo_arguments: str) -> dict[str, str]:
    """Build the command and the extension, and return the path of each output by file name."""
    command = ["cargo", "build", "--locked", "--message-format=json-render-diagnostics"]
    command += [f"--profile={profile}", *shlex.split(cargo_arguments)]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    paths = (path for line in output.splitlines() for path in json.loads(line).get("filenames", []))
    return {Path(path).name: path for path in paths}
