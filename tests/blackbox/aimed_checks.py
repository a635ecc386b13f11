"""The checks of what `aimed` does, beyond what `checks` demands of every read and write."""

import collections

from recorder import succeeded

AT_RISK = {
    "old-disk": "writes that an old disk forgot",
    "cut-old-disk": "writes that an old disk with cut links forgot",
    "rotten-log": "writes before the end of a log rotted",
}
OUTAGES = {
    "no-index": "starts without any index",
    "no-shares": "spells without any share",
    "found-disk": "lost disks found again",
    "bad-hints": "starts with spoiled hints",
}


def _is_logged(history, write):
    return history.digests.get(write.get("position")) == write["digest"]


def at_the_bound(history, finding):
    finding.needs(*AT_RISK.values(), *OUTAGES.values(), "failures to read shares", "files of hints spoiled")
    acknowledged = [write for write in history.writes if succeeded(write) and "digest" in write]
    for window, kind in AT_RISK.items():
        for begin, end in history.windows(window):
            for write in (w for w in acknowledged if begin < w["begin"] < end):
                finding.expect(kind, _is_logged(history, write), "it is not in the log", write)
    for window, kind in OUTAGES.items():
        for _, end in history.windows(window):
            resumed = any(write["begin"] > end for write in acknowledged)
            finding.expect(kind, resumed, "no write was acknowledged afterwards", {"end": end})
    for note in history.notes:
        if note["note"] == "aftermath":
            whole = not note["unrepaired"] and not note["diverged"]
            finding.expect("returns to full service", whole, "the cluster did not mend itself", note)
        elif note["note"] == "forbidden":
            finding.evidence["failures to read shares"] += note["failed_reads"] + note["stopped"]
        elif note["note"] == "spoiled":
            finding.evidence["files of hints spoiled"] += note["files"]


def small_writes(history, finding):
    finding.needs("during a kill", "during a pause", "acknowledged")
    for note in (note for note in history.notes if note["note"] == "struck"):
        finding.evidence[f"during a {note['fault']}"] += 1
    copies = collections.Counter(history.digests.values())
    for write in (w for w in history.writes if w["phase"] == "small_writes"):
        count = copies[write["digest"]]
        if succeeded(write):
            finding.expect("acknowledged", count == 1 and _is_logged(history, write), f"logged {count} times", write)
        else:
            finding.expect("not acknowledged", count <= 1, f"logged {count} times", write)


def monitoring(history, finding):
    finding.needs("let in", "turned away")
    for note in (note for note in history.notes if note["note"] == "monitoring" and note["status"]):
        kind, statuses = ("let in", [200]) if note["allowed"] else ("turned away", [401, 403])
        finding.expect(kind, note["status"] in statuses, f"expected one of {statuses}", note)


CHECKS = [at_the_bound, small_writes, monitoring]
