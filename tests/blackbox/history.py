"""A record in memory, with the log that it revealed and the request behind each entry."""

import bisect
import collections
import json
from pathlib import Path

from recorder import has_own_checks, is_video, read_meta, succeeded

WRITES = ("put", "delete", "append")
UPLOAD_STEPS = ("begin_upload", "part", "abort")
UNORDERED = (*UPLOAD_STEPS, "grant", "revoke", "delete_objects")
"""Requests with no place of their own in the log."""


def load(directory, may_be_interrupted=False):
    def lines(pattern, may_be_torn=False):
        texts = (path.read_text() for path in Path(directory).glob(pattern))
        return [json.loads(line) for text in texts for line in text.splitlines(True) if line.endswith("\n") or not may_be_torn]

    notes = lines("notes.jsonl")
    interrupted = may_be_interrupted and not any(note["note"] in ("finished", "drilled") for note in notes)
    return History(read_meta(directory), lines("requests-*.jsonl", interrupted), notes, interrupted)


def refused(request):
    """The write certainly did not happen."""
    shed = request["status"] == 507 or request.get("error") == "SlowDown"
    return request.get("sent") is False or shed or 400 <= (request["status"] or 0) < 500


def _begin(request):
    return request["begin"]


class History:
    def __init__(self, meta, requests, notes, interrupted=False):
        self.interrupted = interrupted
        self.first, self.bucket, self.notes = meta["first"], meta["bucket"], notes
        self.expiry = meta.get("expiry")
        self.vault = sorted((r for r in requests if r["op"] == "vault"), key=_begin)
        requests = [r for r in requests if r["op"] != "vault"]
        self.log_reads = sorted((r for r in requests if r["op"] == "log" and succeeded(r)), key=_begin)
        self._gather_log()
        deletes = [delete for r in requests if r["op"] == "delete_objects" for delete in self._deletes_in(r)]
        self.requests = sorted(requests + deletes, key=_begin)
        self.writes = [r for r in self.requests if r["op"] in WRITES]
        self.copies = [r for r in self.writes if "source" in r]
        self.attempts = collections.defaultdict(list)
        for write in self.writes:
            if "digest" in write and "source" not in write:
                self.attempts[write["digest"]].append(write)
        self._find_authors()
        self._find_copies()

    def _deletes_in(self, batch):
        """A DeleteObjects as the deletes that it stands for. No other request deletes its keys."""
        shared = {name: fact for name, fact in batch.items() if name not in ("position", "keys", "deleted", "spared")}
        for key in batch["keys"]:
            delete = {**shared, "op": "delete", "key": key}
            positions = [p for p in self.changes.get(key, []) if self.log[p]["op"] == "delete"]
            if succeeded(batch) and positions:
                delete["position"] = positions[0]
            yield delete

    def _find_copies(self):
        """A copy is known by its key, which nothing else puts. It takes on the value that the log gives it."""
        for copy in self.copies:
            for position in [p for p in self.changes.get(copy["key"], []) if self.log[p]["op"] == "put"][:1]:
                original = self.authors.pop(position, None)
                if original and not refused(copy):
                    copy.update({f: original[f] for f in ("value", "parts", "size", "digest", "content") if f in original})
                    self.authors[position] = copy
                    if succeeded(copy) and copy.get("slow"):
                        copy.setdefault("position", position)

    def expires(self, key):
        return bool(self.expiry) and key.startswith(self.expiry["prefix"])

    def is_expiry(self, position):
        entry = self.log[position]
        return entry["op"] == "delete" and position not in self.authors and self.expires(entry.get("key") or "")

    def _gather_log(self):
        """The final phase's word is the reference; every other reading is compared with it."""
        final = [read for read in self.log_reads if read["phase"] == "final"]
        self.log = dict(sorted({e["position"]: e for read in final for e in read["entries"]}.items()))
        self.last = max(self.log, default=self.first - 1)
        reached_end = any(len(read["entries"]) < read["limit"] for read in final)
        self.complete = reached_end and self.first in self.log
        self.video = list(filter(is_video, self.log.values()))
        self.own_log = {position: entry for position, entry in self.log.items() if not has_own_checks(entry)}
        self.changes = collections.defaultdict(list)
        for position, entry in self.own_log.items():
            if entry.get("key"):
                self.changes[entry["key"]].append(position)
        self.keys = sorted(self.changes)

    def _find_authors(self):
        """`authors[p]`: the earliest request that could have made entry p, if there is one."""
        self.digests = {p: e["etag"].strip('"') for p, e in self.log.items() if e.get("etag")}
        for request in self.requests:
            # An append's entry need not carry an ETag; then its value tells whose it is.
            if request["op"] == "value_at" and "got_digest" in request:
                self.digests.setdefault(request["at"], request["got_digest"])
        for request in self.writes:
            if request["op"] == "append" and "position" in request:
                self.digests.setdefault(request["position"], request["digest"])
        self.authors = {r["position"]: r for r in self.writes if r["op"] == "delete" and "position" in r}
        doubtful_deletes = collections.defaultdict(collections.deque)
        for write in self.writes:
            if write["op"] == "delete" and not succeeded(write) and not refused(write):
                doubtful_deletes[write["key"]].append(write)
        for position, entry in self.own_log.items():
            if entry["op"] != "delete":
                attempts = [r for r in self.attempts.get(self.digests.get(position), []) if not refused(r)]
                if attempts:
                    self.authors[position] = attempts[0]
            elif position not in self.authors and doubtful_deletes[entry.get("key")]:
                # Deletes look alike. Pairing the earliest with the earliest fits if any pairing does.
                self.authors[position] = doubtful_deletes[entry["key"]].popleft()

    def version(self, key, position):
        """The position of the value that `key` holds once `position` is applied, or None."""
        changes = self.changes.get(key, [])
        index = bisect.bisect_right(changes, position)
        return changes[index - 1] if index and self.log[changes[index - 1]]["op"] == "put" else None

    def next_change(self, key, position):
        changes = self.changes.get(key, [])
        index = bisect.bisect_right(changes, position)
        return changes[index] if index < len(changes) else None

    def live(self):
        objects = (self.version(key, self.last) for key in self.keys)
        return [p for p in objects if p] + [p for p, entry in self.log.items() if entry["op"] == "append"]

    def condition_holds(self, put, version):
        if put.get("if_absent"):
            return version is None
        return "if_match" not in put or self.digests.get(version) == put["if_match"]

    def windows(self, kind):
        """The spans between notes `KIND-begin` and `KIND-end`."""
        began = None
        for note in sorted(self.notes, key=lambda note: note["at"]):
            if note["note"] == f"{kind}-begin":
                began = note["at"]
            elif note["note"] == f"{kind}-end" and began is not None:
                yield began, note["at"]
                began = None
