"""Reads with conditions and ranges, of keys that are overwritten meanwhile: a cache that revalidates, and a download that resumes."""

import time

from recorder import succeeded
from values import digest

SIZES = [1_000, 90_000]
RANGE = [5_000, 60_000]
"""It lies outside the shorter value."""
RACED_KEY = "resumed/raced"
BY_ETAG = ["if-match", "if-none-match", "if-range"]
BY_DATE = ["if-modified-since", "if-unmodified-since"]
OVERWRITE_S = 2.5
"""Dates count whole seconds, so only a version that lies further from the one before it must match its own date."""


def get_if(endpoint, recorder, seen, condition, byte_range):
    """`seen` is an earlier read of the key, whose ETag or date the condition names."""
    line = {"op": "get_if", "key": seen["key"], "condition": condition, "seen": seen["position"], "asked": byte_range}
    headers = {condition: seen["modified"] if condition in BY_DATE else f'"{seen["etag"]}"'}
    if byte_range:
        headers["range"] = "bytes={}-{}".format(*byte_range)
    path = f"/{recorder.bucket}/{seen['key']}"
    return recorder.send(line, endpoint, "GET", path, lambda body: {"body_digest": digest(body)}, headers=headers)


class Role:
    def __init__(self, worker):
        self.call, self.recorder, self.random, self.name = worker.call, worker.recorder, worker.random, worker.name

    def run(self, stop):
        while not stop.wait(0.02):
            self.step()

    def ask(self, seen, conditions):
        for condition in conditions:
            self.call(get_if, self.recorder, seen, condition, RANGE if self.random.random() < 0.8 else None)


class Alternator(Role):
    def step(self):
        for size in SIZES:
            self.call(self.recorder.put, RACED_KEY, size)


class Resumer(Role):
    def step(self):
        if succeeded(seen := self.call(self.recorder.head, RACED_KEY)):
            self.ask(seen, self.random.sample(BY_ETAG, len(BY_ETAG)))


class Revalidator(Role):
    """Sometimes the key is deleted between its versions."""

    def step(self):
        key = f"resumed/{self.name}"
        seen = self.call(self.recorder.head, key)
        if succeeded(seen):
            self.ask(seen, BY_DATE)
            time.sleep(OVERWRITE_S)
        if self.random.random() < 0.3:
            self.call(self.recorder.delete, key)
        self.call(self.recorder.put, key, SIZES[-1])
        if succeeded(seen):
            self.ask(seen, BY_DATE + BY_ETAG)


class Rewriter(Role):
    """Writes a key twice, mostly within one second and sometimes with a delete between, and asks with the first date."""

    def step(self):
        key = f"resumed/twice-{self.random.randrange(50)}"
        self.call(self.recorder.put, key, SIZES[0])
        if succeeded(seen := self.call(self.recorder.head, key)):
            if self.random.random() < 0.3:
                self.call(self.recorder.delete, key)
            self.call(self.recorder.put, key, SIZES[-1])
            self.call(self.recorder.head, key)
            self.ask(seen, BY_DATE)
        time.sleep(0.1)


ROLES = [Alternator, Resumer, Resumer, *[Revalidator] * 4, Rewriter]
