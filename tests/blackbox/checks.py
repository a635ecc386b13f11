"""One check per promise of PROMISES.md. Each counts its evidence, and passes only if it has some."""

import collections
import itertools

import aimed_checks
import bulk_checks
import drill_checks
import drive_checks
import encoder_checks
import feature_checks
import given_up_checks
import linearize
import live_checks
import origin_checks
import restart_checks
import restore_checks
import stream_checks
import time_checks
import upkeep_checks
import vault_checks
import video_checks
from finding import Finding
from history import UNORDERED, refused
from readback import live_entries
from recorder import succeeded, undecided
from restarts import SERVICE_S
from values import digest, written_by
from vault_model import model_of

DISK_LIMIT = 2.5
DISK_MIN_LIVE_BYTES = 2e9


def durable(history, finding):
    finding.needs("acknowledged writes", "live values read at the end")
    for write in history.writes:
        if succeeded(write):
            position = write.get("position")
            kept = position in history.log and _describes(history, position, write)
            finding.expect("acknowledged writes", kept, f"the log holds {history.log.get(position)} there", write)
    whole_reads = [r for r in history.requests if r["phase"] == "final" and "got_digest" in r]
    read = {r.get("at") or r.get("position") for r in whole_reads}
    for position in history.live():
        finding.expect("live values read at the end", position in read, "not read back", history.log[position])


def _describes(history, position, write):
    entry = history.log[position]
    if (entry["op"], entry.get("key")) != (write["op"], write.get("key")):
        return False
    if "key" in write and entry.get("bucket") != history.bucket:
        return False
    logged = (history.digests.get(position), entry.get("size"))
    return write["op"] == "delete" or ("digest" in write and logged == (write["digest"], write["size"]))


def unaltered(history, finding):
    finding.needs("whole values", "ranges", "heads")
    for read in history.requests:
        if "malformed" in read:
            finding.expect("malformed answers", False, "the answer cannot be parsed", read)
        if "got_size" not in read:
            continue
        write = history.authors.get(read.get("at") or read.get("position"), {})
        if "digest" not in write:
            finding.expect("whole values", False, "no value was written at that position", read)
            continue
        kind, wanted = "whole values", (200, write.get("content", write["digest"]), write["size"])
        if read["op"] == "head":
            kind, wanted = "heads", (200, None, write["size"])
        elif "range" in read:
            part = written_by(write, *read["range"])
            kind, wanted = "ranges", (206, digest(part), len(part))
        same = (read["status"], read.get("got_digest"), read["got_size"]) == wanted
        same_etag = read["op"] == "value_at" or read.get("etag") == write["digest"]
        finding.expect(kind, same and same_etag, f"expected {wanted}", read)


def survives(history, finding):
    """Within the limit of failures, no sound server's service stops for 20 s, even by shedding or silence. Refusals end within 20 s of a probe's start, and on each server once it has taken a write."""
    finding.needs("reads with servers down", "windows with writes acknowledged", "answers with F down and service resumed")
    last_attempts, beginnings = {}, {}
    for read in history.requests:
        if read["phase"].startswith("probe"):
            if read["begin"] > beginnings.setdefault(read["phase"], read["begin"]) + SERVICE_S * 10**9:
                finding.expect("late attempts of probes", not _is_unavailable(read), f"refused after {SERVICE_S} s", read)
            last_attempts[read["phase"], read["op"], read.get("key") or read.get("at") or read.get("from")] = read
    cut_short = max(beginnings, key=beginnings.get, default=None) if history.interrupted else None
    for read in last_attempts.values():
        if read["phase"] == cut_short and undecided(read):
            continue  # It might have been tried again.
        if read["op"] == "put":
            finding.expect("writes through a set without a majority", succeeded(read), "never taken", read)
        else:
            finding.expect("reads with servers down", succeeded(read), "unreadable with a majority up", read)
    for begin, end in [*history.windows("minority-down"), *history.windows("set-down")]:
        served = any(begin < w["begin"] and w["end"] < end and succeeded(w) for w in history.writes)
        window = {"begin": begin, "end": end}
        finding.expect("windows with writes acknowledged", served, "a majority was up but took no write", window)
    for begin, end in history.windows("steady"):
        requests, resumed = [r for r in history.requests if begin < r["begin"] and r["end"] < end and r["status"]], {}
        sound = next((n.get("sound", []) for n in history.notes if (n["note"], n["at"]) == ("steady-begin", begin)), [])
        for op, endpoint in itertools.product(("get", "put"), (None, *sound)):
            served = (r for r in requests if r["op"] == op and succeeded(r) and endpoint in (None, r["endpoint"]))
            moments = [begin, *sorted(r["end"] for r in served), end]
            gap_s = max(later - earlier for earlier, later in itertools.pairwise(moments)) / 1e9
            finding.expect("longest waits with F down", gap_s <= SERVICE_S, f"no {op} succeeded through {endpoint or 'any server'} for {gap_s:.1f} s", {"begin": begin, "end": end})
        for write in (r for r in requests if r["op"] == "put" and succeeded(r)):
            resumed.setdefault(write["endpoint"], write["end"])
        for request in (r for r in requests if r["begin"] > resumed.get(r["endpoint"], end) and not _lost_its_source(history, r)):
            reason = "refused with at most F down"
            finding.expect("answers with F down and service resumed", not _is_unavailable(request), reason, request)
        for endpoint in sound:
            asked = [r for r in history.requests if r["endpoint"] == endpoint and resumed.get(endpoint, end) < r["begin"] and r["end"] < end]
            given_up_checks.few_of(asked, finding, {"begin": begin, "end": end, "endpoint": endpoint})
    given_up_checks.none_of_the_video(history, finding)


