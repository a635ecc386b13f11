"""Reading back what was acknowledged: a sample while servers are down, everything at the end.

Here a refusal is retried through other servers, each attempt a line of its own, until a deadline.
"""

import contextlib
import json
import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from recorder import Recorder, Target, has_own_checks, note, read_meta, succeeded, undecided
from workload import HOT_KEYS

PATIENCE_S = 20
PAGE = 1000
THREADS = 16
LOG_SERVERS = 5
EXPIRY_S = 30


class Reader:
    def __init__(self, target, directory, phase, endpoints, seconds):
        self.meta = read_meta(directory)
        self.open = lambda: Recorder(target, directory, self.meta["bucket"], phase, timeout_s=10)
        self.endpoints = endpoints
        self.deadline = time.monotonic() + seconds

    def insist(self, method, *arguments, endpoint=None):
        while True:
            line = method(endpoint or random.choice(self.endpoints), *arguments)
            if not undecided(line) or time.monotonic() > self.deadline:
                return line
            time.sleep(0.1)

    def log(self, first, endpoint=None):
        return [entry for entry in self.whole_log(first, endpoint) if not has_own_checks(entry)]

    def whole_log(self, first, endpoint=None):
        entries = []
        with self.open() as recorder:
            while True:
                page = self.insist(recorder.read_log, first + len(entries), PAGE, endpoint=endpoint)
                entries += page.get("entries", [])
                if len(page.get("entries", [])) < PAGE:
                    return entries

    def listing(self):
        with self.open() as recorder:
            page = self.insist(recorder.list, "")
            while succeeded(page) and page["truncated"] and page["objects"]:
                page = self.insist(recorder.list, "", page["objects"][-1][0])

    def values(self, entries):
        def read(part):
            with self.open() as recorder:
                for entry in part:
                    if entry["op"] == "append":
                        line = self.insist(recorder.value_at, entry["position"])
                    else:
                        line = self.insist(recorder.get, entry["key"])
                    if undecided(line):
                        return

        with ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(read, (entries[n::THREADS] for n in range(THREADS))))


def live_entries(entries):
    by_key = {entry["key"]: entry for entry in entries if entry.get("key")}
    return [e for e in by_key.values() if e["op"] == "put"] + [e for e in entries if e["op"] == "append"]


def probe(target, directory, endpoints, seconds=40, everything=False):
    """Reads the newest lasting values, and some old ones, through the servers that are left."""
    reader = Reader(target, directory, f"probe-{time.monotonic_ns()}", endpoints, seconds)
    live = live_entries(reader.log(reader.meta["first"]))
    if everything:
        reader.values(live)
        return
    for lasting in ([e for e in live if e["op"] == "append"], [e for e in live if e.get("key", "").startswith("keep/")]):
        reader.values(lasting[-150:] + random.sample(lasting, min(50, len(lasting))))


@contextlib.contextmanager
def asking(target, directory, endpoints):
    """Puts a few requests to each server, and at the end of the block waits patiently for the answers."""
    meta = read_meta(directory)

    def ask(endpoint, question, *arguments):
        with Recorder(target, directory, meta["bucket"], "asked", PATIENCE_S) as recorder:
            getattr(recorder, question)(endpoint, *arguments)

    questions = [
        ("get", HOT_KEYS[0]), ("head", HOT_KEYS[-1]), ("list", "hot/"), ("value_at", meta["first"]),
        ("read_log", meta["first"], 1), ("put", HOT_KEYS[1], 100),
    ]  # fmt: skip
    with ThreadPoolExecutor(max(1, len(endpoints)) * len(questions)) as pool:
        asked = [pool.submit(ask, endpoint, *question) for endpoint in endpoints for question in questions]
        yield
    for future in asked:
        future.result()


def write_through(target, directory, writers, readers, seconds=40, phase="probe"):
    """Writes a new key through each of `writers`, and reads it back through one of `readers`."""
    reader = Reader(target, directory, f"{phase}-{time.monotonic_ns()}", readers, seconds)

    def write(endpoint):
        with reader.open() as recorder:
            key = f"through/{time.monotonic_ns()}-{endpoint.rpartition(':')[2]}"
            if succeeded(reader.insist(recorder.put, key, 100_000, endpoint=endpoint)):
                reader.insist(recorder.get, key)

    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(write, writers))


