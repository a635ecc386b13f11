"""The check of drives must pass a good record, and catch each way of doctoring it."""

import unittest

from drive_checks import FAULTS
from finding import NOT_EXERCISED, PASSED
from test_checks import Story, answer_404, assert_each_is_caught


class DriveStory(Story):
    def finish(self):
        for fault in FAULTS:
            self.note("drives", fault=fault, bytes=10**6)
        self.note("drive-state", wanted="failed", state="failed")
        self.note("foreign-drive", changed=[])
        self.read("merged", "get", "a2", phase="probe-drives-1")
        super().finish()


DOCTORINGS = {
    "loss_not_noticed": ("drives", lambda s: s.note("drive-state", wanted="failed", state="up")),
    "drive_not_taken_back": ("drives", lambda s: s.note("drive-state", wanted="up", state="failed")),
    "mount_point_written_to": ("drives", lambda s: s.note("foreign-drive", changed=["shares/1.segment"])),
    "value_altered": ("drives", lambda s: s["merged"].update(got_digest="0" * 32)),
    "value_lost": ("drives", lambda s: answer_404(s["merged"])),
}


class DriveChecks(unittest.TestCase):
    def test_a_good_record_passes(self):
        self.assertEqual(DriveStory().verdicts()["drives"], PASSED)

    def test_each_doctoring_is_caught(self):
        assert_each_is_caught(self, DriveStory, DOCTORINGS)

    def test_drives_that_held_nothing_were_not_exercised(self):
        story = DriveStory()
        for note in story.notes:
            note.update(bytes=0)
        self.assertEqual(story.verdicts()["drives"], NOT_EXERCISED)
