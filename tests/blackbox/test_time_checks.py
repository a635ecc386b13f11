"""The check of dates must pass a good record, and catch a future date wherever one is shown."""

import unittest
from types import SimpleNamespace
from typing import Any

from finding import PASSED, VIOLATED, Finding
from time_checks import dates

NOON = 1_798_804_800
READS: list[dict[str, Any]] = [
    {"op": "head", "modified": "Fri, 01 Jan 2027 12:00:00 GMT"},
    {"op": "list", "modified": "2027-01-01T12:00:00.000Z"},
    {"op": "log", "entries": [{"time": "2027-01-01T12:00:00.000Z"}, {"time": "2027-01-01T11:00:00.000Z"}, {"op": "recover"}]},
]


def verdict(early: dict[str, Any] | None) -> str:
    finding = Finding()
    dates(SimpleNamespace(requests=[{**read, "clock": NOON - (read is early)} for read in READS]), finding)
    return str(finding.verdict)


class TimeChecks(unittest.TestCase):
    def test_a_good_record_passes(self) -> None:
        self.assertEqual(verdict(None), PASSED)

    def test_a_date_that_is_a_second_ahead_is_caught(self) -> None:
        self.assertEqual([verdict(read) for read in READS], [VIOLATED] * len(READS))
