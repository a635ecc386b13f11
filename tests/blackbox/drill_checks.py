"""The checks of conditional reads and of what the drills do, beyond what `checks` demands of every read and write."""

import conditional_model
import linearize
from conditional import BY_DATE, BY_ETAG


def _notes(history, kind):
    return [note for note in history.notes if note["note"] == kind]


def read_conditions(history, finding):
    finding.needs(*BY_ETAG, *BY_DATE, "by date after an overwrite", "by a date that two versions share")
    dates = {r["position"]: r["modified"] for r in history.requests if r.get("modified") and "position" in r}
    unplaced = linearize.unplaced(history)
    for read in (r for r in history.requests if r["op"] == "get_if" and linearize.observes(r)):
        finding.expect(read["condition"], id(read) not in unplaced, unplaced.get(id(read)), read)
        if read["condition"] in BY_DATE:
            finding.evidence["by date after an overwrite"] += conditional_model.is_dated_apart(history, read, read.get("position"))
            is_shared = read.get("position") != read["seen"] and dates.get(read.get("position"), "") == dates.get(read["seen"])
            finding.evidence["by a date that two versions share"] += is_shared


def advice(history, finding):
    """What is done on the strength of a yes is judged by `durable`, `survives` and `comes_back`."""
    finding.needs("answers of --wait-up")
    for note in _notes(history, "wait-up"):
        reason = "it vouched for servers that had not started" if note["said"] else "it never returned"
        finding.expect("answers of --wait-up", note["said"] == (not note["absent"]), reason, note)
    for note in _notes(history, "may-stop"):
        spare = note["tolerated"] - note["faults"]
        finding.expect("answers of may-stop", note["said"] == (note["count"] <= spare), f"{spare} could be spared", note)
        if note["spare"] is not None:
            finding.expect("counts of spare failures", note["spare"] <= spare, f"{spare} could be spared", note)


def mirror(history, finding):
    finding.needs("keys while it ran", "keys at rest")
    for note in _notes(history, "mirrored"):
        kind, complete = ("keys at rest", history.last) if note.get("at_rest") else ("keys while it ran", note["complete"])
        if note.get("at_rest"):
            finding.expect("runs to the end", note["status"] == 0, "it did not catch up", {"status": note["status"]})
        for key in {*history.keys, *note["copy"]}:
            positions = [complete, *(p for p in history.changes.get(key, []) if p > complete)]
            held = {history.digests.get(history.version(key, position)) for position in positions}
            subject = {"key": key, "etag": note["copy"].get(key)}
            finding.expect(kind, subject["etag"] in held, f"the source has not held that since {complete}", subject)
    for note in _notes(history, "mirror-misled"):
        finding.expect(f"copies after {note['after']}", not note["changed"], "it changed the only copies", note)


def recovery(history, finding):
    """A value may be gone only if the lost history had overwritten it, and then `lost` must list it."""
    finding.needs("keys read afterwards")
    for note in _notes(history, "recovered"):
        right = note["status"] == 200 and note["got"] in note["wanted"]
        admitted = note["freed"] and note["status"] in (503, None) and note["listed"]
        finding.expect("keys read afterwards", right or admitted, "its value was intact before the recovery", note)


def lost_values(history, finding):
    finding.needs("values asked for")
    for note in _notes(history, "after-losses"):
        statuses = (503, None) if note["listed"] else (200,)
        finding.expect("values asked for", note["status"] in statuses, "`lost` and the read disagree", note)


def as_documented(history, finding):
    finding.needs("outcomes")
    for note in _notes(history, "outcome"):
        finding.evidence["outcomes"] += 1
        finding.expect(note["what"], note["got"] in note["documented"], "the documents say otherwise", note)


def drills(history, finding):
    finding.needs("drills that ran to their end")
    finding.evidence["drills that ran to their end"] = len(_notes(history, "drilled"))
    for note in _notes(history, "felt"):
        finding.needs(note["what"])
        finding.evidence[note["what"]] += note["count"]


CHECKS = [read_conditions, advice, mirror, recovery, lost_values, as_documented, drills]
