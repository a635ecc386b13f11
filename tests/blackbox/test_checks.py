"""The checker must pass a good record, and catch each way of doctoring it."""

import copy
import unittest

import aimed_checks
import bulk_checks
import checks
import drill_checks
import drive_checks
import encoder_checks
import feature_checks
import live_checks
import origin_checks
import restart_checks
import restore_checks
import stream_checks
import upkeep_checks
import vault_checks
import video_checks
from client import authorization
from finding import NOT_EXERCISED, PASSED, VIOLATED
from history import History
from values import digest, value

SIZE = 100
EXPIRY = {"prefix": "brief/", "seconds": 4}
PARTS = (
    feature_checks, bulk_checks, aimed_checks, restart_checks, upkeep_checks, live_checks, drive_checks,
    drill_checks, encoder_checks, restore_checks, stream_checks, origin_checks, video_checks, vault_checks,
)  # fmt: skip
FEATURES = [check.__name__ for part in PARTS for check in part.CHECKS]


class Story:
    """A small record of a correct store, its requests one after another and each under a name."""

    def __init__(self):
        self.requests, self.notes, self.log, self.now = {}, [], [], 0
        self.write("marker", "append")
        self.write("a1", "put", key="a")
        self.write("a2", "put", key="a", if_match=self["a1"]["digest"])
        self.write("loser", "put", key="a", if_match=self["a1"]["digest"], status=412, logged=False)
        self.read("get", "get", "a2")
        self.read("head", "head", "a2", got_size=SIZE)
        part = value("a2", SIZE)[5:10]
        self.read("range", "get", "a2", range=[5, 9], status=206, got_digest=digest(part), got_size=5)
        self.add("gone", "value_at", at=2, status=410)
        self.write("b", "put", key="b", if_absent=True)
        self.add("list", "list", prefix="", after="", truncated=False, objects=[self.listed("a2"), self.listed("b")])
        self.write("delete", "delete", key="b")
        self.add("absent", "get", key="b", status=404)
        self.note("no-majority-begin")
        self.add("unavailable", "get", key="a", status=503)
        self.write("lost", "put", key="c", status=503, logged=False)
        self.note("no-majority-end")
        self.write("doubtful", "put", key="d", status=None)
        self.note("minority-down-begin")
        self.write("append", "append")
        self.add("retry", **{k: v for k, v in self["append"].items() if k not in ("begin", "end")})
        self.read("probe", "get", "a2", phase="probe-1")
        self.note("minority-down-end")
        self.add("tail", "log", **{"from": 6}, limit=10, entries=copy.deepcopy(self.log[5:]))
        self.finish()

    def finish(self):
        self.note("recovery", recovered=True)
        self.note("exit", harm="rot", status=1, said=["the index is damaged"])
        self.notes += [{"note": "steady-begin", "at": self["a1"]["begin"] - 1}, {"note": "steady-end", "at": self["absent"]["end"] + 1}]
        self.note("disk", settled=True, down=0, disk_bytes=800)
        self.read("final a", "get", "a2", phase="final")
        self.read("final d", "get", "doubtful", phase="final", position=6)
        for name in ("marker", "append"):
            found = {"got_digest": self[name]["digest"], "got_size": SIZE}
            self.add(f"final {name}", "value_at", at=self[name]["position"], phase="final", **found)
        for server in ("one", "two"):
            page = {"from": 1, "limit": 1000, "entries": copy.deepcopy(self.log)}
            self.add(server, "log", phase="final", endpoint=server, **page)

    def __getitem__(self, name):
        return self.requests[name]

    def add(self, name, op, **facts):
        self.now += 10
        usual = {"op": op, "status": 200, "phase": "load", "endpoint": "one", "begin": self.now, "end": self.now + 5}
        self.requests[name] = {**usual, **facts}

    def note(self, kind, **facts):
        self.now += 10
        self.notes.append({"note": kind, "at": self.now, **facts})

    def write(self, name, op, logged=True, **facts):
        entry = {"position": len(self.log) + 1, "op": op}
        if "key" in facts:
            entry.update(bucket="bucket", key=facts["key"])
        if op != "delete":
            facts.update(value=name, size=SIZE, digest=digest(value(name, SIZE)))
            entry.update(size=SIZE, etag=facts["digest"])
        if logged:
            self.log.append(entry)
        if "status" not in facts:
            facts["position"] = entry["position"]
        self.add(name, op, **facts)

    def seen(self, name):
        write = self[name]
        return {"position": write.get("position"), "etag": write["digest"], "got_digest": write["digest"]}

    def read(self, name, op, write, **facts):
        self.add(name, op, **{"key": self[write]["key"], "got_size": SIZE, **self.seen(write), **facts})
        if op == "head":
            del self[name]["got_digest"]

    def listed(self, name):
        return [self[name]["key"], self[name]["digest"], SIZE]

    def edit_log(self, edit):
        for server in ("one", "two"):
            edit(self[server]["entries"])

    def log_again(self, name):
        write = self[name]
        entry = {"position": 8, "op": write["op"], "bucket": "bucket", "key": write.get("key")}
        self.edit_log(lambda log: log.append({**entry, "size": SIZE, "etag": write.get("digest")}))

    def verdicts(self):
        history = History({"first": 1, "bucket": "bucket", "expiry": EXPIRY}, list(self.requests.values()), self.notes)
        return {name: finding.verdict for name, finding in checks.check(history).items()}