def _lost_its_source(history, request):
    """A copy may store nothing if its source is written meanwhile."""
    rivals = (history.authors.get(position) for position in history.changes.get(request.get("source"), []))
    return any(w and w["begin"] < request["end"] and request["begin"] < w["end"] for w in rivals)


def _is_unavailable(request):
    """To shed load is something else."""
    return (request["status"] or 0) >= 500 and not refused(request)


def _expect_placed(history, finding, kind, request):
    reason = linearize.unplaced(history).get(id(request))
    finding.expect(kind, reason is None, reason, request)


def linearizable(history, finding):
    finding.needs("put", "delete", "append", "get", "head", "list", "log", "value_at")
    authors = set(map(id, history.authors.values()))
    for request in history.requests:
        if linearize.observes(request) or id(request) in authors:
            _expect_placed(history, finding, request["op"], request)


def conditions(history, finding):
    finding.needs("took effect", "refused")
    for position, put in history.authors.items():
        if "if_match" in put or "if_absent" in put:
            before = history.version(put["key"], position - 1)
            reason = f"took effect at {position} over the version at {before}"
            finding.expect("took effect", history.condition_holds(put, before), reason, put)
    for put in history.writes:
        if put["status"] == 412:
            _expect_placed(history, finding, "refused", put)


def one_order(history, finding):
    finding.needs("entries compared", "further servers that gave the whole log")
    for position in range(history.first, history.last + 1):
        finding.expect("positions", position in history.log, "a gap in the log", {"position": position})
    seen_by = collections.defaultdict(set)
    for read in history.log_reads:
        for position, entry in enumerate(read["entries"], read["from"]):
            same = entry["position"] == position and entry == history.log.get(position)
            subject = {**read, "entries": [entry]}
            finding.expect("entries compared", same, f"expected {history.log.get(position)}", subject)
            if read["phase"] == "final":
                seen_by[read["endpoint"]].add(position)
    whole = sum(len(positions) == len(history.log) for positions in seen_by.values())
    finding.evidence["further servers that gave the whole log"] = max(0, whole - 1)
    holders = {}
    for write in history.writes:
        if "position" in write:
            identity = (write.get("digest", id(write)), write.get("key"))
            alone = holders.setdefault(write["position"], identity) == identity
            finding.expect("positions handed out", alone, "another write was given this position", write)


