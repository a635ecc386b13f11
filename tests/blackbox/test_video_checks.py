"""The checker must tell the video's lines from its own, and an interrupted record from a broken promise."""

import contextlib
import io
import json
import tempfile
import unittest
from pathlib import Path
from typing import Any

from finding import PASSED, VIOLATED
from recorder import VIDEO_BUCKET, write_meta
from report import INCOMPLETE, report
from test_checks import DOCTORINGS, EXPIRY, Story, assert_each_is_caught


class WithVideo(Story):
    def __init__(self) -> None:
        super().__init__()
        # Its key is also one of the record's own.
        line = {"position": 8, "op": "put", "bucket": VIDEO_BUCKET, "key": "a", "size": 9, "etag": "0" * 32}
        self.edit_log(lambda log: log.append(dict(line)))
        classes = {"put": {"requests": 1}, "get": {"requests": 3}}
        self.figures: dict[str, Any] = {"wrong": 0, "failed": 0, "unreadable": 0, "classes": classes, "figure": {"mb_per_s": 1}}
        self.note("video", offered=1, status=0, said=[], figures=self.figures)


class Video(unittest.TestCase):
    def test_its_lines_change_no_other_verdict(self) -> None:
        self.assertEqual(WithVideo().verdicts(), {**Story().verdicts(), "video": PASSED})

    def test_only_a_long_outage_in_its_round_excuses_a_request_that_is_given_up(self) -> None:
        for outage_s, began_s, verdict in ((21, 5, PASSED), (19, 5, VIOLATED), (21, 30, VIOLATED)):
            story = WithVideo()
            story.figures.update(failed=1)
            story.notes[-1].update(began=began_s * 10**9, at=80 * 10**9)
            story.notes += [{"note": "no-majority-begin", "at": 10**9}, {"note": "no-majority-end", "at": (1 + outage_s) * 10**9}]
            self.assertEqual(story.verdicts()["survives"], verdict)

    def test_each_doctoring_is_caught(self) -> None:
        doctorings = {
            "wrong_answer": ("video", lambda s: s.figures.update(wrong=1)),
            "request_given_up": ("survives", lambda s: s.figures.update(failed=1)),
            "read_back_given_up": ("survives", lambda s: s.figures.update(unreadable=1)),
            "deletes_given_up": ("survives", lambda s: s.note("video", status=1, said=["error: cannot delete: x"], figures=None)),
            "segment_not_logged": ("video", lambda s: s.figures["classes"]["put"].update(requests=2)),
            "generator_hung": ("video", lambda s: s.note("video", status=None, said=[], figures=None)),
            "lines_without_video": ("video", lambda s: s.notes.pop()),
            "line_of_a_third_bucket": ("at_most_once", lambda s: s.edit_log(lambda log: log[-1].update(bucket="third"))),
            "servers_differ_on_its_line": ("one_order", lambda s: s["one"]["entries"][-1].update(size=8)),
        }
        assert_each_is_caught(self, WithVideo, doctorings)


def status_of(story: Story, torn: str = "") -> int:
    with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()):
        write_meta(directory, {"first": 1, "bucket": "bucket", "expiry": EXPIRY})
        for name, lines in (("requests-1", story.requests.values()), ("notes", story.notes)):
            text = "".join(json.dumps(line) + "\n" for line in lines)
            Path(directory, f"{name}.jsonl").write_text(text if name == "notes" else text + torn)
        return report(directory, required=["durable"], may_be_interrupted=True)


class Interruptions(unittest.TestCase):
    def setUp(self) -> None:
        self.story = Story()
        for name in ("log_not_read_back", "unreadable_with_a_majority"):
            DOCTORINGS[name][1](self.story)

    def test_an_interrupted_record_is_incomplete(self) -> None:
        self.assertEqual(status_of(self.story, torn='{"op":"pu'), INCOMPLETE)
        self.assertEqual(status_of(Story()), INCOMPLETE)

    def test_the_same_record_is_a_violation_if_it_was_finished(self) -> None:
        self.story.note("finished")
        self.assertEqual(status_of(self.story), 1)

    def test_an_interruption_excuses_nothing_before_it(self) -> None:
        self.story.read("later", "get", "a2", phase="probe-2")
        self.assertEqual(status_of(self.story), 1)

    def test_a_finished_record_passes_and_may_have_no_torn_line(self) -> None:
        story = Story()
        story.note("finished")
        self.assertEqual(status_of(story), 0)
        self.assertRaises(ValueError, status_of, story, torn='{"op":"pu')
