"""The check of provisional reads must pass a good record, and catch each way of doctoring it."""

import unittest
from types import SimpleNamespace

from finding import NOT_EXERCISED, PASSED, VIOLATED, Finding
from stream_checks import provisional_reads

WHOLE = {
    "note": "provisional",
    "signed": False,
    "closed": False,
    "cache_control": "max-age=3600",
    "ended_cleanly": True,
    "sources": [{"etag": "a", "to_its_end": True}],
    "stored": "a",
}
BROKEN = {**WHOLE, "ended_cleanly": False, "sources": [{"etag": "b", "to_its_end": False}]}
CLOSED = {**BROKEN, "ended_cleanly": True, "closed": True, "cache_control": "no-store"}


def verdict(*notes: object) -> object:
    finding = Finding()
    provisional_reads(SimpleNamespace(notes=notes), finding)
    return finding.verdict


class ProvisionalReads(unittest.TestCase):
    def test_a_good_record_passes_only_with_evidence_of_each_kind(self) -> None:
        self.assertEqual(verdict(WHOLE, BROKEN, CLOSED), PASSED)
        self.assertEqual(verdict(WHOLE, CLOSED), NOT_EXERCISED)

    def test_each_wrong_provisional_read_is_caught(self) -> None:
        for name, read in {
            "mixed": {**BROKEN, "sources": []},
            "short": {**WHOLE, "sources": [{"etag": "a", "to_its_end": False}]},
            "lost": {**WHOLE, "stored": "b"},
            "never stored": {**WHOLE, "stored": ""},
            "signed": {**WHOLE, "signed": True},
            "cacheable": {**CLOSED, "cache_control": "max-age=3600"},
        }.items():
            self.assertEqual(verdict(WHOLE, BROKEN, CLOSED, read), VIOLATED, name)
