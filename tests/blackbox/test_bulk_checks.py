"""The checks of slow clients and of fan-out must pass a good record, and catch each way of doctoring it."""

import unittest
from unittest import mock

import bulk_checks
from finding import NOT_EXERCISED, PASSED
from test_checks import SIZE, Story, assert_each_is_caught
from values import MAX_BYTES, PART_BYTES, digest, value


class BulkStory(Story):
    def finish(self):
        self.now += 30 * 10**9
        self.write("slow", "put", key="s", stalled=True)
        self.write("abandoned", "put", key="t", stalled=True, abandoned=True, status=None, logged=False)
        self.write("tidy", "delete", key="t")
        self.write("bad", "put", key="u", stalled=True, wrong_md5=True, status=400, logged=False)
        self.write("shed", "put", key="v", stalled=True, status=503, error="SlowDown", logged=False)
        self.write("unanswered", "put", key="w", stalled=True, status=None, logged=False)
        self.read("whole", "get", "slow", stalled=True, length=SIZE)
        five_bytes = {"got_digest": digest(value("slow", SIZE)[5:10]), "got_size": 5}
        self.read("part", "get", "slow", range=[5, 9], status=206, **five_bytes)
        announced = {"key": "s", "position": self["slow"]["position"], "etag": self["slow"]["digest"], "stalled": True}
        announced["closed"] = self.now + 50
        self.note("upkeep", term=0)
        self.note("signal", endpoints=["one"], beyond=False)
        self.add("cut", "get", **announced, length=SIZE, cut_size=60, cut_digest=digest(value("slow", SIZE)[:60]))
        part = {"range": [10, 49], "status": 206, "length": 40, "cut_size": 5}
        self.add("cut range", "get", **announced, **part, cut_digest=digest(value("slow", SIZE)[10:15]))
        self.note("minority-down-begin")
        self.write("fanned_out", "put", key="lent/1", phase="fan_out")
        self.note("fanned_out", packs=1)
        self.note("minority-down-end")
        self.note("holders-lost")
        self.read("reread", "get", "fanned_out", phase="probe-fanned-out-1")
        super().finish()

    def cut_by_overwrite(self):
        """A download long after the only fault, of a value that has been overwritten."""
        old, late = self["a1"], {"begin": 10**12, "end": 10**12 + 1, "closed": 10**12 + 2}
        announced = {"key": "a", "position": old["position"], "etag": old["digest"], "length": SIZE, "stalled": True}
        self.add("doomed", "get", **announced, cut_size=60, cut_digest=digest(value("a1", SIZE)[:60]))
        self["doomed"].update(late)

    def log_start_of(self, name):
        start = {"key": self[name]["key"], "size": 60, "etag": digest(value(name, SIZE)[:60])}
        self.edit_log(lambda log: log.append({"position": len(log) + 1, "op": "put", "bucket": "bucket", **start}))


MIXED = digest(value("slow", SIZE)[:40] + value("a1", SIZE)[40:60])
DOCTORINGS = {
    "wrong_bytes": ("slow_downloads", lambda s: s["whole"].update(got_digest="0" * 32)),
    "mixed_bytes_before_a_cut": ("slow_downloads", lambda s: s["cut"].update(cut_digest=MIXED)),
    "cut_that_looks_whole": ("slow_downloads", lambda s: s["cut"].update(length=60)),
    "cut_without_a_cause": ("slow_downloads", lambda s: s["cut"].update(endpoint="two")),
    "cut_by_an_overwrite_alone": ("slow_downloads", lambda s: s.cut_by_overwrite()),
    "cut_before_the_fault": ("slow_downloads", lambda s: s["cut"].update(closed=0)),
    "shifted_range_before_a_cut": ("slow_downloads", lambda s: s["cut range"].update(range=[11, 50])),
    "stale_value_before_a_cut": ("linearizable", lambda s: s["cut"].update(key="a", position=2)),
    "abandoned_upload_stored": ("slow_uploads", lambda s: s.log_again("abandoned")),
    "start_of_an_abandoned_upload_stored": ("slow_uploads", lambda s: s.edit_log(lambda log: log[8].update(op="put"))),
    "abandoned_upload_readable": ("slow_uploads", lambda s: s.read("ghost", "get", "abandoned", position=9)),
    "upload_with_a_wrong_md5_acknowledged": ("slow_uploads", lambda s: s["slow"].update(wrong_md5=True)),
    "start_of_a_refused_upload_stored": ("slow_uploads", lambda s: s.log_start_of("bad")),
    "start_of_a_shed_upload_stored": ("slow_uploads", lambda s: s.log_start_of("shed")),
    "start_of_an_upload_in_doubt_stored": ("slow_uploads", lambda s: s.log_start_of("unanswered")),
    "slow_upload_logged_short": ("slow_uploads", lambda s: s.edit_log(lambda log: log[7].update(size=60))),
    "slow_upload_read_as_another": ("slow_uploads", lambda s: s["whole"].update(s.seen("a2"))),
    "range_of_a_slow_upload_shifted": ("slow_uploads", lambda s: s["part"].update(range=[6, 10])),
    "slow_upload_altered": ("slow_uploads", lambda s: s["whole"].update(got_digest="0" * 32)),
    "slow_upload_lost": ("slow_uploads", lambda s: s.edit_log(lambda log: log.pop(7))),
    "fanned_out_value_altered": ("fan_out", lambda s: s["reread"].update(got_digest="0" * 32)),
    "fanned_out_value_unreadable": ("fan_out", lambda s: s.requests.pop("reread")),
}


class BulkChecks(unittest.TestCase):
    @mock.patch.multiple(bulk_checks, READ_MEMORY_BYTES=SIZE, WRITE_MEMORY_BYTES=SIZE // 2)
    def test_a_good_record_passes(self):
        verdicts = BulkStory().verdicts()
        for promise in ("slow_downloads", "slow_uploads", "fan_out", "linearizable", "unaltered", "refusals"):
            self.assertEqual(verdicts[promise], PASSED, promise)

    def test_each_doctoring_is_caught(self):
        assert_each_is_caught(self, BulkStory, DOCTORINGS)

    def test_small_crowds_and_packs_without_fan_out_prove_nothing(self):
        story = BulkStory()
        story.notes = [note for note in story.notes if note["note"] != "fanned_out"]
        for promise in ("slow_downloads", "slow_uploads", "fan_out"):
            self.assertEqual(story.verdicts()[promise], NOT_EXERCISED)

    def test_a_value_may_be_longer_than_the_noise(self):
        size = 2 * (MAX_BYTES + PART_BYTES)
        self.assertEqual(len(value("long", size)), size)
