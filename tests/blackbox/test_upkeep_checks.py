"""The checks of merging and of catching up must pass a good record, and catch each way of doctoring it."""

import copy
import unittest

import upkeep_checks
from finding import NOT_EXERCISED, PASSED
from test_checks import Story, answer_404, assert_each_is_caught
from upkeep_checks import MERGED_AGE_NS


class UpkeepStory(Story):
    def finish(self):
        self.write("kept", "put", key="keep/1")
        self.note("minority-down-begin")
        self.now += MERGED_AGE_NS
        self.note("upkeep", term=1, position=1, merged_bytes_total=10**6)
        self.note("minority-down-end")
        self.read("merged", "get", "kept")
        self.note("copied", snapshot_bytes=1, source_killed=True)
        self.note("overtaken", snapshot_bytes=1)
        for fault in ("kill", "pause"):
            self.note("replayed", fault=fault, archived_bytes=1, snapshot_bytes=0)
        for up, position in ((False, 1), (True, len(self.log))):
            self.note("catching-up", up=up, position=position, missed=len(self.log), lagging=0)
        for way in ("copied", "replayed"):
            page = {"from": 1, "limit": 1000, "entries": copy.deepcopy(self.log)}
            self.add(f"{way} log", "log", phase=f"probe-{way}", **page)
            keys = {"prefix": "keep/", "after": "", "truncated": False, "objects": [self.listed("kept")]}
            self.add(f"{way} list", "list", phase=f"probe-{way}", **keys)
        super().finish()


DOCTORINGS = {
    "merged_value_altered": ("merging", lambda s: s["merged"].update(got_digest="0" * 32)),
    "merged_value_lost": ("merging", lambda s: answer_404(s["merged"])),
    "move_took_a_position": ("merging", lambda s: s["merged"].update(position=1)),
    "copy_lacks_a_line": ("snapshots", lambda s: s["copied log"]["entries"].pop(2)),
    "copy_lacks_a_key": ("snapshots", lambda s: s["copied list"].update(objects=[])),
    "replay_lacks_a_line": ("archive", lambda s: s["replayed log"]["entries"].pop(2)),
    "replay_lacks_a_key": ("archive", lambda s: s["replayed list"].update(objects=[])),
    "needless_snapshot": ("archive", lambda s: s.note("replayed", fault="kill", archived_bytes=0, snapshot_bytes=1)),
    "up_while_behind": ("lagging", lambda s: s.note("catching-up", up=True, position=1, missed=5, lagging=0)),
}


class UpkeepChecks(unittest.TestCase):
    def test_a_good_record_passes(self):
        verdicts = UpkeepStory().verdicts()
        for promise in upkeep_checks.CHECKS:
            self.assertEqual(verdicts[promise.__name__], PASSED, promise.__name__)

    def test_each_doctoring_is_caught(self):
        assert_each_is_caught(self, UpkeepStory, DOCTORINGS)

    def test_what_the_metrics_do_not_show_was_not_exercised(self):
        story = UpkeepStory()
        for note in story.notes:
            note.update(merged_bytes_total=0, snapshot_bytes=0, archived_bytes=0, missed=0)
        for promise in upkeep_checks.CHECKS:
            self.assertEqual(story.verdicts()[promise.__name__], NOT_EXERCISED, promise.__name__)
