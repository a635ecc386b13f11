"""As `test_checks`, for uploads, copies, batches, expiry, rights and an operator's acts."""

import unittest

from feature_checks import SECOND
from finding import PASSED, VIOLATED
from test_checks import SIZE, Story, assert_each_is_caught
from values import digest, multipart_etag, written_by

WRONG = "0" * 32


class LongerStory(Story):
    def finish(self):
        for chapter in (self.upload, self.copy, self.batch, self.expire, self.withdraw, self.operate):
            chapter()
        for name in ("complete", "copy", "spared", "outside", "source 2"):
            self.read(f"final {name}", "get", name, phase="final")
        self["final complete"].update(got_digest=self["complete"]["content"])
        self["final copy"].update(etag=self["source 1"]["digest"])
        super().finish()

    def seen(self, name):
        return super().seen("source 1") | {"position": self[name]["position"]} if name == "copy" else super().seen(name)

    def upload(self):
        parts = [["one", 60], ["two", SIZE - 60]]
        self.add("part", "part", upload="u", digest="d", etag="d")
        self.write("complete", "put", key="whole", upload="u", parts=parts, aborted=False)
        etag = self.log[-1]["etag"] = multipart_etag([WRONG, WRONG])
        self["complete"].update(digest=etag, etag=etag, content=digest(written_by(self["complete"])))
        self.add("again", **{k: v for k, v in self["complete"].items() if k not in ("begin", "end")})
        self.add("abort", "abort", upload="v", status=204)
        self.write("late", "put", False, key="no", upload="v", parts=parts, aborted=True, status=404, error="NoSuchUpload")

    def copy(self):
        self.write("source 1", "put", key="source")
        self.log.append({**self.log[-1], "position": len(self.log) + 1, "key": "copy"})
        self.add("copy", "put", key="copy", source="source", position=len(self.log), etag=self.log[-1]["etag"])
        self.write("source 2", "put", key="source")
        self.add("no copy", "put", key="copy 2", source="nothing", status=404)

    def delete_unasked(self, key):
        self.log.append({"position": len(self.log) + 1, "op": "delete", "bucket": "bucket", "key": key})

    def batch(self):
        self.write("spared", "put", key="spared")
        for key in "xy":
            self.delete_unasked(key)
        self.add("batch", "delete_objects", keys=["x", "y"], deleted=["x", "y"], position=len(self.log))

    def expire(self):
        self.write("old", "put", key="brief/1")
        self.now += 4 * SECOND
        self.write("new", "put", key="brief/1")
        self.now += 4 * SECOND
        self.delete_unasked("brief/1")
        self.write("outside", "put", key="briefly")

    def withdraw(self):
        for kind in ("key", "token", "opening"):
            self.add(f"grant {kind}", "grant", kind=kind, right=kind)
            self.add(f"use {kind}", "get", key="none", right=kind, status=404)
            self.add(f"beyond {kind}", "get", key="none", right=kind, status=403, forbidden=True)
            self.add(f"revoke {kind}", "revoke", right=kind, status=204)
            self.now += 5 * SECOND
            self.add(f"late {kind}", "get", key="none", right=kind, status=403)

    def operate(self):
        self.add("follow", "log", **{"from": 2}, limit=500, follow=True, entries=self.log[1:5])
        self.note("drain", held_bytes=1, phase="removed")
        for kind in ("stopped", "replaced", "drained"):
            self.note(kind, status=0)
        for phase in ("retrying", "added"):
            self.read(phase, "get", "a2", phase=f"{phase}-1")

    def noted(self, kind):
        return next(note for note in self.notes if note["note"] == kind)

    def edit_entry(self, position, **facts):
        self.edit_log(lambda log: log[position - 1].update(facts))

    def log_next(self, op, key, **facts):
        self.edit_log(lambda log: log.append({"position": len(log) + 1, "op": op, "bucket": "bucket", "key": key, **facts}))


def copy_from_the_future(story):
    story.edit_entry(story["copy"]["position"], etag=story["source 2"]["digest"])
    story["copy"].update(etag=story["source 2"]["digest"])


def half_a_batch(story):
    story["batch"].update(status=503, keys=["x", "y", "z"])
    del story["batch"]["position"]


def write_within_a_batch(story):
    story.edit_entry(story["spared"]["position"], op="delete", key="x")
    story.edit_entry(story["spared"]["position"] + 1, op="put", key="spared")


def expire_the_newer_value(story):
    story["new"].update(begin=story["outside"]["begin"] - SECOND, end=story["outside"]["begin"] - 1)


