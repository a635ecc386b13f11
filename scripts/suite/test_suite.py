"""The runner must not lose a failure, a changed test or a weight."""

import contextlib
import io
import tempfile
import unittest
from pathlib import Path
from unittest import mock
from xml.etree import ElementTree

import changes
import jobs
import lanes
import nextest
import report
import weights
from binaries import Test

SOURCE = """const SIZE: usize = 1;

async fn fill() {
    put(SIZE);

    check();
}

/// A comment.
#[tokio::test]
async fn uses_a_helper() {
    fill().await;
}

#[tokio::test]
async fn stands_alone() {
    check();
}

for_each_program!(made_by_a_macro, fill);
"""
TESTS = {"uses_a_helper", "stands_alone", "made_by_a_macro"}


class Changes(unittest.TestCase):
    def changed(self, old: str) -> set[str]:
        return changes.affected_words(old, SOURCE) & TESTS

    def test_a_new_file_has_only_new_tests(self) -> None:
        self.assertEqual(self.changed(""), TESTS)

    def test_a_constant_changes_the_tests_that_use_it_indirectly(self) -> None:
        self.assertEqual(self.changed(SOURCE.replace("= 1", "= 2")), TESTS - {"stands_alone"})

    def test_a_comment_changes_no_test(self) -> None:
        self.assertEqual(self.changed(SOURCE.replace("A comment", "Another")), set())


class Weights(unittest.TestCase):
    def test_the_larger_of_servers_and_measured_load_counts(self) -> None:
        self.assertEqual(weights.slots(25, None, cores=10), 25)
        self.assertEqual(weights.slots(25, weights.Cost(wall_s=100, cpu_s=1), cores=10), 25)
        two_cores = weights.Cost(wall_s=10, cpu_s=20)
        self.assertEqual(weights.slots(3, two_cores, cores=10), 4 * weights.SLOTS_PER_CORE)
        self.assertEqual(weights.slots(101, None, cores=10), 100)


class Lanes(unittest.TestCase):
    def test_a_large_machine_keeps_the_quiet_lane_off_the_queues_cores(self) -> None:
        self.assertEqual(lanes.divide(list(range(32))), (list(range(24)), list(range(24, 32))))

    def test_a_small_machine_gives_each_lane_all_of_its_cores(self) -> None:
        self.assertEqual(lanes.divide([2, 3, 4, 5]), ([2, 3, 4, 5], [2, 3, 4, 5]))

    def test_each_test_has_one_lane(self) -> None:
        expected = {
            "faults::failover::tail": lanes.Lane.LAST,
            "overload::crowd": lanes.Lane.LAST,
            "examples::browser": lanes.Lane.PROMPT,
            "operations::last_release_rolling::upgrade": lanes.Lane.PREVIOUS,
            "objects::put": lanes.Lane.QUEUE,
        }
        for name, lane in expected.items():
            self.assertEqual(lanes.lane_of(Test("shardwright::cluster", name)), lane)


class Failures(unittest.TestCase):
    def test_a_failed_job_stops_only_what_needs_it(self) -> None:
        with (
            tempfile.TemporaryDirectory() as out,
            mock.patch.object(jobs, "OUT", Path(out)),
            contextlib.redirect_stdout(io.StringIO()),
        ):
            failing = jobs.Job("failing", lambda job: job.run("false"))
            needy = jobs.Job("needy", lambda job: job.run("true"), [failing])
            missing = jobs.Job("missing", lambda job: job.run(Path(out) / "no-such-program"))
            sound = jobs.Job("sound", lambda job: job.run("true"), when_idle=True)
            outcomes = [job.outcome for job in jobs.perform([needy, missing, sound])]
        self.assertEqual(outcomes, ["FAILED", "not run", "FAILED", "passed"])

    def test_a_job_runs_on_its_own_cores(self) -> None:
        with (
            tempfile.TemporaryDirectory() as out,
            mock.patch.object(jobs, "OUT", Path(out)),
            contextlib.redirect_stdout(io.StringIO()),
        ):
            job = jobs.Job("confined", lambda job: job.run("nproc"), cores=jobs.ALL_CORES[:1])
            jobs.perform([job])
            self.assertEqual(job.output(), "$ nproc\n1\n")

    def test_a_summary_has_the_seed_and_the_panic_but_not_the_logs(self) -> None:
        case = ElementTree.fromstring(
            '<testcase name="a::b" classname="c" time="2.5"><failure type="test failure"/>'
            "<system-err>SHARDWRIGHT_SEED=7\nthread 'a::b' panicked at a.rs:1:2:\nit is\n  lost\n"
            "--- node-0.log\nchatter\nprocessor seconds: 1.25 + 0.25</system-err></testcase>"
        )
        result = nextest.result_of(case)
        self.assertFalse(result.passed)
        self.assertEqual(result.cost, weights.Cost(wall_s=2.5, cpu_s=1.5))
        self.assertEqual(
            report.summary(result), "FAILED c a::b SHARDWRIGHT_SEED=7\n    a.rs:1:2: it is lost"
        )

    def test_a_test_that_could_not_run_is_named_and_has_not_passed(self) -> None:
        case = '<testcase name="a" classname="c" time="0"><system-err>{}</system-err></testcase>'
        cases = [ElementTree.fromstring(case.format(it)) for it in ["", "\nNOT RUN: no right\n"]]
        self.assertEqual(
            report.tally([nextest.result_of(it) for it in cases]),
            "==> NOT RUN, c a: no right\n==> 1 of 2 tests passed",
        )
