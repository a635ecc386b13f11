"""The jobs of a run, and what each needs.

The longest path is to build the release, and then to run the tests with real servers, which mostly
wait. So all that is indifferent to time runs meanwhile, but only on cores that would otherwise be
idle: lint, the build of the other tests and of the earlier releases, the simulator and the model checker.
"""

import json
import os
import shutil
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import binaries
import lanes
import lint
import nextest
import weights
from binaries import Test
from changes import changed_tests
from jobs import ALL_CORES, HERE, OUT, TARGET, Job
from lanes import Lane

STEPS = ["install", "lint", "blackbox", "workspace", "interop", "promises"]

# The tests of these crates only compute. All others are taken to run in real time.
TIMELESS = {"shardwright-core", "shardwright-erasure", "shardwright-sim"}
INTEROP = "shardwright::interop"
PROGRAMS = ["python", "javascript", "go", "stores"]
EARLIER_RELEASES = TARGET / "earlier"
# A test that is in the wrong lane fails each time, and not only when the build is late.
NO_PREVIOUS = {"SHARDWRIGHT_EARLIER": f"/{lanes.NEEDS_PREVIOUS}/in/its/name"}


def installing(part: str, needs: Sequence[Job] = (), when_idle: bool = False) -> Job:
    return Job(f"install-{part}", lambda job: job.run(HERE / "install", part), needs, when_idle)


def unit_tests(directory: str) -> Job:
    command = [sys.executable, "-m", "unittest", "discover", directory]
    return Job(f"test-{Path(directory).name}", lambda job: job.run(*command))


def is_timeless(test: Test) -> bool:
    return test.binary_id.partition("::")[0] in TIMELESS


def read_packages() -> list[dict[str, Any]]:
    return list(json.loads(nextest.WORKSPACE.read_text())["packages"])


def integration_tests(is_wanted: Callable[[str], bool]) -> list[str]:
    """Selects those of the wanted packages. They are named, since `--tests` leaves out `interop`."""
    packages = (it for it in read_packages() if is_wanted(it["name"]))
    targets = (target for package in packages for target in package["targets"])
    return binaries.selecting(it["name"] for it in targets if it["kind"] == ["test"])


def root_tests() -> list[str]:
    return [*integration_tests(lambda name: name == "shardwright"), *binaries.without_server()]


def crates_tests() -> list[str]:
    tests = integration_tests(lambda name: name != "shardwright")
    return [*tests, "--lib", "--bins", *binaries.without_server()]


def quick_tests() -> list[str]:
    tests = [it for it in integration_tests(lambda _: True) if it != "--test=flaws"]
    return [*tests, "--lib", "--bins", *binaries.hurrying(it["name"] for it in read_packages())]


class Build:
    """Test binaries that are built together, and the tests in them."""

    def __init__(
        self,
        name: str,
        selection: Callable[[], list[str]],
        tool: Job,
        needs: Sequence[Job],
        when_idle: bool = False,
    ) -> None:
        self.with_harness: dict[Test, Path] = {}
        self.servers: dict[Test, int] = {}
        self.tests: set[Test] = set()
        self.binaries = Path()
        self._selection = selection
        built = Job(f"build-{name}", self._build, needs, when_idle)
        self.listed = Job(f"list-{name}", self._list, [built, tool])

    def _build(self, job: Job) -> None:
        self.with_harness = binaries.build(job, self._selection())

    def _list(self, job: Job) -> None:
        self.binaries = nextest.list_binaries(job, self._selection())
        self.tests = nextest.list_tests(self.binaries)
        self.servers = binaries.count_servers(self.with_harness)


