"""Installing cargo-nextest, running tests with it, and reading its results."""

import functools
import json
import re
import subprocess
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

import lanes
import weights
from binaries import Test, names_in
from jobs import CACHE, HERE, OUT, Failed, Job

VERSION = "0.9.148"
HOME = CACHE / f"nextest-{VERSION}"
PROGRAM = HOME / "bin/cargo-nextest"
RUN_ONE = HERE / "run-one"
WORKSPACE = OUT / "workspace.json"
FILTER_GROUP = 50


@dataclass(frozen=True)
class Result:
    test: Test
    passed: bool
    wall_s: float
    output: str
    ran_when_idle: bool = False

    @property
    def why_not_run(self) -> str | None:
        """What a test said that ended at once, since this user lacks a right that it needs."""
        said = re.search(r"^NOT RUN: (.+)$", self.output, re.MULTILINE)
        return said[1] if said and self.passed else None

    @property
    def cost(self) -> weights.Cost:
        times = re.search(r"processor seconds: (\S+) \+ (\S+)", self.output)
        cpu_s = sum(float(it.replace(",", ".")) for it in times.groups()) if times else 0
        # The time for which such a test waited for a core says nothing about the test.
        return weights.Cost(min(self.wall_s, cpu_s) if self.ran_when_idle else self.wall_s, cpu_s)


def install(job: Job) -> None:
    if not PROGRAM.exists():
        # It only starts processes, so it need not be optimized.
        options = ["--locked", "--debug", "--no-default-features", f"--root={HOME}"]
        env = {"CARGO_PROFILE_DEV_DEBUG": "0", "CARGO_INCREMENTAL": "0"}
        job.run("cargo", "install", f"cargo-nextest@{VERSION}", *options, env=env)


@functools.cache
def test_environment() -> dict[str, str]:
    """For `run-one` and the harness. Only root may make namespaces; others share the ports."""
    isolated = ["env", "SHARDWRIGHT_ISOLATE=1", str(RUN_ONE), "true"]
    may_isolate = subprocess.run(isolated, capture_output=True, check=False).returncode == 0
    return {"SHARDWRIGHT_WEIGHED": "1", "SHARDWRIGHT_ISOLATE": "1" if may_isolate else ""}


def list_binaries(job: Job, selection: Sequence[str]) -> Path:
    """Notes which binaries are built, so that running them will not wait for Cargo's lock."""
    path = job.log.with_suffix(".binaries.json")
    options = ["--locked", "--list-type=binaries-only", "--message-format=json"]
    job.run(PROGRAM, "nextest", "list", *options, *selection, stdout=path)
    return path


def list_tests(binaries: Path) -> set[Test]:
    built = json.loads(binaries.read_text())["rust-binaries"]
    return {Test(it, name) for it, about in built.items() for name in names_in(about["binary-path"])}


def run(
    job: Job,
    binaries: Path,
    tests: Collection[Test],
    servers: Mapping[Test, int],
    results: list[Result],
    env: Mapping[str, str] = {},
) -> None:
    """Runs `tests` on the job's cores, and adds to `results`. `servers` gives their sizes."""
    if not tests:
        return
    config, report = job.log.with_suffix(".toml"), job.log.with_suffix(".xml")
    config.write_text(profile(report, tests, servers, len(job.cores)))
    report.unlink(missing_ok=True)
    options = [
        f"--binaries-metadata={binaries}",
        f"--cargo-metadata={WORKSPACE}",
        f"--tool-config-file=suite:{config}",
        "--profile=weighed",
        "--retries=0",
    ]
    status = job.status(PROGRAM, "nextest", "run", *options, env={**test_environment(), **env})
    cases = ElementTree.parse(report).iter("testcase") if report.exists() else []
    ran = [result_of(case, job.when_idle) for case in cases]
    results.extend(ran)
    if status:
        raise Failed(f"nextest ended with status {status}")
    if missing := set(tests) - {result.test for result in ran}:
        raise Failed(f"these did not run: {', '.join(sorted(map(str, missing)))}")


def selecting(tests: Collection[Test]) -> str:
    """A filter. It is nested in groups, since nextest descends once for each operator in a row."""
    terms = sorted(test.filter() for test in tests)
    groups = (terms[at : at + FILTER_GROUP] for at in range(0, len(terms), FILTER_GROUP))
    return " | ".join(f"({' | '.join(group)})" for group in groups)


def profile(report: Path, tests: Collection[Test], servers: Mapping[Test, int], cores: int) -> str:
    lines = [
        "[profile.weighed]",
        f"default-filter = {json.dumps(selecting(tests))}",
        f"test-threads = {weights.SLOTS_PER_CORE * cores}",
        # A test without the harness is given a core.
        f"threads-required = {weights.SLOTS_PER_CORE}",
        f"junit = {{ path = {json.dumps(str(report))}, store-success-output = true }}",
    ]
    costs = weights.read_costs()
    for test in (test for test in tests if test in servers or test in costs):
        known = servers.get(test, weights.SLOTS_PER_CORE), costs.get(test)
        slots = weights.slots(*known, cores) if test in servers else weights.SLOTS_PER_CORE
        if test in servers and lanes.lane_of(test) == lanes.Lane.LAST:
            slots = weights.SLOTS_PER_CORE * cores
        lines += [
            "[[profile.weighed.overrides]]",
            f"filter = {json.dumps(test.filter())}",
            f"threads-required = {slots}",
            f"priority = {weights.priority(*known)}",
        ]
    return "\n".join(lines)


def result_of(case: ElementTree.Element, ran_when_idle: bool = False) -> Result:
    faults = [*case.iter("failure"), *case.iter("error")]
    parts = [case.findtext(stream, "") for stream in ["system-out", "system-err"]]
    output = "\n".join(parts + [fault.get("type", "") for fault in faults])
    test = Test(case.attrib["classname"], case.attrib["name"])
    return Result(test, not faults, float(case.attrib["time"]), output, ran_when_idle)
