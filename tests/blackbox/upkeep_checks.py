"""The checks of merging and of catching up. The metrics show that each took place, and the answers that it did no harm."""

import bisect

import linearize
from recorder import succeeded

SECOND = 10**9
MERGED_AGE_NS = 20 * SECOND
"""Several times the `merge_after_ms` of `run`. Nothing outside says which values have moved."""
LAG_NS = 5 * SECOND


def _notes(history, kind):
    return [note for note in history.notes if note["note"] == kind]


def merging(history, finding):
    finding.needs("MB merged", "MB merged with F down", "old values read")
    samples, outages = _notes(history, "upkeep"), list(history.windows("minority-down"))
    in_outages = [n for n in samples if any(begin + 2 * SECOND < n["at"] < end for begin, end in outages)]
    for kind, notes in (("MB merged", samples), ("MB merged with F down", in_outages)):
        finding.evidence[kind] = sum(note.get("merged_bytes_total", 0) for note in notes) // 10**6
    for kind, counter in (("pages searched", "searched_pages_total"), ("volumes given up", "abandoned_volumes_total")):
        finding.evidence[kind] = sum(note.get(counter, 0) for note in samples)
    puts = ((p, w) for p, w in history.authors.items() if w["op"] == "put" and succeeded(w) and "parts" not in w)
    lasting = {put["key"]: (position, put) for position, put in puts if history.changes[put["key"]] == [position]}
    for read in history.requests:
        position, put = lasting.get(read.get("key"), (None, None))
        if put and read["op"] == "get" and read["begin"] > put["end"] + MERGED_AGE_NS:
            if read["status"] == 404 or ("got_digest" in read and "range" not in read):
                same = (read.get("position"), read.get("got_digest")) == (position, put["digest"])
                finding.expect("old values read", same, f"expected the value at {position}", read)


def snapshots(history, finding):
    finding.needs("voters that copied one", "after a source was killed", "spells of rotten archives", "lines", "listings")
    copied = sum(note.get("snapshot_received_bytes_total", 0) for note in _notes(history, "upkeep"))
    finding.evidence["MB copied"] = copied // 10**6
    for note in _notes(history, "copied"):
        finding.evidence["voters that copied one"] += note["snapshot_bytes"] > 0
        finding.evidence["after a source was killed"] += note["snapshot_bytes"] > 0 and note["source_killed"]
    finding.evidence["spells of rotten archives"] = sum(n["snapshot_bytes"] > 0 for n in _notes(history, "overtaken"))
    _expect_the_same_index(history, finding, "probe-copied")


def archive(history, finding):
    finding.needs("replayed after a kill", "replayed after a pause", "lines", "listings")
    for note in _notes(history, "replayed"):
        kind = f"replayed after a {note['fault']}" if note["archived_bytes"] else "returns without an archive"
        finding.expect(kind, not note["snapshot_bytes"], "it needed a snapshot after a short absence", note)
    _expect_the_same_index(history, finding, "probe-replayed")


def _expect_the_same_index(history, finding, phase):
    unplaced = linearize.unplaced(history)
    for read in (r for r in history.requests if r["phase"].startswith(phase) and succeeded(r)):
        for position, entry in enumerate(read.get("entries", []), read.get("from", 0)):
            finding.expect("lines", entry == history.log.get(position), f"expected {history.log.get(position)}", entry)
        if read["op"] == "list":
            finding.expect("listings", id(read) not in unplaced, unplaced.get(id(read)), read)


def lagging(history, finding):
    """Whatever was acknowledged had been applied by a peer. `missed` is how far the peers were at its return."""
    finding.needs("behind and not up", "up")
    acknowledged = sorted((write["end"], write["position"]) for write in history.writes if "position" in write)
    for note in _notes(history, "catching-up"):
        older = acknowledged[: bisect.bisect_left(acknowledged, (note["at"] - LAG_NS,))]
        due = min(note["missed"], max((position for _, position in older), default=0))
        if note["up"]:
            finding.expect("up", note["position"] >= due, f"it called itself up before it reached {due}", note)
        else:
            finding.evidence["behind and not up"] += note["position"] < due
    finding.evidence["seen as `lagging`"] = sum(note["lagging"] for note in _notes(history, "catching-up"))


CHECKS = [merging, snapshots, archive, lagging]
