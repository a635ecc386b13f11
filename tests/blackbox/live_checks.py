"""The checks of what `live` does, beyond what `checks` demands of every read and write, and of the buckets' usage."""

import collections
import math

import linearize
from feature_checks import CLOCK_SKEW_NS, SECOND, WITHDRAWAL_NS
from live import PACK_BYTES
from recorder import succeeded
from values import digest, written_by


def large_segments(history, finding):
    finding.needs("whole", "ranges", "ranges longer than a pack", "reads during an overwrite", "refused")
    logged = set(history.digests.values())
    for request in (r for r in history.requests if r.get("key", "").startswith(("large/", "keep/large/"))):
        if request["op"] == "put" and request["status"] in (400, 412):
            finding.expect("refused", request["digest"] not in logged, "it is in the log", request)
        elif request["op"] == "get" and request["status"] == 416:
            short = any(write["size"] <= request["range"][0] for write in _held_during(history, request))
            finding.expect("ranges past the end", short, "the key held no value that short meanwhile", request)
        elif "got_digest" in request:
            _expect_one_value(history, finding, request)


def _expect_one_value(history, finding, read):
    write = history.authors.get(read.get("position"), {})
    first, last = read.get("range", (0, write.get("size", 0)))
    wanted = written_by(write, first, last) if "digest" in write else None
    right = wanted is not None and digest(wanted) == read["got_digest"]
    finding.expect("ranges" if "range" in read else "whole", right, "these are not the bytes of that position", read)
    finding.evidence["ranges longer than a pack"] += "range" in read and read["got_size"] > PACK_BYTES
    if right and (successor := history.authors.get(history.next_change(read["key"], read["position"]))):
        finding.evidence["reads during an overwrite"] += successor["begin"] < read["end"]


def _held_during(history, read):
    """The writes whose values the key may have held while the read ran."""
    for position in history.changes.get(read["key"], []):
        write = history.authors.get(position, {})
        successor = history.authors.get(history.next_change(read["key"], position))
        replaced = successor and succeeded(successor) and successor["end"] < read["begin"]
        if "size" in write and write["begin"] < read["end"] and not replaced:
            yield write


def _token_lives(history):
    """For each token: the time until which it is surely good, and those from which it is expired, or revoked."""
    lives = {}
    for request in history.requests:
        if request["op"] == "grant" and "lifetime_s" in request and succeeded(request):
            lifetime = request["lifetime_s"] * SECOND
            good, expired = request["begin"] + lifetime - CLOCK_SKEW_NS, request["end"] + lifetime + CLOCK_SKEW_NS
            lives[request["right"]] = {"good": good, "expired": expired, "revoked": math.inf}
        elif request["op"] == "revoke" and (life := lives.get(request["right"])):
            life["good"] = min(life["good"], request["begin"])
            if succeeded(request) or request.get("error") == "NoSuchCredential":
                life["revoked"] = min(life["revoked"], request["end"])
    return lives


def waiting_reads(history, finding):
    finding.needs("woken by a new key", "woken by a change", "timed out", "revoked meanwhile", "expired meanwhile")
    lives, changes = _token_lives(history), collections.defaultdict(list)
    for write in history.writes:
        if write["op"] == "put":
            changes[write["key"]].append(write)
    for read in (r for r in history.requests if "wait_s" in r and r["status"]):
        puts = [put for put in changes[read["key"]] if put["digest"] != read.get("unless")]
        due = read["begin"] + read["wait_s"] * SECOND
        if read["status"] in (304, 404):
            finding.expect("timed out", read["end"] >= due - CLOCK_SKEW_NS, "it did not wait", read)
            missed = any(succeeded(put) and put["end"] < due - CLOCK_SKEW_NS for put in puts)
            finding.expect("not woken", not missed, "a put was acknowledged before its time ran out", read)
        elif succeeded(read):
            finding.expect("answered", read.get("etag") != read.get("unless"), "this is the version that it had", read)
            if any(read["begin"] < put["begin"] for put in puts):
                cause = "a change" if "unless" in read else "a new key"
                finding.evidence[f"woken by {cause}" if read["end"] < due else "woken only when the time was up"] += 1
        for fate in ("revoked", "expired") if "waits_with" in read else ():
            if puts and read["begin"] < lives[read["waits_with"]][fate] < puts[0]["begin"]:
                finding.expect(f"{fate} meanwhile", not succeeded(read), f"it saw a put after its token was {fate}", read)


def tokens(history, finding):
    kinds = ("honoured", "tried after expiry", "tried after revocation", "altered or beyond its prefix")
    finding.needs(*(f"{scheme} {kind}" for scheme in ("Bearer", "Basic") for kind in kinds))
    lives, logged = _token_lives(history), set(history.digests.values())
    for use in (r for r in history.requests if "token" in r and r.get("sent", True)):
        life, scheme = lives[use["token"]], use["scheme"]
        honoured = linearize.observes(use) or use.get("digest") in logged
        if use.get("forbidden"):
            finding.expect(f"{scheme} altered or beyond its prefix", not honoured, "it was honoured", use)
        elif use["begin"] > life["expired"]:
            finding.expect(f"{scheme} tried after expiry", not honoured, "it was honoured", use)
        elif use["begin"] > life["revoked"] + WITHDRAWAL_NS["token"]:
            finding.expect(f"{scheme} tried after revocation", not honoured, "it was honoured", use)
        elif use["end"] < life["good"]:
            finding.expect("tried while good", use["status"] not in (401, 403), "a good one was refused", use)
            finding.evidence[f"{scheme} honoured"] += honoured


def usage(history, finding):
    """A server may be behind, so under load any state of the log will do. At rest only the last will."""
    finding.needs("under load", "at rest")
    sizes, total, last_held = {}, 0, {(0, 0): history.first}
    for position, entry in history.own_log.items():
        if key := entry.get("key"):
            total -= sizes.pop(key, 0)
            if entry["op"] == "put":
                sizes[key] = entry.get("size", 0)
                total += sizes[key]
        last_held[len(sizes), total] = position
    acknowledged = max((write.get("position", 0) for write in history.writes), default=0)
    for note in (note for note in history.notes if note["note"] == "usage"):
        position = last_held.get((note["objects"], note["bytes"]))
        if note["at_rest"]:
            current = position is not None and position >= acknowledged
            finding.expect("at rest", current, f"the bucket holds {len(sizes)} objects and {total} bytes", note)
        else:
            finding.expect("under load", position is not None, "the bucket never held that", note)


CHECKS = [large_segments, waiting_reads, tokens, usage]
