"""The checks of what `vault` does: versions, locks, tags, quotas, and the log's fields and filters."""

import bisect
import collections
import itertools
import math
from datetime import datetime

from finding import Finding
from history import History, refused
from recorder import CAPPED_BUCKET, VAULT_BUCKET, succeeded, undecided
from vault import AGE_S, AGED, QUOTA, Line
from vault_model import WRITES, Model, id_of, model_of

CLOCKS_S = 0.25


def _time(entry: Line) -> float:
    return datetime.fromisoformat(entry["time"].replace("Z", "+00:00")).timestamp()


def _answered(history: History, *acts: str) -> list[Line]:
    return [r for r in history.vault if r["act"] in acts and not undecided(r)]


def versions(history: History, finding: Finding) -> None:
    finding.needs("acknowledged writes", "removals", "expiries", "reads", "listings", "versions read at the end")
    model = model_of(history)
    _match_writes(history, model, finding)
    for version, entry in model.removed.items():
        if entry.get("cause") == "expiry":
            finding.expect("expiries", _was_due(model, entry), "no rule covered it yet", entry)
        else:
            asked = any(w["act"] == "remove" and not w["forbidden"] for w in model.attempts[version])
            finding.expect("removals", asked, "nobody who may remove it asked for that", entry)
    for read in _answered(history, "get"):
        stacks = model.stacks(read["key"], *model.window(read))
        fits = any(_read_fits(model, read, stack) for stack in stacks)
        late = read["status"] == 404 and model.outran_the_log(read["key"], read) and read["id"] in stacks[-1][1:]
        finding.expect("reads", fits or late, f"the key had {stacks}", read)
    for read in _answered(history, "list"):
        stacks, ids = model.stacks(read["prefix"], *model.window(read)), read.get("ids", [None])
        if model.outran_the_log(read["prefix"], read):
            stacks = [stack[:1] + [v for v in stack[1:] if v in ids] for stack in stacks]
        finding.expect("listings", any(ids == (s[: len(ids)] if read.get("truncated") else s) for s in stacks), f"the key had {stacks}", read)
    read_at_the_end = {r["id"] for r in _answered(history, "get") if r["phase"] == "final"}
    for version, entry in model.made.items():
        if entry["op"] == "put" and version not in model.removed and not history.interrupted:
            finding.expect("versions read at the end", version in read_at_the_end, "not read back", entry)
    for begin, end in history.windows("no-majority"):
        for request in (r for r in history.vault if begin < r["begin"] and r["end"] < end):
            silent = undecided(request) or request.get("forbidden") or request["status"] in (400, 405)
            finding.expect("requests without a majority", silent, "answered without a majority", request)


def _match_writes(history: History, model: Model, finding: Finding) -> None:
    """Each acknowledged write has its line, and there are no more lines of a kind than requests that may have made them."""

    def asked(write: Line) -> tuple[object, ...]:
        return WRITES[write["act"]], write["bucket"], write["key"], write.get("id"), write.get("digest"), write.get("size")

    def logged(entry: Line) -> tuple[object, ...]:
        return tuple(map(entry.get, ("op", "bucket", "key", "version_id", "etag", "size")))

    for write in filter(succeeded, model.writes):
        entry = history.log.get(write.get("position"), {})
        floor, ceiling = model.window(write)
        if write["act"] == "remove" and "position" not in write:
            kept = model.removed.get(write["id"], {}).get("position", math.inf) <= ceiling
        elif "position" not in write:
            kept = any(logged(e) == asked(write) and floor < e["position"] <= ceiling for e in model.by_key[write["key"]])
        else:
            kept = logged(entry) == asked(write) and floor < write["position"]
        if kept and write["bucket"] == VAULT_BUCKET and write["act"] in ("put", "delete"):
            kept = write.get("got_id") == id_of(entry)
        finding.expect("acknowledged writes", kept and not write.get("forbidden"), f"after {floor}, the log holds {entry}", write)
    unused = collections.Counter(asked(write) for write in model.writes if not refused(write))
    for entry in history.log.values():
        if entry.get("bucket") in (VAULT_BUCKET, CAPPED_BUCKET) and "key" in entry and (entry["op"], entry.get("cause")) != ("delete_version", "expiry"):
            unused[logged(entry)] -= 1
            finding.expect("lines traced to a request", unused[logged(entry)] >= 0, "no request accounts for it", entry)


