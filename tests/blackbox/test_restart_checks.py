"""The checks of restarts and of missing files must pass a good record, and catch each way of doctoring it."""

import unittest

import restart_checks
from finding import NOT_EXERCISED, PASSED
from test_checks import Story, assert_each_is_caught


class RestartStory(Story):
    def finish(self):
        for ailment in restart_checks.AILMENTS:
            self.note("service", ailment=ailment, served=True, took_s=20)
        for what in ("connections refused", "syncs slowed"):
            self.note("cured", what=what, count=1)
        self.note("shares-lost", keys=["kept", "refused"])
        self.write("kept", "put", key="kept")
        self.write("refused", "put", key="refused", status=503, logged=False)
        self.read("get kept", "get", "kept", phase="trickled")
        self.add("get refused", "get", key="refused", status=404, phase="trickled")
        self.write("sent again", "put", key="refused-again")
        self.note("sent-again", keys=["refused-again"])
        self.note("logs-hidden", before=[1, 2], after=[1, 2])
        super().finish()


DOCTORINGS = {
    "late_write": ("comes_back", lambda s: s.note("service", ailment="slow disks", served=True, took_s=20.1)),
    "no_write": ("comes_back", lambda s: s.note("service", ailment="slow disks", served=False, took_s=1)),
    "unreadable": ("lost_shares", lambda s: s.add("again", "get", key="kept", status=503, phase="trickled")),
    "absent": ("lost_shares", lambda s: s.add("again", "get", key="kept", status=404, phase="trickled")),
    "refused_and_stuck": ("lost_shares", lambda s: s["get refused"].update(status=503)),
    "always_refused": ("lost_shares", lambda s: s["sent again"].update(status=503)),
    "needless_rejoin": ("hidden_logs", lambda s: s.note("logs-hidden", before=[1], after=[2])),
    "never_back": ("hidden_logs", lambda s: s.note("logs-hidden", before=[1], after=[None])),
}


class RestartChecks(unittest.TestCase):
    def test_a_good_record_passes(self):
        verdicts = RestartStory().verdicts()
        for check in restart_checks.CHECKS:
            self.assertEqual(verdicts[check.__name__], PASSED, check.__name__)

    def test_each_doctoring_is_caught(self):
        assert_each_is_caught(self, RestartStory, DOCTORINGS)

    def test_faults_that_were_never_felt_prove_nothing(self):
        story = RestartStory()
        for note in story.notes:
            note.update({"cured": {"count": 0}, "shares-lost": {"at": story.now}}.get(note["note"], {}))
        for promise in ("comes_back", "lost_shares"):
            self.assertEqual(story.verdicts()[promise], NOT_EXERCISED, promise)
