"""The checks of the aimed faults must pass a good record, and catch each way of doctoring it."""

import unittest

import aimed_checks
from finding import NOT_EXERCISED, PASSED
from test_checks import Story, assert_each_is_caught


class AimedStory(Story):
    def finish(self):
        for window in (*aimed_checks.OUTAGES, *aimed_checks.AT_RISK):
            self.note(f"{window}-begin")
            self.write(window, "put", key=window)
            self.note(f"{window}-end")
        self.write("small", "put", key="burst/1", phase="small_writes")
        self.write("unanswered", "put", key="burst/2", phase="small_writes", status=None)
        self.note("forbidden", failed_reads=1, stopped=0)
        self.note("spoiled", files=1)
        for fault in ("kill", "pause"):
            self.note("struck", fault=fault)
        self.note("monitoring", allowed=True, status=200)
        self.note("monitoring", allowed=False, status=401)
        self.note("exit", harm="unreadable files", status=1, said=[])
        super().finish()

    def replace_entry(self, name):
        self.edit_log(lambda log: log[self[name]["position"] - 1].update(etag="0" * 32))


DOCTORINGS = {
    "forgotten_write_lost": ("at_the_bound", lambda s: s.replace_entry("old-disk")),
    "write_at_a_rotten_end_lost": ("at_the_bound", lambda s: s.replace_entry("rotten-log")),
    "endless_outage": ("at_the_bound", lambda s: (s.note("no-index-begin"), s.note("no-index-end"))),
    "endless_outage_after_bad_hints": ("at_the_bound", lambda s: (s.note("bad-hints-begin"), s.note("bad-hints-end"))),
    "diverged": ("at_the_bound", lambda s: s.note("aftermath", unrepaired=[], diverged=True)),
    "never_repaired": ("at_the_bound", lambda s: s.note("aftermath", unrepaired=[3], diverged=False)),
    "small_write_lost": ("small_writes", lambda s: s.replace_entry("small")),
    "small_write_twice": ("small_writes", lambda s: s.log_again("small")),
    "unanswered_write_twice": ("small_writes", lambda s: s.log_again("unanswered")),
    "open_metrics": ("monitoring", lambda s: s.note("monitoring", allowed=False, status=200)),
    "token_refused": ("monitoring", lambda s: s.note("monitoring", allowed=True, status=401)),
    "stop_for_another_reason": ("recovers", lambda s: s.note("exit", harm=None, status=1, said=[])),
}


class AimedChecks(unittest.TestCase):
    def test_a_good_record_passes(self):
        verdicts = AimedStory().verdicts()
        for promise in ("at_the_bound", "small_writes", "monitoring", "recovers"):
            self.assertEqual(verdicts[promise], PASSED, promise)

    def test_each_doctoring_is_caught(self):
        assert_each_is_caught(self, AimedStory, DOCTORINGS)

    def test_faults_that_the_servers_never_felt_prove_nothing(self):
        story = AimedStory()
        for note in story.notes:
            note.update(failed_reads=0)
        story.notes[:] = [note for note in story.notes if note["note"] != "struck"]
        for promise in ("at_the_bound", "small_writes"):
            self.assertEqual(story.verdicts()[promise], NOT_EXERCISED, promise)
