"""The mixed load: processes of threads, each thread an encoder that also reads and contends.

Bytes are paced and the live set is capped, so that small disks last through long faults.
"""

import collections
import multiprocessing
import random
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import NamedTuple

import conditional
import features
import live
import slow
from recorder import Recorder, has_own_checks, read_meta, succeeded, undecided, write_meta
from values import MAX_BYTES, MIN_BYTES

HOT_KEYS = [f"hot/{n}" for n in range(6)]
SMALL_KEYS = 300
WINDOW_SEGMENTS = 4
SHUN_S = 2
THINK_S = 0.01


class Load(NamedTuple):
    seed: int
    processes: int
    threads: int
    mb_per_s: float
    live_mb: float


def begin_record(target, directory):
    """Makes a fresh bucket and appends a marker. The record covers the log from the marker on."""
    Path(directory).mkdir(parents=True)
    bucket = f"audit-{uuid.uuid4().hex[:8]}"
    with Recorder(target, directory, bucket, "setup") as recorder:
        for endpoint in target.endpoints * 3:
            created = recorder.client.request(endpoint, "PUT", f"/{bucket}")
            if created.status in (200, 409) and features.set_expiry(recorder, endpoint):
                marker = recorder.append(endpoint, "marker-" + bucket, MIN_BYTES)
                if succeeded(marker):
                    meta = {"bucket": bucket, "first": marker["position"], "endpoints": target.endpoints}
                    write_meta(directory, {**meta, "expiry": features.EXPIRY})
                    return
            time.sleep(0.3)
    raise SystemExit(f"no server took a bucket and an append; the last answer to the bucket was {created}")


class Gossip:
    """What the threads of one process have learned, so that they read each other's writes."""

    def __init__(self, first):
        self.first = self.newest = first
        self.recent_keys = collections.deque(HOT_KEYS, maxlen=200)
        self.positions = collections.deque([first], maxlen=2000)
        self.shunned_until = {}


class Worker:
    def __init__(self, recorder, endpoints, gossip, load, name):
        self.recorder, self.endpoints, self.gossip, self.name = recorder, endpoints, gossip, name
        self.random = random.Random(f"{load.seed}/{name}")
        workers = load.processes * load.threads
        self.bytes_per_s = load.mb_per_s * 1e6 / workers
        self.bytes_to_keep = load.live_mb * 1e6 / workers
        self.next_segment_at = 0
        self.segments = 0
        self.window = collections.deque()
        self.kept = []

    def run(self, stop):
        steps = {
            self.write_segment: 20, self.write_small: 8, self.overwrite_hot: 8, self.compare_and_swap: 6,
            self.create_if_absent: 3, self.delete_contended: 3, self.write_damaged: 1, self.append: 4,
            self.read_hot: 12, self.read_recent: 8, self.read_old: 3, self.list: 4, self.read_log: 4,
            self.read_position: 4,
        }  # fmt: skip
        while not stop.is_set():
            self.random.choices(list(steps), steps.values())[0]()
            time.sleep(THINK_S)

    def fill(self, deadline):
        """Tops the live set up, since the promise about disk is made for a few GB."""
        while self.bytes_to_keep > 0 and time.monotonic() < deadline:
            self.put_segment(keep=True)

    def call(self, method, *arguments, **options):
        """One request to a random server, passing over those that have just been silent."""
        now = time.monotonic()
        willing = [e for e in self.endpoints if self.gossip.shunned_until.get(e, 0) < now]
        endpoint = self.random.choice(willing or self.endpoints[:])
        line = method(endpoint, *arguments, **options)
        if line["status"] is None:
            waited_s = time.monotonic() - now
            self.gossip.shunned_until[endpoint] = time.monotonic() + SHUN_S + waited_s
        elif "position" in line:
            self.gossip.newest = max(self.gossip.newest, line["position"])
            if line["op"] in ("put", "append"):
                self.gossip.positions.append(line["position"])
        return line

    def put(self, key, size, **options):
        return self.call(self.recorder.put, key, size, verb="POST" if self.random.random() < 0.25 else "PUT", **options)

    def small_size(self):
        return self.random.randint(MIN_BYTES, 4096)

    def write_segment(self):
        if time.monotonic() >= self.next_segment_at:
            size = self.put_segment(keep=self.bytes_to_keep > 0 and self.random.random() < 0.6)
            self.next_segment_at = time.monotonic() + size / self.bytes_per_s

    def put_segment(self, keep):
        self.segments += 1
        key = f"{'keep' if keep else 'live'}/{self.name}/{self.segments:06}"
        size = min(MAX_BYTES, max(64 << 10, int(self.random.lognormvariate(12.7, 0.9))))
        self.gossip.recent_keys.append(key)  # Early, so that some readers come before it exists.
        written = self.put(key, size)
        self.call(self.recorder.get, key)
        if not keep:
            self.window.append(key)
        elif succeeded(written):
            self.bytes_to_keep -= size
            self.kept.append(key)
        while len(self.window) > WINDOW_SEGMENTS and succeeded(self.call(self.recorder.delete, self.window[0])):
            self.call(self.recorder.head, self.window.popleft())
        return size

    def write_small(self):
        key = f"small/{self.random.randrange(SMALL_KEYS):03}"
        self.gossip.recent_keys.append(key)
        self.put(key, self.small_size())

    def overwrite_hot(self):
        self.put(self.random.choice(HOT_KEYS), self.small_size())

    def compare_and_swap(self):
        key = self.random.choice([*HOT_KEYS, f"calm/{self.random.randrange(40)}"] + [f"calm/{self.name}"] * 3)
        etag = self.call(self.recorder.head, key).get("etag")
        self.put(key, self.small_size(), if_match=etag, if_absent=not etag)

    def create_if_absent(self):
        self.put(f"lock/{self.random.randrange(4)}", self.small_size(), if_absent=True)

    def delete_contended(self):
        self.call(self.recorder.delete, self.random.choice([*HOT_KEYS[:2], *(f"lock/{n}" for n in range(4))]))

    def write_damaged(self):
        self.put(self.random.choice(HOT_KEYS), self.small_size(), wrong_md5=True)

    def append(self):
        """Retries through other servers when in doubt, and sometimes when not."""
        name = self.recorder.new_value()
        size = 64 << 10 if self.random.random() < 0.02 else self.random.randint(MIN_BYTES, 256)
        for _ in range(4):
            if not undecided(self.call(self.recorder.append, name, size)) and self.random.random() < 0.7:
                return

    def read_hot(self):
        self.call(self.random.choice([self.recorder.get, self.recorder.head]), self.random.choice(HOT_KEYS))

    def read_recent(self):
        self.read_part(self.random.choice(self.gossip.recent_keys))

    def read_old(self):
        self.read_part(self.random.choice(self.kept or HOT_KEYS))

    def read_part(self, key):
        """The range starts within every value that the key can hold, and may end past it."""
        first = self.random.randrange(64 << 10 if key.startswith(("keep/", "live/")) else MIN_BYTES)
        byte_range = [first, first + self.random.randrange(200_000)]
        self.call(self.recorder.get, key, byte_range if self.random.random() < 0.8 else None)

    def list(self):
        self.call(self.recorder.list, self.random.choice(["hot/", "lock/", "small/1", f"live/{self.name}/"]))

    def read_log(self):
        first, newest = self.gossip.first, self.gossip.newest
        if self.random.random() < 0.8:
            line = self.call(self.recorder.read_log, max(first, newest - 10), 200)
        else:
            line = self.call(self.recorder.read_log, self.random.randint(first, newest), 20)
        own = [entry for entry in line.get("entries", []) if not has_own_checks(entry)]
        self.gossip.recent_keys.extend(entry["key"] for entry in own[-10:] if entry.get("key"))

    def read_position(self):
        self.call(self.recorder.value_at, self.random.choice(self.gossip.positions))