def _was_due(model: Model, entry: Line) -> bool:
    [stack] = model.stacks(entry["key"], entry["position"] - 1, entry["position"] - 1)
    if not entry["key"].startswith(AGED) or id_of(entry) not in stack[1:]:
        return False
    born = model.made[id_of(entry)]["position"]
    successor = next(e for e in model.by_key[entry["key"]] if e["position"] > born and e["op"] in ("put", "delete"))
    return _time(entry) >= _time(successor) + AGE_S - CLOCKS_S


def _read_fits(model: Model, read: Line, stack: list[str]) -> bool:
    version = read.get("id") or next(iter(stack), "")
    if version not in stack:
        return bool(read["status"] == 404 and read["error"] != "NoSuchBucket")
    if version.endswith(".deleted"):
        return bool(read["status"] == (405 if "id" in read else 404))
    return (read.get("got_id"), read.get("got_digest")) == (version, model.made[version]["etag"])


def locks(history: History, finding: Finding) -> None:
    finding.needs("locked versions read at the end", "removals refused", "locks that had ended")
    model = model_of(history)
    for version, entry in model.removed.items():
        for lock in _locks(model, version):
            ended = _has_ended(model, version, lock, entry["position"], _time(entry)) or _was_bypassed(model, lock, entry)
            finding.expect("locks that had ended", ended and model.span(lock)[0] < entry["position"], f"removed by {entry}", lock)
    for read in (r for r in _answered(history, "get") if "id" in r and r["id"] not in model.removed):
        _, ceiling = model.window(read)
        for lock in _locks(model, read["id"]):
            if lock["end"] < read["begin"] and not _has_ended(model, read["id"], lock, ceiling + 1, read["date"] + 60):
                shown = read.get("got_hold") == "ON" if lock["lock"] == "hold" else read.get("got_mode") in (lock["lock"], "COMPLIANCE")
                kind = "locked versions read" + " at the end" * (read["phase"] == "final")
                finding.expect(kind, succeeded(read) and shown, f"it lacks the lock of {lock}", read)
    for remove in (r for r in _answered(history, "remove") if not succeeded(r) and not r["forbidden"]):
        tried = [w for w in model.attempts[remove["id"]] if "lock" in w and w["begin"] < remove["end"]]
        finding.expect("removals refused", remove["status"] == 403 and tried, "nobody had locked it", remove)


def _locks(model: Model, version: str) -> list[Line]:
    """Those that are certain. A put that is in the log has its lock, whatever its answer was."""
    return [w for w in model.attempts[version] if "lock" in w and (succeeded(w) or w["act"] == "put")]


def _has_ended(model: Model, version: str, lock: Line, position: int, date: float) -> bool:
    if lock["lock"] != "hold":
        return bool(lock["until"] <= date + CLOCKS_S)
    lifts = [model.span(w) for w in model.attempts[version] if w["act"] == "lift"]
    return any(model.span(lock)[0] < last and first < position for first, last in lifts)


def _was_bypassed(model: Model, lock: Line, entry: Line) -> bool:
    bypasses = [w for w in model.attempts[id_of(entry)] if w.get("bypass") and w.get("position", entry["position"]) == entry["position"]]
    return lock["lock"] == "GOVERNANCE" and entry.get("cause") == "request" and any("position" in w or undecided(w) for w in bypasses)


