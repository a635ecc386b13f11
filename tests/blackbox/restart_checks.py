"""The checks of what `restarts` does, beyond what `checks` demands of every read and write."""

from recorder import succeeded
from restarts import SERVICE_S

AILMENTS = ["an old disk", "slow disks", "crash loops", "few links"]


def comes_back(history, finding):
    finding.needs(*(f"restarts beside {ailment}" for ailment in AILMENTS), "connections refused", "syncs slowed")
    for note in history.notes:
        if note["note"] == "service":
            in_time = note["served"] and note["took_s"] <= SERVICE_S
            finding.expect(f"restarts beside {note['ailment']}", in_time, f"no write within {SERVICE_S} s", note)
        elif note["note"] == "cured":
            finding.evidence[note["what"]] += note["count"]


def lost_shares(history, finding):
    """An upload may be refused, but not when it is sent again as slowly. One that was cut off before the last loss proves nothing."""
    finding.needs("uploads that outlasted the losses", "uploads sent again")
    again = {key for note in history.notes if note["note"] == "sent-again" for key in note["keys"]}
    for write in (w for w in history.writes if w.get("key") in again and w.get("error") != "SlowDown"):
        finding.expect("uploads sent again", succeeded(write), "it was refused with every server up", write)
    last_reads = {r["key"]: r for r in history.requests if r["phase"] == "trickled" and r["op"] == "get"}
    for note in (note for note in history.notes if note["note"] == "shares-lost"):
        for write in (w for w in history.writes if w.get("key") in note["keys"]):
            read = last_reads.get(write["key"], {})
            sound = read.get("got_digest") == write["digest"] or (not succeeded(write) and read.get("status") == 404)
            kind = "uploads that outlasted the losses" if write["end"] > note["at"] else "uploads that ended early"
            finding.expect(kind, sound, f"reading it got {read.get('status')}", write)
            finding.evidence["acknowledged"] += succeeded(write)


def hidden_logs(history, finding):
    finding.needs("voters whose logs were out of sight")
    for note in (note for note in history.notes if note["note"] == "logs-hidden"):
        for before, after in zip(note["before"], note["after"]):
            if before is not None:
                finding.expect("voters whose logs were out of sight", after == before, "it gave up an intact log", note)


CHECKS = [comes_back, lost_shares, hidden_logs]
