"""The checks of conditional reads and of the drills must pass a good record, and catch each way of doctoring it."""

import unittest

import drill_checks
import drills
from finding import NOT_EXERCISED, PASSED, VIOLATED
from test_checks import SIZE, Story, assert_each_is_caught
from values import digest, value


class DrillStory(Story):
    def finish(self):
        self.write("old", "put", key="r")
        self.ask("fresh", "if-modified-since", 304)
        self.ask("same tag", "if-none-match", 304)
        self.ask("resumed", "if-match", 206, "old", [5, 9])
        self.ask("past the end", "if-match", 416, asked=[SIZE, SIZE + 9])
        self.now += 3 * 10**9
        self.write("new", "put", key="r")
        self.ask("stale", "if-modified-since", 200, "new")
        self.ask("not resumed", "if-unmodified-since", 412, asked=[5, 9])
        self.ask("other tag", "if-match", 412, asked=[SIZE, SIZE + 9])
        self.ask("whole again", "if-range", 200, "new", [5, 9])
        self.write_twice_in_a_second()
        self.copy = {"a": self["a2"]["digest"], "d": self["doubtful"]["digest"], "r": self["new"]["digest"]}
        self.note("mirrored", complete=self["old"]["position"], copy={**self.copy, "r": self["old"]["digest"]})
        self.note("mirrored", at_rest=True, status=0, copy=self.copy)
        self.note("mirror-misled", after="a recovery", changed=[])
        self.note("wait-up", said=True, absent=[])
        self.note("wait-up", said=False, absent=[1])
        self.may_stop(said=False)
        self.recovered()
        self.recovered(status=503, freed=True, listed=True)
        self.note("after-losses", status=503, listed=True)
        self.note("after-losses", status=200, listed=False)
        self.note("outcome", what="drains of the last set", got=409, documented=[409])
        self.note("felt", what="files moved", count=1)
        self.note("drilled")
        super().finish()

    def ask(self, name, condition, status, returned=None, asked=None):
        self.add(name, "get_if", key="r", condition=condition, seen=self["old"]["position"], asked=asked, status=status)
        if returned:
            self.answer(name, status, returned)

    def write_twice_in_a_second(self):
        for name in ("first", "second"):
            self.write(name, "put", key="t")
            self.read(f"date of {name}", "head", name, modified="noon")
        for name in ("first", "second"):
            self.add(f"since {name}", "get_if", key="t", condition="if-modified-since", seen=self[name]["position"], asked=None)
            self.answer(f"since {name}", 200, "second")
        self.write("neither", "delete", key="t")

    def answer(self, name, status, write):
        first, last = self[name]["asked"] if status == 206 else (0, SIZE)
        self[name].update(status=status, position=self[write]["position"], body_digest=digest(value(write, SIZE)[first : last + 1]))

    def may_stop(self, said, faults=1, spare=1):
        self.note("may-stop", said=said, count=2, tolerated=2, faults=faults, spare=spare)

    def recovered(self, **facts):
        self.note("recovered", **{"status": 200, "got": "1", "wanted": ["1"], "freed": False, "listed": False, **facts})


DOCTORINGS = {
    "not_modified_after_an_overwrite": ("read_conditions", lambda s: s["stale"].update(status=304)),
    "not_modified_after_an_overwrite_in_one_second": ("read_conditions", lambda s: s["since first"].update(status=304)),
    "modified_without_a_write": ("read_conditions", lambda s: s.answer("fresh", 200, "old")),
    "two_versions_joined_by_date": ("read_conditions", lambda s: s.answer("not resumed", 206, "new")),
    "two_versions_joined_by_if_range": ("read_conditions", lambda s: s.answer("whole again", 206, "new")),
    "range_judged_before_the_condition": ("read_conditions", lambda s: s["other tag"].update(status=416)),
    "wrong_bytes": ("read_conditions", lambda s: s["resumed"].update(body_digest="0" * 32)),
    "vouched_for_the_absent": ("advice", lambda s: s.note("wait-up", said=True, absent=[1])),
    "never_up": ("advice", lambda s: s.note("wait-up", said=False, absent=[])),
    "counted_on_a_faulty_server": ("advice", lambda s: s.may_stop(said=True)),
    "never_allowed": ("advice", lambda s: s.may_stop(said=False, faults=0)),
    "too_many_spared": ("advice", lambda s: s.may_stop(said=False, spare=2)),
    "complete_too_soon": ("mirror", lambda s: s.note("mirrored", complete=s["new"]["position"], copy={**s.copy, "r": s["old"]["digest"]})),
    "key_not_copied": ("mirror", lambda s: s.copy.pop("d")),
    "delete_not_copied": ("mirror", lambda s: s.copy.update(b=s["b"]["digest"])),
    "never_caught_up": ("mirror", lambda s: s.note("mirrored", at_rest=True, status=None, copy=s.copy)),
    "backup_emptied": ("mirror", lambda s: s.note("mirror-misled", after="a new source", changed=["a"])),
    "intact_value_destroyed": ("recovery", lambda s: s.recovered(status=503, listed=True)),
    "readable_value_listed": ("lost_values", lambda s: s.note("after-losses", status=200, listed=True)),
    "unreadable_value_not_listed": ("lost_values", lambda s: s.note("after-losses", status=503, listed=False)),
    "lost_value_called_absent": ("lost_values", lambda s: s.note("after-losses", status=404, listed=True)),
    "undocumented_outcome": ("as_documented", lambda s: s.note("outcome", what="drains of the last set", got=204, documented=[409])),
    "value_altered": ("recovery", lambda s: s.recovered(got="2")),
    "loss_not_listed": ("recovery", lambda s: s.recovered(status=503, freed=True)),
    "loss_called_absence": ("recovery", lambda s: s.recovered(status=404, freed=True, listed=True)),
}


class DrillChecks(unittest.TestCase):
    def test_a_good_record_passes(self):
        verdicts = DrillStory().verdicts()
        for check in drill_checks.CHECKS:
            self.assertEqual(verdicts[check.__name__], PASSED, check.__name__)

    def test_each_doctoring_is_caught(self):
        assert_each_is_caught(self, DrillStory, DOCTORINGS)

    def test_a_drill_that_struck_nothing_or_broke_off_proves_nothing(self):
        for doctor in (lambda s: s.note("felt", what="calls that hung", count=0), lambda s: s.notes.remove(_last(s, "drilled"))):
            story = DrillStory()
            doctor(story)
            self.assertEqual(story.verdicts()["drills"], NOT_EXERCISED)

    def test_a_drill_fails_by_any_check(self):
        self.assertEqual(drills.verdict({"drills": {"verdict": PASSED}, "durable": {"verdict": VIOLATED}}), (VIOLATED, ["durable"]))
        self.assertEqual(drills.verdict({}), (NOT_EXERCISED, []))


def _last(story, kind):
    return [note for note in story.notes if note["note"] == kind][-1]
