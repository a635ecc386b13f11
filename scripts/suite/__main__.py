"""Runs the checks that a change must pass. CONTRIBUTING.md describes them.

scripts/test            all the steps
scripts/test STEP...    only these: install, lint, blackbox, workspace, interop, promises
scripts/test quick      the cheap tests, and the changed ones
scripts/test stress     new or changed tests with real servers, many times, on a starved machine
"""

import argparse
import os
import shutil
import signal
import sys

import binaries
import report
import weights
from jobs import OUT, ROOT, TARGET, Failed, Job, now, perform
from plan import STEPS, Plan
from stress import stress


def carry_out(plan: Plan, wanted: list[Job]) -> bool:
    jobs = perform(wanted)
    report.times(jobs, plan.results)
    report.failures(jobs, plan.results)
    for job in jobs:
        if job.outcome != "passed":
            print(f"==> {job.name}: {job.outcome}")
    if plan.results:
        print(report.tally(plan.results))
    return all(job.outcome == "passed" for job in jobs)


def run_steps(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(
        "scripts/test", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("steps", nargs="*", metavar="STEP")
    steps = parser.parse_args(arguments).steps or STEPS
    for step in steps:
        if step not in STEPS:
            parser.error(f"there is no step '{step}'; the steps are {', '.join(STEPS)}")
    plan = Plan(steps)
    passed = carry_out(plan, plan.jobs())
    if {"workspace", "interop"} <= set(steps):
        weights.write_costs(OUT / weights.COSTS.name, {it.test: it.cost for it in plan.results})
    return passed


def parser_of_changes(command: str, base: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(f"scripts/test {command}")
    about = "run the tests that have changed since this revision (default: %(default)s)"
    parser.add_argument("--base", default=base, metavar="REVISION", help=about)
    return parser


def run_quick(arguments: list[str]) -> bool:
    base = parser_of_changes("quick", "HEAD").parse_args(arguments).base
    plan = Plan([])
    return carry_out(plan, plan.quick_jobs(base))


def run_stress(arguments: list[str]) -> bool:
    suites = [suite.name for suite in binaries.suites()]
    parser = parser_of_changes("stress", "main")
    parser.add_argument("names", nargs="*", metavar="NAME", help="or those with this in their name")
    parser.add_argument("--count", type=int, default=50, help="runs of each test (default: 50)")
    parser.add_argument("--test", action="append", choices=suites, help="only this test binary")
    given = parser.parse_intermixed_args(arguments)
    if given.count < 1:
        parser.error("--count must be at least 1")
    return stress(given.names, given.test or suites, given.base, given.count)


def main(arguments: list[str]) -> bool:
    os.chdir(ROOT)
    # Debian keeps haproxy and nginx where only root looks.
    os.environ["PATH"] = f"{TARGET}/venv/bin:{TARGET}/shaka/bin:{os.environ['PATH']}:/usr/sbin"
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if not shutil.which("cargo"):
        raise Failed("Rust is missing: see https://rustup.rs")
    match arguments:
        case ["quick", *rest]:
            passed = run_quick(rest)
        case ["stress", *rest]:
            passed = run_stress(rest)
        case _:
            passed = run_steps(arguments)
    print(f"==> {'passed' if passed else 'FAILED'}, in {now():.0f} s")
    return passed


if __name__ == "__main__":
    try:
        sys.exit(0 if main(sys.argv[1:]) else 1)
    except Failed as error:
        sys.exit(f"scripts/test: {error}")
    except KeyboardInterrupt:
        sys.exit("scripts/test: interrupted")
