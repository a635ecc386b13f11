"""The check of what `drives` does. `recovers` and `durable` judge those faults too."""

FAULTS = ("lost", "unmounted", "swapped within a server", "swapped between servers", "retired")


def drives(history, finding):
    finding.needs(*(f"MB {fault}" for fault in FAULTS), "states shown", "foreign or empty drives", "values read afterwards")
    for note in history.notes:
        if note["note"] == "drives":
            finding.evidence[f"MB {note['fault']}"] += note["bytes"] // 10**6
        elif note["note"] == "drive-state":
            finding.expect("states shown", note["state"] == note["wanted"], "it did not get there in time", note)
        elif note["note"] == "foreign-drive":
            finding.expect("foreign or empty drives", not note["changed"], "the server wrote to it", note)
    reads = (r for r in history.requests if r["phase"].startswith("probe-drives") and r["op"] == "get")
    for read in {(r["phase"], r["key"]): r for r in reads}.values():
        write = history.authors.get(history.version(read["key"], history.last), {})
        right = "got_digest" in read and read["got_digest"] == write.get("content", write.get("digest"))
        finding.expect("values read afterwards", right, "it was unreadable, or not what was written", read)


CHECKS = [drives]