def tags(history: History, finding: Finding) -> None:
    finding.needs("as put", "as changed")
    model = model_of(history)
    for read in _answered(history, "tags"):
        _, ceiling = model.window(read)
        if not succeeded(read):
            gone = model.removed.get(read["id"], {}).get("position", math.inf) <= ceiling or model.outran_the_log(read["key"], read)
            finding.expect("of no value", gone or read["id"].endswith(".deleted"), "the version was there", read)
            continue
        writes = {w["tag"]: w for w in model.attempts[read["id"]] if "tag" in w and w["begin"] < read["end"]}
        newest = max((model.span(w)[0] for w in writes.values() if succeeded(w) and w["end"] < read["begin"]), default=0)
        write = writes.get(read["got_tag"], {})
        kind = "as put" if write.get("act") == "put" else "as changed"
        finding.expect(kind, write and newest <= model.span(write)[1] and model.span(write)[0] <= ceiling, f"they were set at {newest}", read)


def quotas(history: History, finding: Finding) -> None:
    finding.needs("positions", "puts refused", "figures of usage")
    model = model_of(history)

    def usage(sizes: dict[str, int]) -> dict[str, int]:
        return {"bytes": sum(sizes.values()), "objects": len(sizes)}

    def fits(sizes: dict[str, int]) -> bool:
        return all(used <= QUOTA[name] for name, used in usage(sizes).items())

    for position, sizes in model.capped[1:]:
        finding.expect("positions", fits(sizes), "the bucket is beyond its quota", {"position": position, **usage(sizes)})
    for write in (w for w in _answered(history, "put", "delete") if w["bucket"] == CAPPED_BUCKET and not succeeded(w)):
        is_full = write["act"] == "put" and not all(fits({**sizes, write["key"]: write["size"]}) for sizes in model.holdings(write))
        finding.expect("puts refused", is_full and write["error"] == "QuotaExceeded", "there was room throughout", write)
    for read in _answered(history, "usage"):
        held = list(map(usage, model.holdings(read)))
        finding.expect("figures of usage", {name: read.get("usage", {}).get(name) for name in QUOTA} in held, f"it held {held}", read)


def log_fields(history: History, finding: Finding) -> None:
    finding.needs("authors and causes", "times")
    for write in model_of(history).writes:
        if succeeded(write) and write["act"] != "remove":
            finding.expect("positions told", "position" in write, "its answer names no position", write)
        if entry := history.log.get(write.get("position")):
            finding.expect("authors and causes", (entry.get("author"), entry.get("cause")) == (write["author"], "request"), f"see {entry}", write)
            in_time = -CLOCKS_S <= _time(entry) - write["date"] <= (write["end"] - write["begin"]) / 1e9 + CLOCKS_S
            finding.expect("times", in_time, f"its line says {entry['time']}", write)
    for position in filter(history.is_expiry, history.own_log if history.vault else ()):
        entry = history.log[position]
        finding.expect("expiries", (entry.get("author"), entry.get("cause")) == (None, "expiry"), "nobody asked for it", entry)


def log_filters(history: History, finding: Finding) -> None:
    finding.needs("log", "follow", "heartbeats")
    model = model_of(history)
    positions = [entry["position"] for entry in model.lines]
    for read in _answered(history, "log", "follow"):
        got = read.get("entries", [])
        lines = [entry for entry in got if entry["op"] != "heartbeat"]
        matching = (e for e in model.lines[bisect.bisect_left(positions, read["from"]) :] if e["key"].startswith(read["prefix"]))
        wanted = list(itertools.islice(matching, len(lines)))
        following = next(matching, {"position": math.inf})["position"]
        reached = [entry["position"] + 0.5 * (entry["op"] == "heartbeat") for entry in got]
        owed = model.window(read)[0] if len(lines) < read.get("limit", 0) else 0
        right = succeeded(read) and lines == wanted and reached == sorted(reached) and following > max([owed, *reached])
        finding.expect(read["act"], right, f"expected {[e['position'] for e in wanted]}, and then {following}", read)
        finding.evidence["heartbeats"] += len(got) - len(lines)


CHECKS = [versions, locks, tags, quotas, log_fields, log_filters]