def _process(target, directory, load, number, stop, fill_s):
    # A request in flight must reach the record, so only the parent may react to Ctrl-C.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    meta = read_meta(directory)
    gossip = Gossip(meta["first"])

    def work(thread):
        with Recorder(target, directory, meta["bucket"], "load") as recorder:
            worker = Worker(recorder, target.endpoints, gossip, load, f"{number}-{thread}")
            worker.run(stop)
            worker.fill(time.monotonic() + fill_s)

    def use_features(thread):
        with Recorder(target, directory, meta["bucket"], "load") as recorder:
            worker = Worker(recorder, target.endpoints, gossip, load, f"{number}-{thread}")
            features.ROLES[thread](worker, HOT_KEYS).run(stop)

    def open_recorder(phase, timeout_s):
        return Recorder(target, directory, meta["bucket"], phase, timeout_s)

    def be_slow(_):
        with open_recorder("load", 5) as recorder:
            worker = Worker(recorder, target.endpoints, gossip, load, f"{number}-0")
            slow.ROLES[number - load.processes - 1](worker, target, directory, open_recorder).run(stop)

    def go_live(thread):
        with open_recorder("load", 5) as recorder, open_recorder("load", live.WAIT_S + 10) as patient:
            worker = Worker(recorder, target.endpoints, gossip, load, f"{number}-{thread}")
            live.ROLES[thread](worker, patient).run(stop)

    def read_conditionally(thread):
        with open_recorder("load", 5) as recorder:
            conditional.ROLES[thread](Worker(recorder, target.endpoints, gossip, load, f"{number}-{thread}")).run(stop)

    others = [(use_features, len(features.ROLES)), *[(be_slow, 1)] * len(slow.ROLES), (go_live, len(live.ROLES))]
    others.append((read_conditionally, len(conditional.ROLES)))
    job, threads = (work, load.threads) if number < load.processes else others[number - load.processes]
    with ThreadPoolExecutor(threads) as pool:
        jobs = [pool.submit(job, thread) for thread in range(threads)]
        while wait(jobs, timeout=0.5).not_done:
            target.endpoints[:] = read_meta(directory)["endpoints"]
    for finished in jobs:
        finished.result()


class Running:
    """The load, for the length of a `with` block. A `light` one leaves out `features`, `slow` and `live`."""

    def __init__(self, target, directory, load, fill_s=30, light=False):
        last = load.processes + 2 + len(slow.ROLES)  # After the workers come `features`, `slow`, `live` and `conditional`.
        context = multiprocessing.get_context("fork")
        self.stop = context.Event()
        self.processes = [
            context.Process(target=_process, args=(target, directory, load, number, self.stop, fill_s), daemon=True)
            for number in [*range(load.processes if light else last), last]
        ]

    def __enter__(self):
        for process in self.processes:
            process.start()

    def __exit__(self, error, *_):
        self.stop.set()
        for process in self.processes:
            if error:
                process.kill()
            process.join()
        if not error and any(process.exitcode for process in self.processes):
            raise SystemExit("a load process failed, so the record is incomplete")
