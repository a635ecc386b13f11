"""Crowds of slow clients, each at one server and larger than its memory for reads or for writes.

They are part of the load, so every fault strikes some. A whole download and an upload are recorded as any
`get` and `put` are. A download that is cut short is a `get` with the digest of the bytes that did arrive.
"""

import contextlib
import http.client
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from client import Client
from recorder import error_facts, header_facts, note, parse_value, succeeded
from values import digest

DOWNLOADS = 96
UPLOADS = 36
SOURCE_BYTES = [100_000, 1_000_000, 4_000_000, 4_100_000, 7_000_000, 9_000_000, 13_000_000, 13_100_000]
STALL_S = 4
PATIENCE_S = 20
WINDOW_BYTES = 64 << 10


class StallingClient(Client):
    """Sends most of a body and stalls. Then it trickles the rest, or hangs up."""

    hangs_up = False

    def pieces(self, body):
        sent = int(len(body) * random.uniform(0.6, 0.99))
        yield body[:sent]
        time.sleep(STALL_S * random.uniform(0.7, 1))
        if self.hangs_up:
            raise ConnectionAbortedError
        while sent < len(body):
            count = random.randint(1, 400_000)
            yield body[sent : sent + count]
            sent += count
            time.sleep(0.15)


def download(recorder, endpoint, key, byte_range):
    """It ends, for the order of events, with the answer's head: by then the value has been chosen."""
    path, line = f"/{recorder.bucket}/{key}", {"op": "get", "key": key, "stalled": True}
    headers = {"range": "bytes={}-{}".format(*byte_range)} if byte_range else {}
    line.update({"range": byte_range} if byte_range else {}, phase=recorder.phase, endpoint=endpoint)
    line.update(begin=time.monotonic_ns(), status=None)
    with contextlib.closing(http.client.HTTPConnection(endpoint)) as connection:
        try:
            connection.sock = socket.socket()
            connection.sock.settimeout(PATIENCE_S)
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, WINDOW_BYTES)
            connection.sock.connect((connection.host, connection.port))
            connection.request("GET", path, headers=recorder.client.sign(endpoint, "GET", path, "", headers, b""))
            response = connection.getresponse()
            line.update(end=time.monotonic_ns(), status=response.status)
        except (OSError, http.client.HTTPException) as error:
            return recorder.keep({**line, "end": time.monotonic_ns(), "error": type(error).__name__})
        if response.status < 300:
            line.update(header_facts("GET", {k.lower(): v for k, v in response.getheaders()}), length=response.length)
            body = _read_slowly(response)
            line["closed"] = time.monotonic_ns()
            whole = len(body) == line["length"]
            line.update(parse_value(body) if whole else {"cut_size": len(body), "cut_digest": digest(body)})
        elif response.status >= 500:
            with contextlib.suppress(OSError, http.client.HTTPException):
                line.update(error_facts(response.read()))
    return recorder.keep(line)


def _read_slowly(response):
    """Stalls at the start, and briefly at two other places. A few wait until a dead value has been freed."""
    body, stalls = bytearray(), sorted(random.randrange(response.length or 1) for _ in range(2))
    time.sleep(STALL_S * random.uniform(0.7, 1) * random.choice([1, 1, 3]))
    with contextlib.suppress(OSError, http.client.HTTPException):
        while piece := response.read1(WINDOW_BYTES):
            body += piece
            if stalls and len(body) > stalls[0]:
                del stalls[0]
                time.sleep(random.uniform(0, 1))
    return bytes(body)


class Crowd:
    def __init__(self, worker, target, directory, open_recorder):
        self.call, self.recorder, self.random = worker.call, worker.recorder, worker.random
        self.target, self.directory, self.open = target, directory, open_recorder

    def run(self, stop):
        while not stop.wait(self.pause_s):
            endpoint = self.random.choice(self.target.endpoints[:])
            if self.target.healthy(endpoint):
                self.gather(endpoint)

    def note_memory(self, endpoint):
        """For people: the server's own account of what the crowd has taken."""
        note(self.directory, "crowd", of=type(self).__name__, memory=self.target.metric(endpoint, "memory_bytes"))


class Downloaders(Crowd):
    """While they stall, one of their values is overwritten by another of its size, and one is deleted."""

    pause_s = 1

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.sizes = {f"slow/source/{n}": size for n, size in enumerate(SOURCE_BYTES)}
        self.missing = set(self.sizes)

    def gather(self, endpoint):
        self.missing = {k for k in self.missing if not succeeded(self.call(self.recorder.put, k, self.sizes[k]))}
        keys, crowd = list(self.sizes), self.recorder.new_value()
        with ThreadPoolExecutor(DOWNLOADS) as pool:
            jobs = [pool.submit(self.fetch, endpoint, crowd, *self.wish(keys[n % len(keys)])) for n in range(DOWNLOADS)]
            time.sleep(1.5)
            self.note_memory(endpoint)
            overwritten, deleted = self.random.sample(keys, 2)
            self.call(self.recorder.put, overwritten, self.sizes[overwritten])
            self.call(self.recorder.delete, deleted)
            self.missing.add(deleted)
        for job in jobs:
            job.result()

    def wish(self, key):
        first = self.random.randrange(self.sizes[key] // 2)
        return key, [first, first + self.sizes[key] * 2 // 3] if self.random.random() < 0.2 else None

    def fetch(self, endpoint, crowd, key, byte_range):
        with self.open(f"crowd-{crowd}", PATIENCE_S) as recorder:
            download(recorder, endpoint, key, byte_range)


class Uploaders(Crowd):
    """Some hang up, and some end with the wrong digest. The rest are read at once, and again a crowd later."""

    pause_s = 8
    earlier = ()

    def gather(self, endpoint):
        crowd = self.recorder.new_value()
        keys = [f"slow/{crowd}/{n}" for n in range(UPLOADS)]
        with ThreadPoolExecutor(UPLOADS) as pool:
            sizes = [self.random.randint(2_000_000, 5_000_000) for _ in keys]
            jobs = [pool.submit(self.store, endpoint, crowd, n, keys[n], sizes[n]) for n in range(UPLOADS)]
            time.sleep(2.7)
            self.note_memory(endpoint)
            retired = list(pool.map(self.retire, self.earlier))
        self.earlier = [key for key, gone in zip(self.earlier, retired) if not gone] + keys[:-1]
        for job in jobs:
            job.result()

    def store(self, endpoint, crowd, number, key, size):
        time.sleep(2.5 * number / UPLOADS)  # All at once, they would be shed before any could spill.
        with self.open(f"crowd-{crowd}", PATIENCE_S) as recorder:
            plain = recorder.client
            recorder.client = StallingClient(*plain.keys, PATIENCE_S)
            recorder.client.hangs_up = number % 12 == 0
            facts = {"stalled": True, **({"abandoned": True} if recorder.client.hangs_up else {})}
            recorder.put(endpoint, key, size, wrong_md5=number % 12 == 1, facts=facts)
            recorder.client.close()
            recorder.client = plain
            self.call(recorder.get, key)

    def retire(self, key):
        with self.open("load", 5) as recorder:
            self.call(recorder.get, key)
            return succeeded(self.call(recorder.delete, key))


ROLES = [Downloaders, Uploaders]