def retry_until(stop, target, directory):
    """Writes and reads as a client that retries does, through any server."""
    while not stop.wait(0.05):
        reader = Reader(target, directory, f"retrying-{time.monotonic_ns()}", target.endpoints, 20)
        with reader.open() as recorder:
            reader.insist(recorder.put, "retried", 70_000)
            reader.insist(recorder.get, "retried")


def repeat_appends(target: Target, directory: Path, count: int = 300) -> None:
    """Once the load has ended, sends a sample of its appends again, whatever their answers were."""
    lines = (line for path in directory.glob("requests-*.jsonl") for line in path.read_text().splitlines())
    appends = [json.loads(line) for line in lines if line.startswith('{"op":"append"')]
    reader = Reader(target, directory, "repeated", target.endpoints, PATIENCE_S)
    with reader.open() as recorder:
        for append in random.sample(appends, min(count, len(appends))):
            reader.insist(recorder.append, append["value"], append["size"])


def finish(target, directory, settle_s, read_s):
    """The final phase. The log is read last too, in case a write that was in doubt lands late."""
    _await_expiry(target, directory)
    _note_disk(target, directory, settle_s)
    serving = [endpoint for endpoint in target.endpoints if target.healthy(endpoint)]
    for endpoint in serving:
        note_usage(target, directory, endpoint, at_rest=True)
    reader = Reader(target, directory, "final", serving or target.endpoints, read_s)
    reader.values(live_entries(reader.log(reader.meta["first"])))
    reader.listing()
    for endpoint in random.sample(reader.endpoints, min(LOG_SERVERS, len(reader.endpoints))):
        reader.log(reader.meta["first"], endpoint)
    note(directory, "read-back")


def note_usage(target, directory, endpoint, at_rest=False):
    """What this server says that the record's bucket holds. Under load, one that has lost its index may not know the bucket."""
    status, name = target.status(endpoint), read_meta(directory)["bucket"]
    bucket = next((bucket for bucket in (status or {}).get("buckets") or [] if bucket["name"] == name), {})
    if bucket or (status and at_rest):
        note(directory, "usage", endpoint=endpoint, at_rest=at_rest, objects=bucket.get("objects"), bytes=bucket.get("bytes"))


def _await_expiry(target, directory):
    """A value that expired between the reading of the log and its own would seem to be lost."""
    reader = Reader(target, directory, "expiring", target.endpoints, EXPIRY_S)
    with reader.open() as recorder:
        while reader.insist(recorder.list, reader.meta["expiry"]["prefix"]).get("objects"):
            if time.monotonic() > reader.deadline:
                return
            time.sleep(0.5)


def _note_disk(target, directory, settle_s):
    began = time.monotonic()
    status, calm_polls = None, 0
    while calm_polls < 3 and time.monotonic() < began + settle_s:
        time.sleep(1)
        status = target.status(random.choice(target.endpoints)) or status
        calm = status and status["settled"] and all(node["state"] != "recovering" for node in status["nodes"])
        calm_polls = calm_polls + 1 if calm else 0
    nodes = status["nodes"] if status else []
    reported_bytes = sum(node.get("disk_bytes") or 0 for node in nodes)
    note(
        directory,
        "disk",
        settled=calm_polls == 3,
        waited_s=round(time.monotonic() - began),
        down=max(Counter(node.get("set") for node in nodes if node["state"] != "up").values(), default=0),
        disk_bytes=sum(map(allocated_bytes, target.data_dirs)) or reported_bytes,
        measured=bool(target.data_dirs),
        status=status,
    )


def allocated_bytes(directory):
    total = 0
    for parent, directories, files in os.walk(directory):
        for name in directories + files:
            try:
                total += os.lstat(os.path.join(parent, name)).st_blocks * 512
            except FileNotFoundError:
                continue  # The server removed it while we walked.
    return total
