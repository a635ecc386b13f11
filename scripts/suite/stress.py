"""Runs tests with real servers many times, on a machine that is made slow and uneven.

Copies of a test run side by side, which nextest's own stress mode cannot do. Each core also has a
busy loop, and stall.c holds up some of the syncs.
"""

import contextlib
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from pathlib import Path

import binaries
import nextest
import report
import weights
from binaries import Test
from changes import changed_tests
from jobs import CORES, HERE, OUT, Failed, Job, now, perform, say

POLL_S = 0.05
# It ends with its parent, however that ends.
BUSY_LOOP = f"import os\nwhile os.getppid() == {os.getpid()}: sum(range(100_000))"


class Run:
    """One run of one test, with a seed of its own unless the caller has set one."""

    def __init__(self, test: Test, binary: Path, stall: Path, log: Path) -> None:
        seed = {"SHARDWRIGHT_SEED": str(random.getrandbits(32))}
        env = {**seed, **os.environ, **nextest.test_environment(), "LD_PRELOAD": str(stall)}
        self.test, self.log, self.began_s = test, log, now()
        with log.open("w") as output:
            print(f"SHARDWRIGHT_SEED={env['SHARDWRIGHT_SEED']}", file=output, flush=True)
            command = [str(nextest.RUN_ONE), str(binary), "--exact", test.name, "--nocapture"]
            self.process = subprocess.Popen(
                command, env=env, stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )

    def result(self) -> nextest.Result:
        passed, output = self.process.returncode == 0, self.log.read_text(errors="replace")
        if passed:
            self.log.unlink()
        else:
            say(f"FAILED {self.test}: see {self.log}")
        return nextest.Result(self.test, passed, now() - self.began_s, output)


@contextlib.contextmanager
def busy_cores() -> Iterator[None]:
    loops = [subprocess.Popen([sys.executable, "-c", BUSY_LOOP]) for _ in range(CORES)]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def repeat(tests: dict[Test, Path], count: int, stall: Path) -> Iterator[nextest.Result]:
    costs, servers = weights.read_costs(), binaries.count_servers(tests)
    slots = {test: weights.slots(servers[test], costs.get(test)) for test in tests}
    waiting = deque(list(tests) * count)
    running: list[Run] = []
    while waiting or running:
        free = weights.SLOTS - sum(slots[run.test] for run in running)
        if waiting and slots[waiting[0]] <= free:
            test = waiting.popleft()
            running.append(Run(test, tests[test], stall, stall.with_name(f"{len(waiting)}.log")))
        time.sleep(POLL_S)
        for run in [run for run in running if run.process.poll() is not None]:
            running.remove(run)
            yield run.result()


def named(tests: Sequence[Test], names: Sequence[str]) -> list[Test]:
    for name in names:
        if not any(name in test.name for test in tests):
            raise Failed(f"no test with real servers has `{name}` in its name")
    return [test for test in tests if any(name in test.name for name in names)]


def stress(names: Sequence[str], suites: Sequence[str], base: str, count: int) -> bool:
    OUT.mkdir(parents=True, exist_ok=True)
    stall = Path(tempfile.mkdtemp(prefix="stress-", dir=OUT)) / "stall.so"
    built: dict[Test, Path] = {}

    def build(job: Job) -> None:
        job.run("cc", "-shared", "-fPIC", HERE / "stall.c", "-ldl", "-o", stall)
        built.update(binaries.build(job, binaries.selecting(suites)))

    jobs = perform([Job("build-stress", build)])
    if jobs[0].outcome != "passed":
        report.failures(jobs, [])
        return False
    tests = named(list(built), names) if names else changed_tests(built, base)
    if not tests:
        say(f"no test with real servers has changed since {base}")
        return True
    say("\n    ".join([f"{count} runs of each of these:", *map(str, tests)]))
    with busy_cores():
        results = list(repeat({test: built[test] for test in tests}, count, stall))
    passes = Counter(result.test for result in results if result.passed)
    for test in tests:
        longest_s = max(result.wall_s for result in results if result.test == test)
        print(f"{passes[test]:3} of {count} passed, in up to {longest_s:3.0f} s: {test}")
    for result in results:
        if not result.passed:
            print(report.summary(result))
    return all(result.passed for result in results)
