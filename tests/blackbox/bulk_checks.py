"""The checks of what `slow` and `fan_out` do, beyond what `checks` demands of every read and write."""

import collections

from history import refused
from recorder import succeeded
from restarts import SERVICE_S
from values import digest, written_by

READ_MEMORY_BYTES = 128 << 20
WRITE_MEMORY_BYTES = 96 << 20
OUTAGES = ["no-majority", "set-down", "no-shares", "no-drives"]
NOTICED_NS = 60 * 10**9


def slow_downloads(history, finding):
    finding.needs("whole", "cut short", "crowds of over twice the memory")
    crowds = collections.Counter()
    for read in (r for r in history.requests if r["op"] == "get" and r.get("stalled") and succeeded(r)):
        write = history.authors.get(read.get("position"), {})
        wanted = written_by(write) if "digest" in write else b""
        if "range" in read:
            wanted = wanted[read["range"][0] : read["range"][1] + 1]
        kind, size = ("whole", read["got_size"]) if "got_size" in read else ("cut short", read["cut_size"])
        announced = wanted and read["length"] == len(wanted) and read.get("etag") == write["digest"]
        right = announced and read.get("got_digest", read.get("cut_digest")) == digest(wanted[:size])
        finding.expect(kind, right, "these are not the first bytes of the value that it announced", read)
        if kind == "cut short" and any(note["note"] == "upkeep" for note in history.notes):
            finding.expect("causes of cuts", _has_cause(history, read), "no fault explains it", read)
        crowds[read["phase"]] += len(wanted)
    finding.evidence["crowds of over twice the memory"] = sum(size > 2 * READ_MEMORY_BYTES for size in crowds.values())


def _has_cause(history, read):
    """Only `run` knows the faults. One counts from 20 s before the download, since service may take so long to return.

    A value that has died is still finished, unless a fault of some server may have cost the download its leases.
    """
    successor = history.authors.get(history.next_change(read["key"], read["position"]))
    has_died = successor and successor["begin"] < read["closed"]
    since, until = read["begin"] - SERVICE_S * 10**9, read["closed"]
    for note in history.notes:
        if note["note"] == "signal" and since < note["at"] < until and (has_died or note["beyond"] or read["endpoint"] in note["endpoints"]):
            return True
        # An exit is noted only when the checker comes round to it.
        if note["note"] in ("exit", "drained") and note.get("endpoint") == read["endpoint"] and 0 < note["at"] - read["begin"] < NOTICED_NS:
            return True
    return any(begin < until and since < end for kind in OUTAGES for begin, end in history.windows(kind))


def slow_uploads(history, finding):
    """An upload is known by its key, which nothing else puts. So a part of one is noticed as well as the whole."""
    finding.needs("read back", "abandoned", "refused", "crowds of over half the memory")
    logged, crowds = set(history.digests.values()), collections.Counter()
    uploads = {write["key"]: write for write in history.writes if write.get("stalled")}
    reads = collections.defaultdict(list)
    for read in (r for r in history.requests if "got_digest" in r):
        author = history.authors.get(read.get("at") or read.get("position"), {})
        for key in {read.get("key"), author.get("key")} & uploads.keys():
            reads[key].append(read)
    for key, write in uploads.items():
        puts = [history.log[p] for p in history.changes.get(key, []) if history.log[p]["op"] == "put"]
        stored = [(history.digests.get(put["position"]), put.get("size")) for put in puts]
        whole = [(write["digest"], write["size"])]
        if write.get("abandoned") or write.get("wrong_md5") or refused(write):
            kind = "never sent" if write.get("sent") is False else "abandoned" if write.get("abandoned") else "refused"
            happened = succeeded(write) or write["digest"] in logged or stored or reads[key]
            finding.expect(kind, not happened, "it should have left nothing, yet it took effect", write)
        elif succeeded(write):
            finding.expect("acknowledged", stored == whole, f"the log holds {stored} under its key", write)
            finding.evidence["acknowledged and never read"] += not reads[key]
            crowds[write["phase"]] += write["size"]
        else:
            all_or_nothing = stored == whole or not (stored or reads[key])
            finding.expect("in doubt", all_or_nothing, f"the log holds {stored} under its key", write)
        for read in reads[key]:
            first, last = read.get("range", (0, write["size"]))
            right = read["got_digest"] == digest(written_by(write, first, last))
            finding.expect("ranges" if "range" in read else "read back", right, "other bytes were sent", read)
    finding.evidence["crowds of over half the memory"] = sum(size > WRITE_MEMORY_BYTES / 2 for size in crowds.values())


def fan_out(history, finding):
    finding.needs("packs sent by fan-out", "values read with one holder left")
    finding.evidence["packs sent by fan-out"] = sum(note["packs"] for note in history.notes if note["note"] == "fanned_out")
    lost_at = max((note["at"] for note in history.notes if note["note"] == "holders-lost"), default=0)
    read = {(r.get("key"), r.get("got_digest")) for r in history.requests if r["phase"].startswith("probe-fanned-out")}
    windows = list(history.windows("minority-down"))
    for write in (w for w in history.writes if w["phase"] == "fan_out" and succeeded(w) and w["end"] < lost_at):
        inside = any(begin < write["begin"] and write["end"] < end for begin, end in windows)
        kind = "values read with one holder left" if inside else "values written as the holders were struck"
        finding.expect(kind, (write["key"], write["digest"]) in read, "it was not read back", write)


CHECKS = [slow_downloads, slow_uploads, fan_out]
