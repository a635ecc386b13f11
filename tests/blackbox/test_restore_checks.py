"""The check of backups must pass a good record, and catch each way of doctoring it."""

import unittest

from finding import NOT_EXERCISED, PASSED
from test_checks import Story, assert_each_is_caught


class RestoreStory(Story):
    def finish(self) -> None:
        head = self["b"]["position"]
        self.note("backed-up", began=self["list"]["begin"], position=head)
        self.objects, self.appends = {"a": self.held("a2"), "b": self.held("b")}, [[1, self["marker"]["digest"]]]
        self.note("restored", position=head, status=0, objects=self.objects, appends=self.appends)
        self.run, self.restore = self.notes[-2:]
        super().finish()

    def held(self, name: str) -> list[str]:
        return [self[name]["digest"]] * 2


DOCTORINGS = {
    "head_lacks_an_earlier_write": ("backups", lambda s: s.run.update(position=s["a2"]["position"])),
    "restore_failed": ("backups", lambda s: s.restore.update(status=1)),
    "older_value": ("backups", lambda s: s.objects.update(a=s.held("a1"))),
    "later_delete": ("backups", lambda s: s.objects.pop("b")),
    "later_put": ("backups", lambda s: s.objects.update(d=s.held("doubtful"))),
    "other_bytes_under_the_etag": ("backups", lambda s: s.objects.update(a=[s["a2"]["digest"], "0" * 32])),
    "append_missing": ("backups", lambda s: s.appends.clear()),
    "append_at_another_position": ("backups", lambda s: s.appends.append([2, s["marker"]["digest"]])),
}


class RestoreChecks(unittest.TestCase):
    def test_only_a_good_record_with_a_restore_passes(self) -> None:
        self.assertEqual(RestoreStory().verdicts()["backups"], PASSED)
        self.assertEqual(Story().verdicts()["backups"], NOT_EXERCISED)

    def test_each_doctoring_is_caught(self) -> None:
        assert_each_is_caught(self, RestoreStory, DOCTORINGS)
