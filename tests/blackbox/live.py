"""The load of live video: segments of several packs, reads that wait for them, and tokens that expire.

Each role is one thread. Its reads and writes are recorded as plain ones, so every check of those applies to them too.
"""

import base64
import collections
import json
import time
from concurrent.futures import ThreadPoolExecutor

import features
from features import KEYS, revoke
from recorder import parse_value, succeeded
from values import MIN_BYTES, digest, value

PACK_BYTES = 3 << 19
"""A segment that is larger than this is split into several packs."""
LARGEST_BYTES = 16 << 20
LARGE_KEYS = [f"large/{n}" for n in range(3)]
WAIT_S = 4


def issue(endpoint, recorder, lifetime_s, secrets):
    """Puts the new token in `secrets` under its name, so that it stays out of the record."""
    name = recorder.new_value()

    def keep(body):
        answer = json.loads(body)
        secrets[name] = answer["secret"]
        return {"id": answer["id"]}

    limits = {"right": "write", "buckets": [recorder.bucket], "prefix": f"tokens/{name}/"}
    body = json.dumps({"kind": "token", "label": name, "grant": limits, "expires_in_s": lifetime_s}).encode()
    line = {"op": "grant", "kind": "token", "right": name, "lifetime_s": lifetime_s}
    return recorder.send(line, endpoint, "POST", KEYS, keep, body=body)


def presenting(secret, scheme):
    """The arguments of a request that has this token, and no signature."""
    proof = base64.b64encode(f"encoder:{secret}".encode()).decode() if scheme == "Basic" else secret
    return {"credential": (), "headers": {"authorization": f"{scheme} {proof}"}}


class Role(features.Role):
    def __init__(self, worker, patient):
        """`patient` is a second recorder, whose requests may outlast a wait."""
        super().__init__(worker, hot_keys=())
        self.patient = patient


class LargeWriter(Role):
    """Overwrites and deletes a few large keys. Some of its puts must be refused, after all their packs have been sent."""

    pause_s = 1

    def step(self):
        size = int(PACK_BYTES * (LARGEST_BYTES / PACK_BYTES) ** self.random.random()) + 1
        if self.random.random() < 0.2:
            size = self.random.choice([PACK_BYTES + 1, 2 * PACK_BYTES, 4 << 20, LARGEST_BYTES])
        key, options = self.random.choice(LARGE_KEYS), {}
        variant = self.random.choices(["overwrite", "keep", "delete", "wrong_md5", "if_absent"], [12, 3, 1, 2, 2])[0]
        if variant == "keep":
            key = f"keep/large/{self.recorder.new_value()}"
        elif variant == "delete":
            self.call(self.recorder.delete, key)
        elif variant != "overwrite":
            options[variant] = True
        self.call(self.recorder.put, key, size, **options)
        self.call(self.recorder.get, key)


class LargeReader(Role):
    """Reads the large keys as they are overwritten. The value may shrink first, and the range then gets 416."""

    def step(self):
        key = self.random.choice(LARGE_KEYS)
        first = self.random.randrange(self.call(self.recorder.head, key).get("got_size", PACK_BYTES))
        byte_range = [first, first + int(LARGEST_BYTES ** self.random.uniform(0.5, 1))]
        self.call(self.recorder.get, key, byte_range if self.random.random() < 0.85 else None)


class Waiter(Role):
    """Waits at one server for a key to appear or to change, and puts it through another, or now and then not at all."""

    def step(self):
        key, etag = f"awaited/{self.recorder.new_value()}", None
        if self.random.random() < 0.4:
            etag = self.call(self.recorder.put, key, MIN_BYTES).get("etag")
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(self.call, self.wait, key, etag)
            if self.random.random() < 0.9:
                # The shortest delays make the put race with the start of the wait.
                time.sleep(self.random.choice([0, 0.005, 0.05, 1.5]) * self.random.random())
                self.call(self.recorder.put, key, self.random.choice([100, 100, 100, 200_000]))
        waiting.result()
        self.call(self.recorder.delete, key)

    def wait(self, endpoint, key, etag=None, token=None, secret=None):
        line = {"op": self.random.choice(["get", "get", "head"]), "key": key, "wait_s": WAIT_S}
        request = presenting(secret, "Bearer") if token else {"headers": {}}
        request["headers"]["prefer"] = f"wait={WAIT_S}"
        if etag:
            line["unless"], request["headers"]["if-none-match"] = etag, f'"{etag}"'
        if token:
            line["waits_with"] = token
        parse = parse_value if line["op"] == "get" else None
        return self.patient.send(line, endpoint, line["op"].upper(), self.path(key), parse, **request)


class EvictedWaiter(Waiter):
    """Waits with a token that is revoked, or expires, before the key is put."""

    def step(self):
        secrets, expires = {}, self.random.random() < 0.5
        granted = self.call(issue, self.recorder, 1 if expires else 60, secrets)
        if not succeeded(granted):
            return
        name = granted["right"]
        key = f"tokens/{name}/awaited"
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(self.call, self.wait, key, token=name, secret=secrets[name])
            time.sleep(1.5 if expires else 0.3)
            if not expires:
                self.insist(revoke, self.recorder, granted)
            self.call(self.recorder.put, key, MIN_BYTES)
        waiting.result()


class TokenHolder(Role):
    """Uses tokens before and long after they expire or are revoked, in both schemes, and sometimes altered."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.secrets, self.names = {}, collections.deque(maxlen=200)

    def step(self):
        granted = self.call(issue, self.recorder, self.random.choice([1, 2, 20, 3600]), self.secrets)
        if not succeeded(granted):
            return
        self.names.append(granted["right"])
        self.try_often([granted["right"]])
        if granted["lifetime_s"] > 2 and self.random.random() < 0.5:
            self.insist(revoke, self.recorder, granted)
        self.try_often(list(self.names)[-4:])
        self.try_often(self.names)

    def try_often(self, names):
        for _ in range(15):
            self.call(self.use, self.random.choice(names))
            time.sleep(0.03)

    def use(self, endpoint, name):
        secret, scheme = self.secrets[name], self.random.choice(["Bearer", "Basic"])
        line = {"op": self.random.choice(["get", "put"]), "key": f"tokens/{name}/value", "token": name, "scheme": scheme}
        trick = self.random.random()
        if trick < 0.05:
            line.update(key=f"tokens/{name}-beyond", forbidden=True)
        elif trick < 0.1:
            # Not the last character, some of whose bits an encoding may leave unused.
            at = self.random.randrange(len(secret) - 1)
            secret = secret[:at] + ("1" if secret[at] == "0" else "0") + secret[at + 1 :]
            line["forbidden"] = True
        path, request = self.path(line["key"]), presenting(secret, scheme)
        if line["op"] == "get":
            return self.recorder.send(line, endpoint, "GET", path, parse_value, **request)
        line.update(value=self.recorder.new_value(), size=MIN_BYTES)
        body = value(line["value"], MIN_BYTES)
        return self.recorder.send({**line, "digest": digest(body)}, endpoint, "PUT", path, body=body, **request)


ROLES = [LargeWriter, LargeReader] * 2 + [Waiter] * 6 + [EvictedWaiter, TokenHolder] * 2