def refusals(history, finding):
    finding.needs("writes answered 4xx")
    logged = {history.digests.get(position) for position in history.log}
    for write in history.writes:
        if "digest" in write and "source" not in write and all(map(refused, history.attempts[write["digest"]])):
            kind = {0: "writes never sent", 4: "writes answered 4xx", 5: "writes shed"}[(write["status"] or 0) // 100]
            finding.expect(kind, write["digest"] not in logged, "it is in the log", write)
        if write.get("wrong_md5"):
            finding.expect("wrong Content-MD5", write["digest"] not in logged, "it is in the log", write)


def at_most_once(history, finding):
    finding.needs("writes in doubt", "appends retried")
    counts = collections.Counter(history.digests.get(p) for p in history.log if "source" not in history.authors.get(p, {}))
    for value_digest, attempts in history.attempts.items():
        doubtful = any(undecided(attempt) and not refused(attempt) for attempt in attempts)
        kind = "appends retried" if len(attempts) > 1 else "writes in doubt" if doubtful else "other writes"
        if "parts" in attempts[0]:
            kind = "completions"
        answers = {attempt["position"] for attempt in attempts if "position" in attempt}
        reason = f"in the log {counts[value_digest]} times, answered with {sorted(answers)}"
        finding.expect(kind, counts[value_digest] <= 1 and len(answers) <= 1, reason, attempts[-1])
        finding.evidence["in doubt and took effect"] += doubtful and counts[value_digest] > 0
    for position, entry in history.own_log.items():
        asked = position in history.authors and _describes(history, position, history.authors[position])
        if not history.is_expiry(position):
            finding.expect("entries traced to a request", asked, "no request accounts for this entry", entry)


def no_false_404(history, finding):
    finding.needs("404 and 410 answers", "reads refused with 5xx")
    for request in history.requests:
        if request["status"] in (404, 410) and linearize.observes(request):
            _expect_placed(history, finding, "404 and 410 answers", request)
        elif request["op"] in ("get", "head", "value_at") and (request["status"] or 0) >= 500:
            finding.evidence["reads refused with 5xx"] += 1


def needs_majority(history, finding):
    finding.needs("reads that reached a server", "writes that reached a server")
    for begin, end in history.windows("no-majority"):
        for request in history.requests:
            if begin < request["begin"] < end and request.get("sent", True):
                kind = "writes" if request["op"] in ("put", "delete", "append", *UNORDERED) else "reads"
                answered = (linearize.observes(request) or succeeded(request)) and request["end"] < end
                finding.expect(f"{kind} that reached a server", not answered, "answered without a majority", request)
    for note in history.notes:
        if note["note"] == "beyond-repair":
            admitted = not note["healthy"] and (note["status"] or {}).get("problem")
            finding.expect("servers asked with too many disks lost", admitted, "it does not say so", note)


def disk(history, finding):
    finding.needs("measurements within the promise's terms")
    sizes = [history.log[position].get("size", 0) for position in history.live()]
    sizes += [entry["size"] for entry in live_entries(history.video)]
    vault = model_of(history)
    sizes += [entry.get("size", 0) for version, entry in vault.made.items() if version not in vault.removed]
    live_bytes, large_bytes = sum(sizes), sum(size for size in sizes if size >= 64_000)
    for note in [note for note in history.notes if note["note"] == "disk"][-1:]:
        ratio = round(note["disk_bytes"] / max(1, live_bytes), 3)
        finding.evidence.update({"live MB": live_bytes // 10**6, "disk / live": ratio})
        subject = {name: fact for name, fact in note.items() if name != "status"}
        finding.expect("waits to settle", note["settled"], "the cluster did not settle in time", subject)
        if note["settled"] and note["down"] < 5 and large_bytes >= max(DISK_MIN_LIVE_BYTES, 0.99 * live_bytes):
            finding.expect("measurements within the promise's terms", ratio < DISK_LIMIT, f"{ratio}x", subject)


def recovers(history, finding):
    """Only `run` can tell: it knows which servers it stopped and which stopped by themselves.

    Each harm that the checker did excuses one orderly exit. A panic or a signal is never excused.
    """
    finding.needs("servers back in service")
    for note in history.notes:
        if note["note"] == "recovery":
            finding.expect("servers back in service", note["recovered"], "not back in service in time", note)
        elif note["note"] == "exit":
            is_orderly = note["status"] in (0, 1) and not any("panicked" in line for line in note["said"])
            reason = "it crashed" if note["harm"] else "nothing was done to it since it last stopped"
            finding.expect("servers that stopped unasked", note["harm"] and is_orderly, reason, note)


CHECKS = [
    durable, unaltered, survives, linearizable, conditions, one_order, refusals, at_most_once, no_false_404,
    needs_majority, disk, recovers, *feature_checks.CHECKS, *bulk_checks.CHECKS, *aimed_checks.CHECKS,
    *restart_checks.CHECKS, *upkeep_checks.CHECKS, *live_checks.CHECKS, *drive_checks.CHECKS,
    *drill_checks.CHECKS, *encoder_checks.CHECKS, *restore_checks.CHECKS, *stream_checks.CHECKS, *origin_checks.CHECKS, *video_checks.CHECKS,
    *vault_checks.CHECKS, *time_checks.CHECKS,
]  # fmt: skip
USUAL = [promise.__name__ for promise in CHECKS if promise not in video_checks.CHECKS]
NEED_NO_LOG = (survives, needs_majority, recovers, restart_checks.comes_back, restart_checks.hidden_logs, drill_checks.advice)


def check(history):
    findings = {promise.__name__: Finding() for promise in CHECKS}
    is_unread = history.interrupted and not any(note["note"] == "read-back" for note in history.notes)
    for promise in CHECKS if history.complete and not is_unread else NEED_NO_LOG:
        promise(history, findings[promise.__name__])
    if not is_unread:
        findings["durable"].expect("final logs", history.complete, "the log could not be read back to its end", {})
    return findings
