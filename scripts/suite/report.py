"""The end of the output. Failures come last, since CI keeps only the end."""

import re
from collections.abc import Sequence

from jobs import Job
from nextest import Result

SLOWEST_SHOWN = 10
LINES_SHOWN = 60
PANICS_SHOWN = 3
MESSAGE_CHARACTERS = 1500
PANIC = re.compile(
    r"panicked at (.*?)(?=^(?:stack backtrace:|note: run with |--- |thread '|failures:)|\Z)",
    re.DOTALL | re.MULTILINE,
)
KNOWN_ISSUE = re.compile(r"(?:expected failure|not shown in this run), known issue [\w-]+")


def times(jobs: Sequence[Job], results: Sequence[Result]) -> None:
    print(f"\n{'job':20} {'from':>6} {'to':>6} {'CPU s':>7}")
    for job in sorted(jobs, key=lambda job: job.ended_s):
        print(f"{job.name:20} {job.began_s:6.0f} {job.ended_s:6.0f} {job.cpu_s:7.0f}", job.outcome)
    if results:
        print(f"\n{'s':>5} {'CPU s':>6}  the slowest tests")
    for result in sorted(results, key=lambda result: -result.cost.wall_s)[:SLOWEST_SHOWN]:
        print(f"{result.cost.wall_s:5.0f} {result.cost.cpu_s:6.0f}  {result.test}")
    print()
    for line in sorted({line for it in results for line in KNOWN_ISSUE.findall(it.output)}):
        print(line)


def failures(jobs: Sequence[Job], results: Sequence[Result]) -> None:
    failed = [result for result in results if not result.passed]
    for result in failed:
        print(f"\n==> the output of {result.test}\n{tail(result.output, 5 * LINES_SHOWN)}")
    for job in jobs:
        if job.outcome == "FAILED":
            print(f"\n==> the end of {job.log}\n{tail(job.output(), LINES_SHOWN)}\n")
    for result in failed:
        print(summary(result))


def tally(results: Sequence[Result]) -> str:
    """Names each test that could not run. Those do not count as passed."""
    not_run = [f"==> NOT RUN, {it.test}: {it.why_not_run}" for it in results if it.why_not_run]
    passed = sum(it.passed for it in results) - len(not_run)
    return "\n".join([*not_run, f"==> {passed} of {len(results)} tests passed"])


def summary(failed: Result) -> str:
    """The test's seed and its first panics, each joined into one line and shortened."""
    seed = re.findall(r"SHARDWRIGHT_SEED=\d+", failed.output)[:1]
    reasons = PANIC.findall(failed.output)[:PANICS_SHOWN] or [tail(failed.output, 5)]
    lines = [" ".join(reason.split())[:MESSAGE_CHARACTERS] for reason in reasons]
    return "\n    ".join([" ".join(["FAILED", str(failed.test), *seed]), *lines])


def tail(text: str, lines: int) -> str:
    return "\n".join(line[:MESSAGE_CHARACTERS] for line in text.strip().splitlines()[-lines:])
