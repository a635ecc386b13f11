"""Building the tests, and asking those with real servers how many they want."""

import json
import os
import re
import subprocess
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from jobs import CORES, ROOT, Job

WEIGHING_LIMIT_S = 600
QUICK_PROFILE = {"opt-level": 1, "debug": 0, "incremental": True}
QUICK_EXCEPTIONS: dict[str, dict[str, int]] = {
    "shardwright": {"opt-level": 0},
    # Rust 1.95 has crashed on an incremental build of it.
    "shardwright-cli": {"incremental": False},
    "shardwright-erasure": {"opt-level": 3},
}
# The whole suite's servers are the release's, so it builds these only for their own unit tests.
SUITE_OPT_LEVELS = {"backup": 0, "bench": 1, "cli": 0, "front": 1, "mirror": 0, "s3": 1}


@dataclass(frozen=True)
class Test:
    binary_id: str
    name: str

    def filter(self) -> str:
        return f"(binary_id(={self.binary_id}) & test(={self.name}))"

    def __str__(self) -> str:
        return f"{self.binary_id} {self.name}"


@dataclass(frozen=True)
class Suite:
    """A test binary that uses the harness. `source` is its main file."""

    name: str
    source: Path

    @property
    def binary_id(self) -> str:
        return f"shardwright::{self.name}"


def suites() -> list[Suite]:
    tests = ROOT / "tests"
    found = [Suite(path.stem, path) for path in tests.glob("*.rs")]
    found += [Suite(path.parent.name, path) for path in tests.glob("*/main.rs")]
    return [suite for suite in found if "mod harness;" in suite.source.read_text()]


def selecting(names: Iterable[str]) -> list[str]:
    # Without `--workspace`, dependencies would get other features, and be built again.
    return ["--workspace", *(f"--test={name}" for name in sorted(set(names)))]


def hurrying(packages: Iterable[str]) -> list[str]:
    """Cargo's options for building these soon after a small change. Dependencies stay as they are."""
    return [
        f"--config=profile.test.package.{package}.{key}={json.dumps(value)}"
        for package in packages
        for key, value in (QUICK_PROFILE | QUICK_EXCEPTIONS.get(package, {})).items()
    ]


def without_server() -> list[str]:
    """Cargo's options for building all tests once: with the planted flaws, and so with no server."""
    return [
        "--no-default-features",
        "--features=shardwright-sim/flaws",
        "--config=profile.test.debug=0",
        *(
            f"--config=profile.test.package.shardwright-{name}.opt-level={level}"
            for name, level in SUITE_OPT_LEVELS.items()
        ),
    ]


def names_in(binary: str) -> list[str]:
    listing = subprocess.check_output([binary, "--list", "--format=terse"], text=True)
    return re.findall(r"^(.+): test$", listing, re.MULTILINE)


def build(job: Job, selection: Sequence[str]) -> dict[Test, Path]:
    """Builds test binaries. Returns the tests that use the harness, each with its binary."""
    messages = job.log.with_suffix(".json")
    options = ["--locked", "--no-run", "--message-format=json-render-diagnostics"]
    job.run("cargo", "test", *options, *selection, stdout=messages)
    by_source = {suite.source: suite for suite in suites()}
    tests = {}
    for message in map(json.loads, messages.read_text().splitlines()):
        binary = message.get("executable")
        if binary and (suite := by_source.get(Path(message["target"]["src_path"]).resolve())):
            for name in names_in(binary):
                tests[Test(suite.binary_id, name)] = Path(binary)
    return tests


def count_servers(tests: dict[Test, Path]) -> dict[Test, int]:
    """Starts each test so that it only says how many it wants: see tests/harness/weight.rs."""

    def count(test: Test) -> int:
        said = subprocess.run(
            [tests[test], "--exact", test.name, "--nocapture"],
            env={**os.environ, "SHARDWRIGHT_WEIGH": "1"},
            capture_output=True,
            timeout=WEIGHING_LIMIT_S,
            check=False,
        )
        servers = re.search(rb"^servers: (\d+)$", said.stdout, re.MULTILINE)
        return int(servers[1]) if servers else 0

    with ThreadPoolExecutor(CORES) as pool:
        return dict(zip(tests, pool.map(count, tests), strict=True))
