"""The jobs of a run, and what each needs.

The longest path is to build the servers and their tests, and then to run those, which mostly wait.
So all that is indifferent to time runs meanwhile, but only on cores that would otherwise be idle:
lint, the simulator, the model checker and the build with flaws.
"""

import json
import os
import shutil
import sys
from collections.abc import Sequence
from pathlib import Path

import binaries
import lint
import nextest
import weights
from binaries import Test
from changes import changed_tests
from jobs import HERE, OUT, TARGET, Failed, Job

STEPS = ["install", "lint", "blackbox", "workspace", "flaws", "interop", "promises"]

# The tests of these crates only compute. All others are taken to run in real time.
TIMELESS = " | ".join(f"package(=shardwright-{name})" for name in ["core", "erasure", "sim"])
INTEROP = "binary_id(=shardwright::interop)"
# Nothing of the root package is built. It is named so that the dependencies keep their features.
FLAWS_BUILD = [
    *["--package=shardwright", "--package=shardwright-core", "--package=shardwright-sim"],
    *["--features=flaws", "--lib", "--test=model", "--test=flaws"],
]
PREVIOUS_RELEASE = TARGET / "earlier/shardwright-6bfd556f"


def installing(part: str, needs: Sequence[Job] = ()) -> Job:
    return Job(f"install-{part}", lambda job: job.run(HERE / "install", part), needs)


def unit_tests(directory: str) -> Job:
    command = [sys.executable, "-m", "unittest", "discover", directory]
    return Job(f"test-{Path(directory).name}", lambda job: job.run(*command))


class Plan:
    def __init__(self, steps: Sequence[str], is_quick: bool = False) -> None:
        self.results: list[nextest.Result] = []
        self._steps, self._is_quick = steps, is_quick
        self._selection: list[str] = []
        self._tests: dict[Test, Path] = {}
        self._binaries = Path()
        self._packages = [installing("packages")] if "install" in steps else []
        self._nextest = Job("install-nextest", nextest.install, self._packages)
        build = Job("build-tests", self._build, self._packages)
        self._listed = Job("list-tests", self._list, [build, self._nextest])

    def jobs(self) -> list[Job]:
        packages, listed = self._packages, [self._listed]
        programs = [installing(part, packages) for part in ["programs", "earlier"] if packages]
        linters = installing("linters", packages)
        release = Job("build-release", self._build_release, packages)
        real_time = Job("test-real-time", self._test_real_time, [*listed, release, *programs])
        # The checker judges how soon servers answer, so it waits until they have the machine.
        busy = [real_time] if {"workspace", "interop"} & set(self._steps) else []
        promises = Job("test-promises", self._check_promises, [release], after=busy)
        by_step = {
            "install": [*programs, linters, self._nextest],
            "lint": [
                Job("lint-rust", lint.rust, [linters], when_idle=True),
                Job("lint-flaws", lint.server_refuses_flaws, packages, when_idle=True),
                Job("lint-python", lint.python, [linters], when_idle=True),
            ],
            "blackbox": [unit_tests("tests/blackbox"), unit_tests("scripts/suite")],
            "workspace": [
                real_time,
                Job("test-timeless", self._test_timeless, listed, when_idle=True),
                Job("test-docs", self._test_docs, listed, when_idle=True),
            ],
            "flaws": [Job("test-flaws", self._test_flaws, listed, when_idle=True)],
            "interop": [real_time],
            "promises": [promises],
        }
        return [job for step in self._steps for job in by_step[step]]

    def quick_jobs(self, base: str) -> list[Job]:
        return [
            Job("format", lambda job: job.run("cargo", "fmt", "--all", "--check")),
            Job("test-quick", lambda job: self._test_quickly(job, base), [self._listed]),
        ]

    def _build(self, job: Job) -> None:
        job.run("cargo", "metadata", "--format-version=1", "--no-deps", stdout=nextest.WORKSPACE)
        packages = json.loads(nextest.WORKSPACE.read_text())["packages"]
        # They are named, since `--tests` leaves out `interop`.
        names = [
            target["name"]
            for package in packages
            for target in package["targets"]
            if target["kind"] == ["test"] and not target.get("required-features")
        ]
        self._selection = [*binaries.selecting(names), "--lib", "--bins"]
        if self._is_quick:
            self._selection += binaries.hurrying(package["name"] for package in packages)
        self._tests = binaries.build(job, self._selection)

    def _list(self, job: Job) -> None:
        self._binaries = nextest.list_binaries(job, self._selection)

    def _build_release(self, job: Job) -> None:
        """Has the tests run the binary that ships, unless the caller has named another."""
        if not os.environ.get("SHARDWRIGHT_BINARY"):
            job.run("cargo", "build", "--locked", "--release")
            os.environ["SHARDWRIGHT_BINARY"] = str(TARGET / "release/shardwright")

    def _test_real_time(self, job: Job) -> None:
        previous = os.environ.setdefault("SHARDWRIGHT_PREVIOUS", str(PREVIOUS_RELEASE))
        if not Path(previous).exists():
            raise Failed(f"{previous} is missing: run `scripts/test install`")
        filters = {"workspace": f"not ({TIMELESS} | {INTEROP})", "interop": INTEROP}
        which = " | ".join(filters[step] for step in self._steps if step in filters)
        nextest.run(job, self._binaries, which, binaries.count_servers(self._tests), self.results)

    def _test_timeless(self, job: Job) -> None:
        nextest.run(job, self._binaries, TIMELESS, {}, self.results)

    def _test_docs(self, job: Job) -> None:
        job.run("cargo", "test", "--locked", "--workspace", "--doc", "--no-fail-fast")

    def _test_flaws(self, job: Job) -> None:
        """Runs every test that exists only with that feature."""
        flawed = nextest.list_binaries(job, FLAWS_BUILD)
        tests = nextest.list_tests(flawed) - nextest.list_tests(self._binaries)
        which = " | ".join(sorted(test.filter() for test in tests))
        nextest.run(job, flawed, which, {}, self.results)

    def _check_promises(self, job: Job) -> None:
        place = OUT / "promises"
        shutil.rmtree(place, ignore_errors=True)
        place.mkdir()
        options = [f"--binary={os.environ['SHARDWRIGHT_BINARY']}", f"--data={place}"]
        checker = [sys.executable, "tests/blackbox", "quick", str(place / "record"), *options]
        job.run(nextest.RUN_ONE, *checker, env=nextest.test_environment())

    def _test_quickly(self, job: Job, base: str) -> None:
        costly = [f"test(={test.name})" for test in weights.read_costs()]
        cheap = f"not ({' | '.join([INTEROP, *costly])})"
        which = " | ".join([cheap, *(test.filter() for test in changed_tests(self._tests, base))])
        nextest.run(job, self._binaries, which, binaries.count_servers(self._tests), self.results)
