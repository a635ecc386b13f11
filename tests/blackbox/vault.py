"""Clients of two further buckets: one with versions, locks and tags, and one with a quota.

They share their keys and versions, so that locks race with removals and puts race for the last room.
Each request is recorded with the `op` "vault", and an `act` that says what it was.
"""

import collections
import contextlib
import http.client
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import background
import readback
from client import Answer, encode_query
from features import KEYS, xml_request
from recorder import CAPPED_BUCKET, LOG, VAULT_BUCKET, Recorder, Target, error_facts, succeeded, undecided
from values import MIN_BYTES, digest, value

Line = dict[str, Any]

QUOTA = {"bytes": 400_000, "objects": 12}
KEPT, AGED = "kept/", "aged/"
"""Under the second, a rule expires the versions that are not current."""
AGE_S = 2
CLIENTS = 6
FOLLOW_S = 2.5
LOCKS = ["COMPLIANCE", "GOVERNANCE", "hold"]
HEADERS = {"x-amz-version-id": "got_id", "x-amz-object-lock-mode": "got_mode", "x-amz-object-lock-legal-hold": "got_hold"}


def _facts(act: str, answer: Answer) -> Line:
    facts: Line = {name: answer.headers[header] for header, name in HEADERS.items() if header in answer.headers}
    if "x-shardwright-position" in answer.headers:
        facts["position"] = int(answer.headers["x-shardwright-position"])
    if act == "get":
        facts["got_digest"] = digest(answer.body)
    elif act == "tags":
        facts["got_tag"] = ElementTree.fromstring(answer.body).findtext(".//{*}Value")
    elif act == "list":
        root = ElementTree.fromstring(answer.body)
        facts["ids"] = [found.text for found in root.findall("./*/{*}VersionId")]
        facts["truncated"] = root.findtext("{*}IsTruncated") == "true"
    elif act == "usage":
        facts["usage"] = json.loads(answer.body)
    elif act == "log":
        facts["entries"] = list(map(json.loads, answer.body.splitlines()))
    return facts


def send(endpoint: str, recorder: Recorder, line: Line, method: str, **request: Any) -> Line:
    line = {"op": "vault", "bucket": VAULT_BUCKET, **line, "phase": recorder.phase, "endpoint": endpoint}
    path = LOG if line["act"] == "log" else f"/{line['bucket']}" + (f"/{line['key']}" if "key" in line else "")
    if "id" in line:
        request["query"] = {**request.get("query", {}), "versionId": line["id"]}
    line.update(author=request.get("credential", recorder.client.keys)[0], date=time.time(), begin=time.monotonic_ns())
    answer = recorder.client.request(endpoint, method, path, **request)
    line.update(end=time.monotonic_ns(), status=answer.status, sent=answer.sent)
    if answer.status:
        line.update(error_facts(answer.body) if answer.status >= 300 else _facts(line["act"], answer))
    recorder.keep(line)
    return line


def _get(endpoint: str, recorder: Recorder, version: Line) -> Line:
    return send(endpoint, recorder, {"act": "get", **version}, "GET")


def _tags(endpoint: str, recorder: Recorder, version: Line) -> Line:
    return send(endpoint, recorder, {"act": "tags", **version}, "GET", query={"tagging": ""})


def _list(endpoint: str, recorder: Recorder, key: str) -> Line:
    return send(endpoint, recorder, {"act": "list", "prefix": key}, "GET", query={"versions": "", "prefix": key})


