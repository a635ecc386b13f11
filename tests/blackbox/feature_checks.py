"""The checks of what `features` and `operations` do, beyond what `checks` demands of every read and write."""

import bisect
import collections
import itertools
import math

import linearize
from history import UPLOAD_STEPS, refused
from recorder import succeeded

SECOND = 10**9
CLOCK_SKEW_NS = SECOND // 4
WITHDRAWAL_NS = {"key": 4 * SECOND, "token": 4 * SECOND, "opening": 5 * SECOND}


def uploads(history, finding):
    finding.needs("completions", "completions repeated", "completions after an abort", "objects read")
    completed, aborted = set(), set()
    for request in history.requests:
        if request["op"] in UPLOAD_STEPS and succeeded(request):
            right = "position" not in request and (request["op"] != "part" or request.get("etag") == request["digest"])
            finding.expect("other steps", right, "it took a position, or has the wrong ETag", request)
        if request["op"] == "part":
            finding.expect("parts", request["status"] != 404, "the upload was forgotten", request)
        if request["op"] == "abort" and request["status"] in (204, 404):
            aborted.add(request["upload"])
        if request["op"] == "put" and "upload" in request:
            if request["upload"] in aborted:
                happened = succeeded(request) or request["key"] in history.changes
                finding.expect("completions after an abort", not happened, "it was completed", request)
            elif not request["aborted"]:
                kind = "completions repeated" if request["upload"] in completed else "completions"
                right = request.get("etag") == request["digest"] if succeeded(request) else not _denied(request)
                finding.expect(kind, right, "every part was acknowledged, and the ETag follows from them", request)
                completed.add(request["upload"])
        elif request["op"] == "get" and succeeded(request):
            finding.evidence["objects read"] += "parts" in history.authors.get(request.get("position"), {})


def _denied(request):
    return 400 <= (request["status"] or 0) < 500


def copies(history, finding):
    finding.needs("took effect")
    unplaced = {id(request): reason for request, reason in linearize.violations(history)}
    for copy in history.copies:
        puts = [p for p in history.changes.get(copy["key"], []) if history.log[p]["op"] == "put"]
        if refused(copy):
            finding.expect("refused", not puts and id(copy) not in unplaced, "it happened, or its source was there", copy)
        elif puts or succeeded(copy):
            once = len(puts) == 1 and "digest" in copy and copy.get("etag", copy["digest"]) == copy["digest"]
            reason = unplaced.get(id(copy), f"in the log at {puts}, with another value or not once")
            finding.expect("took effect", once and id(copy) not in unplaced, reason, copy)


def batches(history, finding):
    finding.needs("answered")
    for batch in (request for request in history.requests if request["op"] == "delete_objects"):
        positions = [p for key in batch["keys"] for p in history.changes.get(key, []) if history.log[p]["op"] == "delete"]
        last = batch.get("position", max(positions, default=0))
        together = sorted(positions) == list(range(last - len(batch["keys"]) + 1, last + 1))
        if succeeded(batch):
            right = together and "position" in batch and sorted(batch["deleted"]) == sorted(batch["keys"])
            finding.expect("answered", right, f"its deletes are at {positions}", batch)
        else:
            whole = not positions or (together and not refused(batch))
            finding.expect("refused or in doubt", whole, f"its deletes are at {positions}", batch)


def expiry(history, finding):
    """A value cannot have been old before the request that wrote it was, nor expire after its end was seen."""
    finding.needs("expiries", "values overwritten instead")
    seen_by = _first_seen(history)
    led = [note for note in history.notes if note["note"] == "upkeep" and note["term"]]
    elections = [(old["position"], new["position"]) for old, new in zip(led, led[1:]) if old["term"] < new["term"]]
    if led:
        finding.needs("expiries by a later leader")
    for position, entry in history.own_log.items():
        key = entry.get("key") or ""
        before = history.version(key, position - 1)
        if history.is_expiry(position):
            age_ns = seen_by(position) - history.authors[before]["begin"] if before in history.authors else -math.inf
            old = age_ns >= history.expiry["seconds"] * SECOND - CLOCK_SKEW_NS
            finding.expect("expiries", old, f"the value at {before} was at most {age_ns / SECOND:.2f} s old", entry)
            inherited = before and any(before <= old and new < position for old, new in elections)
            finding.evidence["expiries by a later leader"] += bool(inherited)
        elif entry["op"] == "delete":
            finding.expect("other deletes", position in history.authors, "nobody asked, and no rule covers it", entry)
        elif history.expires(key):
            finding.evidence["values overwritten instead"] += before is not None
            finding.expect("covered values", history.next_change(key, position), "it never expired", entry)


