"""The part of `survives` that judges the requests which their clients gave up."""

from typing import Any

from finding import Finding
from history import History
from restarts import SERVICE_S

FEW = 10


def few_of(requests: list[dict[str, Any]], finding: Finding, subject: object) -> None:
    """These were each made once, at a sound server that had resumed service. It may shed a burst, but not its load."""
    prompt = [r for r in requests if not r.get("slow") and not r.get("stalled")]
    lost = sum(r.get("error") in ("SlowDown", "TimeoutError") for r in prompt)
    reason = f"{lost} of {len(prompt)} requests were shed or timed out"
    finding.expect("servers' shares of requests given up", lost <= max(FEW, len(prompt) / 4), reason, subject)


def none_of_the_video(history: History, finding: Finding) -> None:
    """The generator repeats each request at other servers, so only a long outage excuses one that it gives up."""
    outages = [*history.windows("no-majority"), *history.windows("set-down")]
    long = [(begin, end) for begin, end in outages if end - begin > SERVICE_S * 10**9]
    for note in (note for note in history.notes if note["note"] == "video"):
        if any(begin < note["at"] and note.get("began", 0) < end for begin, end in long):
            continue
        count = sum((note["figures"] or {}).get(kind, 0) for kind in ("failed", "failed_unmeasured", "shed", "unreadable"))
        count += sum("cannot preload" in line or "cannot delete" in line for line in note["said"])
        finding.expect("rounds of video", count == 0, f"the generator gave up {count} requests", note["said"])