def answer_404(request):
    for fact in ("position", "etag", "got_digest", "got_size"):
        request.pop(fact, None)
    request["status"] = 404


def swap_times(one, other):
    for edge in ("begin", "end"):
        one[edge], other[edge] = other[edge], one[edge]


DOCTORINGS = {
    "lost_write": ("durable", lambda s: s.edit_log(list.pop)),
    "replaced_write": ("durable", lambda s: s.edit_log(lambda log: log[1].update(etag="0" * 32))),
    "value_not_read_back": ("durable", lambda s: s.requests.pop("final d")),
    "log_not_read_back": ("durable", lambda s: [s[server].update(status=503) for server in ("one", "two")]),
    "altered_value": ("unaltered", lambda s: s["get"].update(got_digest="0" * 32)),
    "shifted_range": ("unaltered", lambda s: s["range"].update(range=[6, 10])),
    "wrong_length": ("unaltered", lambda s: s["head"].update(got_size=1)),
    "unreadable_with_a_majority": ("survives", lambda s: s["probe"].update(status=503)),
    "unwritable_with_a_majority": ("survives", lambda s: [s[n].update(status=503) for n in ("append", "retry")]),
    "unwritable_through_a_lost_set": (
        "survives",
        lambda s: s.write("through", "put", key="e", status=503, logged=False, phase="probe-2"),
    ),
    "stale_read": ("linearizable", lambda s: s["get"].update(s.seen("a1"))),
    "read_from_the_future": ("linearizable", lambda s: s["get"].update(begin=21, end=22)),
    "writes_against_real_time": ("linearizable", lambda s: swap_times(s["a1"], s["marker"])),
    "reads_going_backwards": (
        "linearizable",
        lambda s: (s["a2"].update(end=1000), s["loser"].update(status=503), s["range"].update(s.seen("a1"))),
    ),
    "listing_missing_a_key": ("linearizable", lambda s: s["list"]["objects"].pop()),
    "listing_of_no_one_moment": (
        "linearizable",
        lambda s: s["list"].update(begin=21, objects=[s.listed("a1"), s.listed("b")]),
    ),
    "short_log_read": ("linearizable", lambda s: s["tail"]["entries"].pop()),
    "overwritten_value_served": ("linearizable", lambda s: s["gone"].update(status=200)),
    "delete_ignored": ("linearizable", lambda s: s["absent"].update(status=200, got_size=SIZE, **s.seen("b"))),
    "false_condition_accepted": ("conditions", lambda s: s["a2"].update(if_match="0" * 32)),
    "existing_key_created": ("conditions", lambda s: s["a2"].update(if_absent=True)),
    "true_condition_refused": ("conditions", lambda s: s["loser"].update(if_match=s["a2"]["digest"])),
    "servers_disagree": ("one_order", lambda s: s["one"]["entries"][1].update(key="z")),
    "log_changed_later": ("one_order", lambda s: s["tail"]["entries"][0].update(key="z")),
    "gap": ("one_order", lambda s: s.edit_log(lambda log: log.pop(3))),
    "position_given_twice": ("one_order", lambda s: s["b"].update(position=3)),
    "refused_write_happened": ("refusals", lambda s: s.log_again("loser")),
    "shed_write_happened": ("refusals", lambda s: s["doubtful"].update(status=503, error="SlowDown")),
    "doubtful_write_twice": ("at_most_once", lambda s: s.log_again("doubtful")),
    "delete_twice": ("at_most_once", lambda s: s.log_again("delete")),
    "retry_appended_again": ("at_most_once", lambda s: (s.log_again("append"), s["retry"].update(position=8))),
    "false_404": ("no_false_404", lambda s: answer_404(s["get"])),
    "false_404_before_a_delete": ("no_false_404", lambda s: s["absent"].update(begin=96, end=97)),
    "false_410": ("no_false_404", lambda s: s["gone"].update(at=3)),
    "read_without_a_majority": ("needs_majority", lambda s: s["unavailable"].update(status=200, **s.seen("a2"))),
    "write_without_a_majority": ("needs_majority", lambda s: s["lost"].update(status=200)),
    "lost_disks_not_admitted": ("needs_majority", lambda s: s.note("beyond-repair", healthy=False, status={})),
    "never_settled": ("disk", lambda s: s.notes[-1].update(settled=False)),
    "never_recovered": ("recovers", lambda s: s.note("recovery", recovered=False)),
    "crash": ("recovers", lambda s: s.note("exit", harm=None, status=1, said=[])),
    "panic_on_a_rotten_disk": ("recovers", lambda s: s.note("exit", harm="rot", status=1, said=["thread 'main' panicked"])),
    "abort_on_a_rotten_disk": ("recovers", lambda s: s.note("exit", harm="rot", status=-6, said=[])),
    "refusal_after_service_resumed": ("survives", lambda s: s["head"].update(status=503)),
    "silence_with_a_majority": (
        "survives",
        lambda s: s.notes.extend([{"note": "steady-begin", "at": 10**9}, {"note": "steady-end", "at": 22 * 10**9}]),
    ),
    "one_sound_server_only_sheds": (
        "survives",
        lambda s: [
            s.notes.extend([{"note": "steady-begin", "at": 10**9, "sound": ["shedding"]}, {"note": "steady-end", "at": 22 * 10**9}]),
            *(s.add(f"served {op}", op, key="a", begin=10**10, end=10**10 + 1) for op in ("get", "put")),
            s.add("shed", "put", key="a", endpoint="shedding", status=503, error="SlowDown", begin=10**10, end=10**10 + 1),
        ],
    ),
    "probe_refused_for_too_long": (
        "survives",
        lambda s: [
            s.add("late", "get", key="a", status=503, phase="probe-1", begin=21 * 10**9),
            s.read("at last", "get", "a2", phase="probe-1", begin=22 * 10**9),
        ],
    ),
}


