"""The checks of a channel must pass a good record, and catch each way of doctoring it."""

import unittest
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

from finding import PASSED, VIOLATED, Finding
from origin_checks import CHECKS, blocking_reloads, published_bytes

RECORD: dict[str, dict[str, object]] = {
    "segment": {"note": "segment put", "number": 4, "sent": "a", "etag": "a"},
    "playlist": {"note": "playlist put", "at": 1, "first": 1, "last": 3},
    "reload": {"note": "reload", "began": 2, "at": 3, "wanted": 4, "first": 2, "last": 4, "as_sent": True},
    "read": {"note": "segment read", "number": 4, "got": "a", "provisional": False},
}


def verdict(check: Callable[[Any, Finding], None], doctored: str = "", **changes: object) -> object:
    notes = [{"channel": "c", "status": 200, **note, **(changes if name == doctored else {})} for name, note in RECORD.items()]
    finding = Finding()
    check(SimpleNamespace(notes=notes), finding)
    return finding.verdict


class Channel(unittest.TestCase):
    def test_a_good_record_passes(self) -> None:
        self.assertEqual([verdict(check) for check in CHECKS], [PASSED, PASSED])

    def test_each_wrong_answer_is_caught(self) -> None:
        for name, found in {
            "did not block": verdict(blocking_reloads, "reload", last=3),
            "refused": verdict(blocking_reloads, "reload", status=400),
            "start went back": verdict(blocking_reloads, "reload", first=0),
            "edge went back": verdict(blocking_reloads, "playlist", last=5),
            "edited": verdict(published_bytes, "reload", as_sent=False),
            "another's tag": verdict(published_bytes, "segment", etag="b"),
            "segment refused": verdict(published_bytes, "segment", status=409),
            "failed": verdict(published_bytes, "playlist", status=409),
            "condition failed": verdict(published_bytes, "playlist", status=412),
            "missing": verdict(published_bytes, "read", status=404),
            "listed too soon": verdict(published_bytes, "read", provisional=True),
            "replaced": verdict(published_bytes, "read", got="b"),
        }.items():
            self.assertEqual(found, VIOLATED, name)