class Plan:
    def __init__(self, steps: Sequence[str]) -> None:
        self.results: list[nextest.Result] = []
        self._steps = steps
        self._packages = [installing("packages")] if "install" in steps else []
        self._nextest = Job("install-nextest", nextest.install, self._packages)
        self._metadata = Job("read-packages", self._read_packages, self._packages)

    def jobs(self) -> list[Job]:
        packages = self._packages
        programs = [installing(part, packages) for part in PROGRAMS if packages]
        earlier = [installing("earlier", packages, when_idle=True)] if packages else []
        linters = installing("linters", packages)
        release = Job("build-release", self._build_release, packages)
        root = Build("root-tests", root_tests, self._nextest, [self._metadata])
        # The two builds share a directory, and the queue waits only for the first.
        crates = Build("crates-tests", crates_tests, self._nextest, [root.listed], when_idle=True)
        real_time = self._real_time_jobs(root, crates, release, programs, earlier)
        by_step = {
            "install": [*programs, *earlier, linters, self._nextest],
            "lint": [
                Job("lint-rust", lint.rust, [linters], when_idle=True),
                Job("lint-flaws", lint.server_refuses_flaws, packages, when_idle=True),
                Job("lint-python", lint.python, [linters], when_idle=True),
            ],
            "blackbox": [unit_tests("tests/blackbox"), unit_tests("scripts/suite")],
            "workspace": [
                Job("test-timeless", self._testing(crates, is_timeless), [crates.listed], True),
                Job("test-docs", self._test_docs, [crates.listed], when_idle=True),
            ],
        }
        return [*(job for step in self._steps for job in by_step.get(step, [])), *real_time]

    def _real_time_jobs(
        self, root: Build, crates: Build, release: Job, programs: list[Job], earlier: list[Job]
    ) -> list[Job]:
        """The queue, and beside it the jobs of the quiet cores, in turn."""
        busy_cores, quiet_cores = lanes.divide(ALL_CORES)
        steps, ready = set(self._steps), [root.listed, release, *programs]
        has_servers = bool(steps & {"workspace", "interop"})

        def in_lane(lane: Lane) -> Callable[[Job], None]:
            def is_wanted(test: Test) -> bool:
                step = "interop" if test.binary_id == INTEROP else "workspace"
                return step in steps and lanes.lane_of(test) == lane

            env = {"SHARDWRIGHT_EARLIER": str(EARLIER_RELEASES)}
            return self._testing(root, is_wanted, env if lane == Lane.PREVIOUS else NO_PREVIOUS)

        queue = Job("test-queue", in_lane(Lane.QUEUE), ready, cores=busy_cores)
        crates_in_real_time = self._testing(crates, lambda test: not is_timeless(test))
        quiet = [
            ("promises" in steps, "test-promises", self._check_promises, [release]),
            (has_servers, "test-prompt", in_lane(Lane.PROMPT), ready),
            (has_servers, "test-upgrades", in_lane(Lane.PREVIOUS), [*ready, *earlier]),
            ("workspace" in steps, "test-crates", crates_in_real_time, [crates.listed]),
        ]
        jobs = [queue] if has_servers else []
        before = [job for job in jobs if job.cores == quiet_cores]
        for is_wanted, name, work, needs in quiet:
            if is_wanted:
                before = [Job(name, work, needs, after=before, cores=quiet_cores)]
                jobs += before
        last = Job("test-last", in_lane(Lane.LAST), ready, after=jobs)
        return [*jobs, last] if has_servers else jobs

    def quick_jobs(self, base: str) -> list[Job]:
        build = Build("tests", quick_tests, self._nextest, [self._metadata])
        return [
            Job("format", lambda job: job.run("cargo", "fmt", "--all", "--check")),
            Job("test-quick", lambda job: self._test_quickly(job, build, base), [build.listed]),
        ]

    def _testing(
        self, build: Build, is_wanted: Callable[[Test], bool], env: Mapping[str, str] = {}
    ) -> Callable[[Job], None]:
        def work(job: Job) -> None:
            tests = list(filter(is_wanted, build.tests))
            nextest.run(job, build.binaries, tests, build.servers, self.results, env)

        return work

    def _read_packages(self, job: Job) -> None:
        job.run("cargo", "metadata", "--format-version=1", "--no-deps", stdout=nextest.WORKSPACE)

    def _build_release(self, job: Job) -> None:
        """Has the tests run a release build, unless the caller has named another."""
        if not os.environ.get("SHARDWRIGHT_BINARY"):
            job.run("cargo", "build", "--locked", "--release")
            os.environ["SHARDWRIGHT_BINARY"] = str(TARGET / "release/shardwright")

    def _test_docs(self, job: Job) -> None:
        options = ["--locked", "--workspace", "--doc", "--no-fail-fast"]
        job.run("cargo", "test", *options, *binaries.without_server())

    def _check_promises(self, job: Job) -> None:
        takeovers = ["--nodes=9", "--faults", "stall_leaders", "kill_half_then_the_other"]
        for name, shape in (("promises", []), ("takeovers", takeovers)):
            place = OUT / name
            shutil.rmtree(place, ignore_errors=True)
            place.mkdir()
            options = [f"--binary={os.environ['SHARDWRIGHT_BINARY']}", f"--data={place}", *shape]
            checker = [sys.executable, "tests/blackbox", "quick", str(place / "record"), *options]
            job.run(nextest.RUN_ONE, *checker, env=nextest.test_environment())

    def _test_quickly(self, job: Job, build: Build, base: str) -> None:
        costly, changed = weights.read_costs(), changed_tests(build.with_harness, base)

        def is_wanted(test: Test) -> bool:
            return test in changed or not (test.binary_id == INTEROP or test in costly)

        self._testing(build, is_wanted)(job)
