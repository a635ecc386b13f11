"""Values that a benchmark writes, deletes and later verifies, one by one. Their bytes follow from their numbers."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

PATIENCE_S = 120


class Values:
    def __init__(self, cluster, value_bytes, bucket="kept"):
        self.cluster, self.value_bytes, self.bucket = cluster, value_bytes, bucket
        self.noise = random.Random(1).randbytes(value_bytes + (1 << 20))
        self.live, self.deleted, self.retries = set(), set(), 0
        self.insist("PUT", f"/{bucket}", (200,))

    def path(self, number):
        return f"/{self.bucket}/stream-{number % 100:03}/segment-{number:09}.ts"

    def bytes(self, number):
        start = number * 7919 % (1 << 20)
        return number.to_bytes(8, "big") + self.noise[start : start + self.value_bytes - 8]

    def insist(self, method, path, statuses, through=None, body=b""):
        """Tries one server after another until one answers. Any answer but these statuses is an error."""
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            try:
                answer = self.cluster.request(random.choice(through or self.cluster.running()), method, path, body=body)
            except KeyError:  # That server has just been killed.
                continue
            if answer.status is not None and answer.status < 500:
                assert answer.status in statuses, f"{method} {path} was answered with {answer.status}"
                return answer
            self.retries += 1
            time.sleep(0.05)
        raise TimeoutError(f"{method} {path} was never answered")

    def put(self, number, through=None):
        self.insist("PUT", self.path(number), (200,), through, self.bytes(number))
        self.live.add(number)

    def delete(self, number):
        self.insist("DELETE", self.path(number), (204,))
        self.live.remove(number)
        self.deleted.add(number)

    def verify(self, number, through=None):
        answer = self.insist("GET", self.path(number), (200,) if number in self.live else (404,), through)
        assert number in self.deleted or answer.body == self.bytes(number), f"{self.path(number)} has been altered"

    def verify_all(self):
        return len(each(self.verify, self.live | self.deleted))

    def live_bytes(self):
        return len(self.live) * self.value_bytes


def each(action, numbers, threads=32):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(action, numbers))
