"""The check of the dates that clients are shown. The checker's clock is the true one."""

from collections.abc import Iterator
from datetime import datetime
from email.utils import parsedate_to_datetime
from typing import Any

from feature_checks import CLOCK_SKEW_NS
from finding import Finding


def timestamp(date: str) -> float:
    """Of a date as HTTP writes it, or as listings and the log do."""
    parsed = parsedate_to_datetime(date) if date.endswith("GMT") else datetime.fromisoformat(date.replace("Z", "+00:00"))
    return parsed.timestamp()


def _shown(request: dict[str, Any]) -> Iterator[tuple[str, str]]:
    if request.get("modified"):
        yield "listings" if request["op"] == "list" else "values", request["modified"]
    if times := [entry["time"] for entry in request.get("entries", []) if entry.get("time")]:
        yield "pages of the log", max(times)


def dates(history: Any, finding: Finding) -> None:
    finding.needs("values", "listings", "pages of the log")
    for request in (r for r in history.requests if "clock" in r):
        for kind, date in _shown(request):
            ahead_s = timestamp(date) - request["clock"]
            finding.expect(kind, ahead_s <= CLOCK_SKEW_NS / 1e9, f"{date} lay {ahead_s:.1f} s ahead", {**request, "entries": None})


CHECKS = [dates]
