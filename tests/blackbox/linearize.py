"""Linearizability of the whole store, decided without search.

The log fixes the order of writes, so only the reads remain to be placed. Taken by starting time,
each goes at the earliest position that explains its answer and is not before anything that had
already ended. Earliest is always best for those that follow, so if this fails, every placing does.
"""

import bisect
import functools
import heapq
import itertools
import math

import conditional_model
from history import UNORDERED, refused
from recorder import succeeded


def violations(history):
    """Yields (request, reason) for each request that cannot be placed."""
    ceiling = _ceilings(history)
    authored = {id(request): position for position, request in history.authors.items()}
    floor, ended = history.first - 1, []
    for request in history.requests:
        while ended and ended[0][0] < request["begin"]:
            floor = max(floor, heapq.heappop(ended)[1])
        position = authored.get(id(request))
        if position is not None and position <= floor:
            yield request, f"took position {position}, though {floor} was visible before it began"
        if position is not None and "source" in request and not _source_held(history, request, floor, position):
            yield request, f"its source held that value at no position from {floor} to {position - 1}"
        if not observes(request):
            continue
        highest = ceiling(request["end"])
        placed = _place(history, request, floor, highest)
        if placed is None:
            yield request, f"no state from position {floor} to {highest} explains this answer"
        else:
            heapq.heappush(ended, (request["end"], placed))


def observes(request):
    """Whether the answer says anything about the state."""
    if request["op"] in UNORDERED or (request.get("aborted") and request.get("error") == "NoSuchUpload"):
        return False
    if request["op"] == "get_if" and request["status"] in (304, 416):
        return True
    if refused(request):
        return request["status"] in (404, 412) or (request["op"], request["status"]) == ("value_at", 410)
    return succeeded(request)


def _source_held(history, copy, floor, position):
    """A copy reads and then writes, so it may write what its source has meanwhile ceased to hold."""
    while floor is not None and floor < position:
        if history.digests.get(history.version(copy["source"], floor)) == history.digests[position]:
            return True
        floor = history.next_change(copy["source"], floor)
    return False


def _ceilings(history):
    """A function from a time to the highest position that can have existed by then."""
    starts = sorted((request["begin"], position) for position, request in history.authors.items())
    lowest_later = list(itertools.accumulate((p for _, p in reversed(starts)), min, initial=history.last + 1))[::-1]
    return lambda time: min(history.last, lowest_later[bisect.bisect_right(starts, (time, math.inf))] - 1)


def _place(history, request, floor, highest):
    op, ok = request["op"], succeeded(request)
    if ok and op in ("put", "append", "delete") and "position" in request:
        return request["position"] if request["position"] <= highest else None
    if ok and op == "log":
        return _place_log_read(request, floor, highest)
    if op == "value_at":
        floor = max(floor, request["at"])
    demands = _demands(history, request)
    position = floor
    while demands is not None and position is not None and position <= highest:
        unmet = next((key for key, fits in demands if not fits(history.version(key, position))), None)
        if unmet is None:
            return position
        position = history.next_change(unmet, position)
    return None


def _place_log_read(request, floor, highest):
    count = len(request["entries"])
    reached = request["from"] + count - 1
    # A follow also ends, cleanly and anywhere, when its server stops.
    if count < request["limit"] and reached < floor and not request.get("follow"):
        return None
    if count == 0:
        return floor
    return max(floor, reached) if reached <= highest else None


def _demands(history, request):
    """What the answer claims, as (key, test of its version); None if nothing could justify it."""
    op, status, key = request["op"], request["status"], request.get("key")
    if request.get("error") == "NoSuchBucket":
        return None
    if op == "get_if":
        return [(key, lambda version: conditional_model.fits(history, request, version))]
    if op in ("get", "head"):
        return [(key, lambda version: version == request.get("position"))]
    if op == "put" and status == 404 and "source" in request:
        return [(request["source"], lambda version: version is None)]
    if op == "put" and status == 412:
        return [(key, lambda version: not history.condition_holds(request, version))]
    if op == "put" and status == 404 and "if_match" in request:
        return [(key, lambda version: version is None)]
    if op == "value_at" and status != 404:
        key = history.log.get(request["at"], {}).get("key")
        if key:
            return [(key, lambda version: (version == request["at"]) == (status == 200))]
        return [] if status == 200 else None
    if op == "list" and status == 200:
        return _listing_demands(history, request)
    return None


def _listing_demands(history, request):
    listed = {key: (etag, size) for key, etag, size in request["objects"]}
    if [key for key, _, _ in request["objects"]] != sorted(listed):
        return None
    end = max(listed) if request["truncated"] and listed else request["prefix"] + "\U0010ffff"
    start = max(bisect.bisect_left(history.keys, request["prefix"]), bisect.bisect_right(history.keys, request["after"]))
    keys = history.keys[start : bisect.bisect_right(history.keys, end)]
    if not listed.keys() <= set(keys):
        return None

    def shown(version):
        return version and (history.digests.get(version), history.log[version].get("size"))

    return [(key, lambda version, key=key: shown(version) == listed.get(key)) for key in keys]


@functools.lru_cache(maxsize=1)
def unplaced(history):
    """The reasons of `violations`, by the id of each request. Several checks ask."""
    return {id(request): reason for request, reason in violations(history)}