def _first_seen(history):
    """A function from a position to the time by which it is known to have existed."""
    ends = sorted((r["position"], r["end"]) for r in history.requests if "position" in r)
    earliest = list(itertools.accumulate((end for _, end in reversed(ends)), min, initial=math.inf))[::-1]
    return lambda position: earliest[bisect.bisect_left(ends, (position, 0))]


def follows(history, finding):
    finding.needs("lines")
    for follow in (read for read in history.log_reads if read.get("follow")):
        for position, entry in enumerate(follow["entries"], follow["from"]):
            finding.expect("lines", entry == history.log.get(position), f"expected position {position}", entry)


def rights(history, finding):
    finding.needs(*(f"{kind}s {when}" for kind in WITHDRAWAL_NS for when in ("honoured", "tried too late")))
    kinds = {r["right"]: r["kind"] for r in history.requests if r["op"] == "grant" and succeeded(r)}
    asked, withdrawn = collections.defaultdict(lambda: math.inf), collections.defaultdict(lambda: math.inf)
    for request in (r for r in history.requests if r["op"] == "revoke"):
        asked[request["right"]] = min(asked[request["right"]], request["begin"])
        if succeeded(request) or request.get("error") == "NoSuchCredential":
            withdrawn[request["right"]] = min(withdrawn[request["right"]], request["end"])
    logged = set(history.digests.values())
    for use in (r for r in history.requests if r["op"] in ("get", "put") and "right" in r and r.get("sent", True)):
        right, kind = use["right"], kinds[use["right"]]
        honoured = linearize.observes(use) or use.get("digest") in logged
        if use.get("forbidden"):
            finding.expect("tried beyond their limits", not honoured, "it was honoured", use)
        elif use["begin"] > withdrawn[right] + WITHDRAWAL_NS[kind]:
            reason = f"honoured {(use['begin'] - withdrawn[right]) / SECOND:.1f} s after it was withdrawn"
            finding.expect(f"{kind}s tried too late", not honoured, reason, use)
        elif use["end"] < asked[right]:
            finding.evidence[f"{kind}s honoured"] += honoured
            if kind != "opening":  # An opening has no bound on when it takes effect.
                finding.expect("tried while good", use["status"] not in (401, 403), "a good one was refused", use)


def stops(history, finding):
    finding.needs("stopped", "requests of a client that retries")
    _expect_clean_exits(history, finding, "stopped")
    _expect_served(history, finding, "retrying", "requests of a client that retries")


def replacement(history, finding):
    finding.needs("replaced")
    _expect_clean_exits(history, finding, "replaced")


def sets(history, finding):
    finding.needs("requests through a new set", "sets removed", "drained")
    _expect_served(history, finding, "added", "requests through a new set")
    _expect_clean_exits(history, finding, "drained")
    for note in (note for note in history.notes if note["note"] == "drain"):
        finding.expect("new sets that took values", note["held_bytes"] > 0, "it took none", note)
        finding.expect("sets removed", note["phase"] == "removed", "the drain did not end in time", note)
        finding.evidence["MB to move"] += note["held_bytes"] // 10**6
    for note in (note for note in history.notes if note["note"] == "dedicated"):
        empty = (note["phase"], note["live_bytes"]) == ("voting", 0)
        finding.expect("first sets without values", empty, "the dedicated voters hold values", note)


def _expect_clean_exits(history, finding, kind):
    for note in (note for note in history.notes if note["note"] == kind):
        finding.expect(kind, note["status"] == 0, "it did not exit with 0 in time", note)


def _expect_served(history, finding, phase, kind):
    last_attempts = {(r["phase"], r["op"], r["key"]): r for r in history.requests if r["phase"].startswith(phase)}
    for request in last_attempts.values():
        finding.expect(kind, succeeded(request), "no retry got it through", request)


CHECKS = [uploads, copies, batches, expiry, follows, rights, stops, replacement, sets]