DOCTORINGS = {
    "part_forgotten": ("uploads", lambda s: s["complete"].update(status=400, error="InvalidPart")),
    "upload_forgotten": ("uploads", lambda s: s["part"].update(status=404)),
    "completion_forgotten": ("uploads", lambda s: s["again"].update(status=404, error="NoSuchUpload")),
    "wrong_multipart_etag": ("uploads", lambda s: s["complete"].update(etag=WRONG)),
    "part_took_a_position": ("uploads", lambda s: s["part"].update(position=3)),
    "completed_after_an_abort": ("uploads", lambda s: s["late"].update(status=200)),
    "completed_twice": ("at_most_once", lambda s: s["again"].update(position=9)),
    "parts_in_another_order": ("unaltered", lambda s: s["final complete"].update(got_digest=WRONG)),
    "copy_of_something_else": ("copies", lambda s: s["copy"].update(source="a")),
    "copy_from_the_future": ("copies", copy_from_the_future),
    "copy_of_no_value": ("copies", lambda s: s.edit_entry(s["copy"]["position"], etag=WRONG)),
    "copied_twice": ("copies", lambda s: s.log_next("put", "copy", etag=s["copy"]["etag"], size=SIZE)),
    "refused_copy_happened": ("copies", lambda s: s["copy"].update(status=503, error="SlowDown")),
    "source_falsely_absent": ("copies", lambda s: s["no copy"].update(source="source")),
    "copy_altered": ("unaltered", lambda s: s["final copy"].update(got_digest=WRONG)),
    "half_a_batch": ("batches", half_a_batch),
    "write_within_a_batch": ("batches", write_within_a_batch),
    "batch_with_its_first_position": ("batches", lambda s: s["batch"].update(position=s["batch"]["position"] - 1)),
    "refused_batch_happened": ("batches", lambda s: s["batch"].update(status=400)),
    "false_condition_in_a_batch": ("batches", lambda s: s["batch"]["deleted"].append("spared")),
    "newer_value_expired": ("expiry", expire_the_newer_value),
    "uncovered_key_expired": ("expiry", lambda s: s.log_next("delete", "briefly")),
    "expired_twice": ("expiry", lambda s: s.log_next("delete", "brief/1")),
    "never_expired": ("expiry", lambda s: s.edit_entry(s["outside"]["position"], key="brief/2")),
    "follow_skipped_a_line": ("follows", lambda s: s["follow"]["entries"].pop(1)),
    "follow_repeated_a_line": ("follows", lambda s: s["follow"]["entries"].append(s.log[4])),
    "revoked_key_honoured": ("rights", lambda s: s["late key"].update(status=404)),
    "revoked_token_honoured": ("rights", lambda s: s["late token"].update(status=200)),
    "closed_bucket_read": ("rights", lambda s: s["late opening"].update(status=404)),
    "revoked_key_wrote": ("rights", lambda s: s["late key"].update(op="put", status=None, digest=s["b"]["digest"])),
    "new_key_refused": ("rights", lambda s: s["use key"].update(status=403)),
    "token_beyond_its_prefix": ("rights", lambda s: s["beyond token"].update(status=404)),
    "part_taken_without_a_majority": ("needs_majority", lambda s: s["lost"].update(op="part", status=200)),
    "unclean_stop": ("stops", lambda s: s.noted("stopped").update(status=1)),
    "request_lost_in_a_restart": ("stops", lambda s: s["retrying"].update(status=503)),
    "old_machine_lives_on": ("replacement", lambda s: s.noted("replaced").update(status=None)),
    "new_set_unusable": ("sets", lambda s: s["added"].update(status=503)),
    "new_set_unused": ("sets", lambda s: s.noted("drain").update(held_bytes=0)),
    "dedicated_voters_hold_values": ("sets", lambda s: s.note("dedicated", phase="voting", live_bytes=1)),
    "drain_stuck": ("sets", lambda s: s.noted("drain").update(phase="draining")),
    "drained_server_lives_on": ("sets", lambda s: s.noted("drained").update(status=None)),
}


class FeatureChecks(unittest.TestCase):
    def test_a_good_record_passes(self):
        verdicts = LongerStory().verdicts()
        for promise in ("disk", "slow_downloads", "slow_uploads", "fan_out", "at_the_bound", "small_writes", "monitoring"):
            del verdicts[promise]
        for promise in ("merging", "snapshots", "archive", "lagging", "comes_back", "lost_shares", "hidden_logs"):
            del verdicts[promise]
        for promise in ("large_segments", "waiting_reads", "tokens", "usage", "drives", "posts", "front", "backups", "video"):
            del verdicts[promise]
        for promise in ("read_conditions", "advice", "mirror", "recovery", "lost_values", "as_documented", "drills"):
            del verdicts[promise]
        for promise in ("provisional_reads", "blocking_reloads", "published_bytes"):
            del verdicts[promise]
        for promise in ("versions", "locks", "tags", "quotas", "log_fields", "log_filters", "dates"):
            del verdicts[promise]
        self.assertEqual(verdicts, dict.fromkeys(verdicts, PASSED))

    def test_each_doctoring_is_caught(self):
        assert_each_is_caught(self, LongerStory, DOCTORINGS)

    def test_a_right_may_be_honoured_within_its_bound(self):
        story = LongerStory()
        story["late key"].update(status=404, begin=story["revoke key"]["end"] + 3 * SECOND)
        self.assertNotEqual(story.verdicts()["rights"], VIOLATED)