def _date(seconds: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


class Keeper:
    def __init__(self, target: Target, recorder: Recorder, seed: str, versions: collections.deque[Line], put_key: tuple[str, str]) -> None:
        self.target, self.recorder, self.random, self.versions, self.put_key = target, recorder, random.Random(seed), versions, put_key
        self.shunned_until: dict[str, float] = {}
        self.newest = 1

    def run(self, stop: threading.Event) -> None:
        steps = {
            self.put: 6, self.mark: 1, self.remove: 5, self.lock: 2, self.lift: 0.5, self.tag: 2, self.read: 8,
            self.fill: 5, self.make_room: 1.5, self.ask_usage: 1, self.read_log: 1, self.follow: 0.05,
        }  # fmt: skip
        while not stop.wait(0.02):
            (self.random.choices(list(steps), list(steps.values()))[0] if self.versions else self.put)()

    def endpoint(self) -> str:
        endpoints: list[str] = self.target.endpoints[:]
        return self.random.choice([e for e in endpoints if self.shunned_until.get(e, 0) < time.monotonic()] or endpoints)

    def call(self, method: Any, *arguments: Any, **request: Any) -> Line:
        line: Line = method(self.endpoint(), self.recorder, *arguments, **request)
        if line["status"] is None:
            self.shunned_until[line["endpoint"]] = time.monotonic() + 2
        self.newest = max(self.newest, line.get("position", 0))
        if line["act"] in ("put", "delete") and "got_id" in line:
            self.versions.append({"key": line["key"], "id": line["got_id"]})
        return line

    def key(self) -> str:
        """The keys change every few seconds, so that one page lists a key's versions."""
        return f"{self.random.choice([KEPT, KEPT, AGED])}{int(time.time()) // 5}-{self.random.randrange(2)}"

    def version(self) -> Line:
        return self.versions[-1 if self.random.random() < 0.5 else self.random.randrange(len(self.versions))]

    def new_lock(self, key: str) -> Line:
        is_brief = key.startswith(KEPT) and self.random.random() < 0.3
        return {"lock": self.random.choice(LOCKS), "until": int(time.time()) + (3 if is_brief else 86_400)}

    def put(self) -> None:
        name = self.recorder.new_value()
        size = self.random.randint(64_000, 300_000) if self.random.random() < 0.1 else self.random.randint(MIN_BYTES, 500)
        body, headers = value(name, size), {"x-amz-tagging": f"name={name}"}
        line: Line = {"act": "put", "key": self.key(), "size": size, "digest": digest(body), "tag": name}
        if self.random.random() < 0.35:
            line.update(self.new_lock(line["key"]))
            retention = {"x-amz-object-lock-mode": line["lock"], "x-amz-object-lock-retain-until-date": _date(line["until"])}
            headers.update({"x-amz-object-lock-legal-hold": "ON"} if line["lock"] == "hold" else retention)
        self.call(send, line, "PUT", headers=headers, body=body, credential=self.random.choice([self.put_key, self.recorder.client.keys]))

    def mark(self) -> None:
        self.call(send, {"act": "delete", "key": self.key()}, "DELETE")

    def remove(self) -> None:
        line = {"act": "remove", **self.version(), "bypass": self.random.random() < 0.3, "forbidden": self.random.random() < 0.1}
        headers = {"x-amz-bypass-governance-retention": "true"} if line["bypass"] else {}
        self.call(send, line, "DELETE", headers=headers, credential=self.put_key if line["forbidden"] else self.recorder.client.keys)

    def lock(self) -> None:
        version = self.version()
        line = {"act": "lock", **version, **self.new_lock(version["key"])}
        if line["lock"] == "hold":
            self.hold(line, "ON")
        else:
            body = f"<Retention><Mode>{line['lock']}</Mode><RetainUntilDate>{_date(line['until'])}</RetainUntilDate></Retention>"
            self.call(send, line, "PUT", query={"retention": ""}, **xml_request(body))

    def lift(self) -> None:
        self.hold({"act": "lift", **self.version()}, "OFF")

    def hold(self, line: Line, status: str) -> None:
        self.call(send, line, "PUT", query={"legal-hold": ""}, **xml_request(f"<LegalHold><Status>{status}</Status></LegalHold>"))

    def tag(self) -> None:
        name = self.recorder.new_value()
        body = f"<Tagging><TagSet><Tag><Key>name</Key><Value>{name}</Value></Tag></TagSet></Tagging>"
        self.call(send, {"act": "tag", **self.version(), "tag": name}, "PUT", query={"tagging": ""}, **xml_request(body))

    def read(self) -> None:
        version = self.version()
        self.call(*self.random.choice([(_get, version), (_get, {"key": version["key"]}), (_tags, version), (_list, version["key"])]))

    def capped(self, act: str) -> Line:
        return {"act": act, "bucket": CAPPED_BUCKET, "key": str(self.random.randrange(2 * QUOTA["objects"]))}

    def fill(self) -> None:
        body = value(self.recorder.new_value(), self.random.randint(MIN_BYTES, 2 * QUOTA["bytes"] // QUOTA["objects"]))
        self.call(send, {**self.capped("put"), "size": len(body), "digest": digest(body)}, "PUT", body=body)

    def make_room(self) -> None:
        self.call(send, self.capped("delete"), "DELETE")

    def ask_usage(self) -> None:
        self.call(send, {"act": "usage", "bucket": CAPPED_BUCKET}, "GET", query={"quota": ""})

    def filter(self) -> Line:
        prefix = self.random.choice([KEPT, AGED, self.version()["key"], "nothing/"])
        return {"bucket": VAULT_BUCKET, "prefix": prefix, "from": max(1, self.newest - self.random.choice([10, 300, 20_000]))}

    def read_log(self) -> None:
        query = {**self.filter(), "limit": 20}
        self.call(send, {"act": "log", **query}, "GET", query=query)

    def follow(self) -> None:
        """Hangs up after a while, and keeps the whole lines that have come."""
        endpoint, wanted, entries = self.endpoint(), self.filter(), []
        query = encode_query({**wanted, "follow": "true", "heartbeat": 1})
        begin, status = time.monotonic_ns(), None
        connection = http.client.HTTPConnection(endpoint, timeout=FOLLOW_S)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", f"{LOG}?{query}", None, self.recorder.client.sign(endpoint, "GET", LOG, query, {}, b""))
            response = connection.getresponse()
            status = response.status
            while status == 200 and time.monotonic_ns() < begin + FOLLOW_S * 1e9 and (text := response.readline()).endswith(b"\n"):
                entries.append(json.loads(text))
        line = {"op": "vault", "act": "follow", "phase": self.recorder.phase, "endpoint": endpoint, **wanted}
        self.recorder.keep({**line, "begin": begin, "end": time.monotonic_ns(), "status": status, "entries": entries})


def _set_up(target: Target, directory: Path) -> tuple[str, str]:
    """Returns a key with the right `put`."""
    rule = (
        f"<LifecycleConfiguration><Rule><ID>seconds:old</ID><Filter><Prefix>{AGED}</Prefix></Filter><Status>Enabled</Status>"
        f"<NoncurrentVersionExpiration><NoncurrentDays>{AGE_S}</NoncurrentDays></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>"
    )
    key = {"kind": "key", "label": "vault", "grant": {"right": "put", "buckets": [VAULT_BUCKET]}}
    steps: list[tuple[str, str, Line]] = [
        ("PUT", f"/{VAULT_BUCKET}", {"headers": {"x-amz-bucket-object-lock-enabled": "true"}}),
        ("PUT", f"/{VAULT_BUCKET}", {"query": {"lifecycle": ""}, **xml_request(rule)}),
        ("PUT", f"/{CAPPED_BUCKET}", {}),
        ("PUT", f"/{CAPPED_BUCKET}", {"query": {"quota": "", **QUOTA}}),
        ("POST", KEYS, {"body": json.dumps(key).encode()}),
    ]
    reader = readback.Reader(target, directory, "setup", target.endpoints, 60)
    with reader.open() as recorder:

        def ask(endpoint: str, method: str, path: str, request: Line) -> Line:
            return dict(recorder.client.request(endpoint, method, path, **request)._asdict())

        for step in steps:
            if not succeeded(answer := reader.insist(ask, *step)):
                raise SystemExit(f"{step[:2]} got {answer}")
    made = json.loads(answer["body"])
    return made["id"], made["secret"]


def keeping(target: Target, directory: Path, seed: int) -> contextlib.AbstractContextManager[None]:
    """Makes the buckets, and uses them for the length of the block."""
    put_key, stop = _set_up(target, directory), threading.Event()
    versions: collections.deque[Line] = collections.deque(maxlen=300)

    def keep(number: int) -> None:
        with Recorder(target, directory, VAULT_BUCKET, "load") as recorder:
            Keeper(target, recorder, f"{seed}/{number}", versions, put_key).run(stop)

    return background.running([partial(keep, number) for number in range(CLIENTS)], stop)


def read_back(target: Target, directory: Path, endpoints: list[str], seconds: float) -> None:
    """Lists every key, and reads the bytes and tags of every version that the log has not removed."""
    reader = readback.Reader(target, directory, "final", endpoints, seconds)
    lines = [line for line in reader.whole_log(reader.meta["first"]) if line.get("bucket") == VAULT_BUCKET and "key" in line]
    removed = {line["version_id"] for line in lines if line["op"] == "delete_version"}
    left = [{"key": line["key"], "id": str(line["position"])} for line in lines if line["op"] == "put" and str(line["position"]) not in removed]
    reads: list[tuple[Any, Any]] = [(method, version) for version in left for method in (_get, _tags)]
    reads += [(_list, key) for key in {line["key"] for line in lines}]

    def read(part: list[tuple[Any, Any]]) -> None:
        with reader.open() as recorder:
            for method, what in part:
                if undecided(reader.insist(method, recorder, what)):
                    return

    with ThreadPoolExecutor(readback.THREADS) as pool:
        list(pool.map(read, (reads[n :: readback.THREADS] for n in range(readback.THREADS))))
