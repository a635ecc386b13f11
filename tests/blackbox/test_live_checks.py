"""The checks of large segments, waiting reads, tokens and usage must pass a good record, and catch each way of doctoring it."""

import unittest

import live_checks
from finding import NOT_EXERCISED, PASSED
from live import PACK_BYTES
from live_checks import SECOND
from test_checks import SIZE, Story, answer_404, assert_each_is_caught
from values import digest, value

LARGE = 3 * PACK_BYTES
SCHEMES = ("Bearer", "Basic")


class LiveStory(Story):
    def finish(self):
        self.note("usage", at_rest=False, objects=2, bytes=2 * SIZE)
        self.overwrite_large_segments()
        self.wait_for_keys()
        self.use_tokens()
        self.note("usage", at_rest=True, objects=7, bytes=6 * SIZE + LARGE)
        super().finish()

    def overwrite_large_segments(self):
        for name in ("old", "new"):
            self.write(name, "put", key="large/0")
            self[name].update(size=LARGE, digest=digest(value(name, LARGE)))
            self.log[-1].update(size=LARGE, etag=self[name]["digest"])
        self.read("whole", "get", "old", got_size=LARGE, begin=self["new"]["begin"])
        part = value("new", LARGE)[10 : 2 * PACK_BYTES]
        self.read("part", "get", "new", status=206, range=[10, 2 * PACK_BYTES - 1], got_digest=digest(part), got_size=len(part))
        self.add("past the end", "get", key="large/0", range=[LARGE, LARGE + 1], status=416)
        self.write("too late", "put", key="large/0", if_absent=True, status=412, logged=False)

    def wait_for_keys(self):
        self.write("first", "put", key="awaited")
        self.read("appeared", "get", "first", wait_s=4, begin=self["first"]["begin"] - 1)
        self.write("second", "put", key="awaited")
        self.read("changed", "get", "second", wait_s=4, unless=self["first"]["digest"], begin=self["second"]["begin"] - 1)
        self.add("in vain", "get", key="never", wait_s=4, status=404, end=self.now + 4 * SECOND)
        self.now += 4 * SECOND

    def use_tokens(self):
        for token, lifetime_s in (("brief", 2), ("revoked", 3600)):
            self.add(f"grant {token}", "grant", kind="token", right=token, lifetime_s=lifetime_s)
            self.add(f"wait {token}", "get", key=token, wait_s=60, waits_with=token, status=403, end=self.now + 9 * SECOND)
        for scheme in SCHEMES:
            self.add(f"{scheme} good", "get", key="none", token="brief", scheme=scheme, status=404)
            self.add(f"{scheme} altered", "get", key="none", token="brief", scheme=scheme, status=403, forbidden=True)
        self.add("revoke", "revoke", right="revoked", status=204)
        self.now += 5 * SECOND
        for token in ("brief", "revoked"):
            self.write(f"put {token}", "put", key=token)
            for scheme in SCHEMES:
                self.add(f"{scheme} {token}", "get", key="none", token=token, scheme=scheme, status=403)
        self.write("last", "put", key="last")


def sleep_through(read, status):
    answer_404(read)
    read.update(status=status, end=read["begin"] + 4 * SECOND)


def splice_two_values(story):
    spliced = value("old", LARGE)[:PACK_BYTES] + value("new", LARGE)[PACK_BYTES:]
    story["whole"].update(got_digest=digest(spliced))


DOCTORINGS = {
    "packs_of_two_values": ("large_segments", splice_two_values),
    "range_off_by_a_pack": ("large_segments", lambda s: s["part"].update(range=[10 + PACK_BYTES, LARGE - 1])),
    "false_416": ("large_segments", lambda s: s["past the end"].update(range=[LARGE - 1, LARGE])),
    "refused_but_stored": ("large_segments", lambda s: s["new"].update(status=412)),
    "new_key_missed": ("waiting_reads", lambda s: sleep_through(s["appeared"], 404)),
    "change_missed": ("waiting_reads", lambda s: sleep_through(s["changed"], 304)),
    "did_not_wait": ("waiting_reads", lambda s: s["in vain"].update(end=s["in vain"]["begin"] + SECOND)),
    "woken_with_the_same_version": ("waiting_reads", lambda s: s["changed"].update(s.seen("first"))),
    "outwaited_its_revocation": ("waiting_reads", lambda s: s["wait revoked"].update(status=200)),
    "outwaited_its_expiry": ("waiting_reads", lambda s: s["wait brief"].update(status=200)),
    "expired_token_honoured": ("tokens", lambda s: s["Bearer brief"].update(status=404)),
    "revoked_password_honoured": ("tokens", lambda s: s["Basic revoked"].update(status=404)),
    "refused_write_took_effect": ("tokens", lambda s: s["last"].update(token="brief", scheme="Basic", status=403)),
    "altered_token_honoured": ("tokens", lambda s: s["Basic altered"].update(status=404)),
    "token_expired_early": ("tokens", lambda s: s["Basic good"].update(status=403)),
    "usage_that_never_was": ("usage", lambda s: s.note("usage", at_rest=False, objects=2, bytes=2 * SIZE + 1)),
    "stale_usage_at_rest": ("usage", lambda s: s.note("usage", at_rest=True, objects=2, bytes=2 * SIZE)),
    "no_usage_at_rest": ("usage", lambda s: s.note("usage", at_rest=True, objects=None, bytes=None)),
}


class LiveChecks(unittest.TestCase):
    def test_a_good_record_passes(self):
        verdicts = LiveStory().verdicts()
        for promise in live_checks.CHECKS:
            self.assertEqual(verdicts[promise.__name__], PASSED, promise.__name__)

    def test_each_doctoring_is_caught(self):
        assert_each_is_caught(self, LiveStory, DOCTORINGS)

    def test_a_read_that_is_answered_only_when_its_time_is_up_was_not_woken(self):
        story = LiveStory()
        story["appeared"]["end"] += 4 * SECOND
        self.assertEqual(story.verdicts()["waiting_reads"], NOT_EXERCISED)