def assert_each_is_caught(test, tell, doctorings):
    for name, (promise, doctor) in doctorings.items():
        with test.subTest(name):
            story = tell()
            doctor(story)
            test.assertEqual(story.verdicts()[promise], VIOLATED)


class Checks(unittest.TestCase):
    def test_a_good_record_passes_all_that_it_exercises(self):
        verdicts = Story().verdicts()
        for promise in ("disk", "dates", *FEATURES):
            self.assertEqual(verdicts.pop(promise), NOT_EXERCISED)
        self.assertEqual(verdicts, dict.fromkeys(verdicts, PASSED))

    def test_each_doctoring_is_caught(self):
        assert_each_is_caught(self, Story, DOCTORINGS)

    def test_a_read_during_a_write_may_see_either_value(self):
        for seen in ("a1", "a2"):
            story = Story()
            story["get"].update(story.seen(seen), begin=31, end=32)
            self.assertEqual(story.verdicts()["linearizable"], PASSED)

    def test_a_server_that_serves_only_a_trickle_does_not_survive(self):
        for status, error in ((503, "SlowDown"), (None, "TimeoutError")):
            for count, verdict in ((10, PASSED), (11, VIOLATED)):
                story = Story()
                when = {name: story["get"][name] for name in ("begin", "end", "endpoint")}
                next(n for n in story.notes if n["note"] == "steady-begin").update(sound=[when["endpoint"]])
                for number in range(count):
                    story.add(f"given up {number}", "get", key="a", status=status, error=error, **when)
                self.assertEqual(story.verdicts()["survives"], verdict)

    def test_without_faults_their_promises_are_not_exercised(self):
        story = Story()
        story.notes.clear()
        for promise in ("survives", "needs_majority", "recovers", "disk"):
            self.assertEqual(story.verdicts()[promise], NOT_EXERCISED)

    def test_disk_is_judged_against_live_bytes(self):
        for disk_bytes, verdict in ((9.9e9, PASSED), (10e9, VIOLATED)):
            story = Story()
            story.edit_log(lambda log: [entry.update(size=10**9) for entry in log])
            story.notes[-1].update(disk_bytes=disk_bytes)
            self.assertEqual(story.verdicts()["disk"], verdict)

    def test_the_signature_matches_the_example_in_the_s3_reference(self):
        headers = {
            "host": "examplebucket.s3.amazonaws.com",
            "range": "bytes=0-9",
            "x-amz-content-sha256": "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
            "x-amz-date": "20130524T000000Z",
        }
        signed = authorization("id", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY", "GET", "/test.txt", "", headers)
        self.assertTrue(signed.endswith("f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"))
