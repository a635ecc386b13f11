"""The check of what `video` does. Its requests are not in the record, but its own verdicts and its lines of the log are."""

from finding import Finding
from history import History


def video(history: History, finding: Finding) -> None:
    finding.needs("rounds", "segments acknowledged", "reads verified")
    acknowledged = 0
    for note in (note for note in history.notes if note["note"] == "video"):
        is_orderly = note["status"] in (0, 1) and not any("panicked" in line for line in note["said"])
        finding.expect("starts", is_orderly, "the generator crashed, hung or refused its options", note["said"])
        if figures := note["figures"]:
            finding.expect("rounds", not figures["wrong"], f"{figures['wrong']} answers were wrong", note["said"])
            counts = {name: served["requests"] for name, served in figures["classes"].items()}
            acknowledged += counts.get("put", 0) + counts.get("playlist", 0)
            finding.evidence["segments acknowledged"] += counts.get("put", 0)
            finding.evidence["reads verified"] += counts.get("get", 0) + counts.get("poll", 0)
            finding.evidence["requests given up"] += figures["failed"] + figures["unreadable"]
            finding.evidence["MB/s offered"] = round(note["offered"])
            finding.evidence["MB/s in the best round"] = max(finding.evidence["MB/s in the best round"], round(figures["figure"]["mb_per_s"]))
    if acknowledged or history.video:
        logged = sum(entry["op"] == "put" for entry in history.video)
        subject = {"acknowledged": acknowledged, "logged": logged}
        finding.expect("counts of puts", 0 < acknowledged <= logged, "the log does not fit what was acknowledged", subject)


CHECKS = [video]
