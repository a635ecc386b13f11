"""What the buckets of `vault` held at each position, by the final log."""

import bisect
import collections
import functools
import itertools
import math

from history import History, refused
from recorder import CAPPED_BUCKET, VAULT_BUCKET, succeeded
from vault import AGED, Line

WRITES = {"put": "put", "delete": "delete", "remove": "delete_version", "lock": "change_version", "lift": "change_version", "tag": "change_version"}
"""The line of the log that each act makes."""


def id_of(entry: Line) -> str:
    return str(entry.get("version_id") or f"{entry['position']}{'.deleted' * (entry['op'] == 'delete')}")


class Model:
    def __init__(self, history: History) -> None:
        self.last: int = history.last
        self.lines = [e for e in history.log.values() if e.get("bucket") == VAULT_BUCKET and "key" in e]
        self.made = {id_of(e): e for e in self.lines if e["op"] in ("put", "delete")}
        self.removed = {id_of(e): e for e in self.lines if e["op"] == "delete_version"}
        self.by_key = collections.defaultdict(list)
        for entry in self.lines:
            self.by_key[entry["key"]].append(entry)
        self.writes = [r for r in history.vault if r["act"] in WRITES]
        self.ids = {e["etag"]: id_of(e) for e in self.lines if e["op"] == "put"}
        self.attempts: dict[str | None, list[Line]] = collections.defaultdict(list)
        """By version, the writes to it that may have taken effect."""
        for write in (w for w in self.writes if not refused(w)):
            self.attempts[write.get("id") or self.ids.get(write.get("digest"))].append(write)
        placed = [w for w in self.writes if succeeded(w) and "position" in w]
        self.ends = sorted((w["end"], w["position"]) for w in placed)
        self.floors = list(itertools.accumulate((p for _, p in self.ends), max, initial=0))
        self.begins = sorted((w["begin"], w["position"]) for w in placed)
        self.ceilings = list(itertools.accumulate((p - 1 for _, p in reversed(self.begins)), min, initial=self.last))[::-1]
        self.capped: list[tuple[int, dict[str, int]]] = [(0, {})]
        for entry in (e for e in history.log.values() if e.get("bucket") == CAPPED_BUCKET and "key" in e):
            sizes = {**self.capped[-1][1], entry["key"]: entry.get("size", 0)}
            self.capped.append((entry["position"], {key: size for key, size in sizes.items() if size}))

    def window(self, request: Line) -> tuple[int, int]:
        floor = self.floors[bisect.bisect_left(self.ends, (request["begin"], 0))]
        return floor, self.ceilings[bisect.bisect_right(self.begins, (request["end"], math.inf))]

    def span(self, write: Line) -> tuple[int, int]:
        """The first and the last position at which it can have taken effect."""
        if "position" in write:
            return write["position"], write["position"]
        if write["act"] == "put":
            return int(self.ids[write["digest"]]), int(self.ids[write["digest"]])
        floor, ceiling = self.window(write)
        return floor + 1, ceiling if succeeded(write) else self.last

    def stacks(self, key: str, floor: int, ceiling: int) -> list[list[str]]:
        """Each list of versions, newest first, that the key had between those positions."""
        stacks: list[list[str]] = [[]]
        for entry in (e for e in self.by_key[key] if e["position"] <= ceiling and e["op"] != "change_version"):
            version = id_of(entry)
            stack = [v for v in stacks[-1] if v != version] if entry["op"] == "delete_version" else [version, *stacks[-1]]
            stacks = [stack] if entry["position"] <= floor else [*stacks, stack]
        return stacks

    def outran_the_log(self, key: str, request: Line) -> bool:
        """Expiry may go on after the final log has been read."""
        return key.startswith(AGED) and request["phase"] == "final"

    def holdings(self, request: Line) -> list[dict[str, int]]:
        """The sizes in the bucket with the quota, at each position of the request's window."""
        first, last = (bisect.bisect_right(self.capped, edge, key=lambda state: state[0]) for edge in self.window(request))
        return [sizes for _, sizes in self.capped[first - 1 : last]]


model_of = functools.lru_cache(maxsize=1)(Model)
