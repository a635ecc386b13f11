"""Sends requests and writes each one down with its answer. It judges nothing.

A record is a directory: `meta.json`, one `requests-*.jsonl` per writer, and `notes.jsonl` for
what was done to the cluster. All times are nanoseconds of this machine's monotonic clock.
Only a request's `clock` is the date at which it ended.
"""

import base64
import json
import re
import time
import uuid
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

from client import Client
from values import digest, value

LOG = "/shardwright/log"
VIDEO_BUCKET = "background-video"
"""The only bucket whose lines in the log need no request in the record."""
VAULT_BUCKET, CAPPED_BUCKET = "audit-vault", "audit-capped"


class Target(NamedTuple):
    endpoints: list
    access_key: str
    secret_key: str
    data_dirs: list
    """Empty unless the servers' directories can be measured from this machine."""

    def status(self, endpoint):
        client = Client(self.access_key, self.secret_key, timeout_s=3)
        answer = client.request(endpoint, "GET", "/shardwright/status")
        client.close()
        return json.loads(answer.body) if answer.status == 200 else None

    def healthy(self, endpoint):
        client = Client(self.access_key, self.secret_key, timeout_s=3)
        answer = client.request(endpoint, "GET", "/shardwright/health")
        client.close()
        return answer.status == 200

    def metric(self, endpoint, name):
        """Its series by their labels; none if the server does not answer."""
        series = self.figures(endpoint).items()
        return {full.removeprefix(name): number for full, number in series if full.partition("{")[0] == name}

    def figures(self, endpoint):
        """Every series of the server's metrics, by its name and labels."""
        client = Client(self.access_key, self.secret_key, timeout_s=3)
        answer = client.request(endpoint, "GET", "/shardwright/metrics")
        client.close()
        series = re.findall(r"^shardwright_(\S+) (\S+)$", answer.body.decode(), re.MULTILINE)
        return {name: float(number) for name, number in series}


def read_meta(directory):
    return json.loads((Path(directory) / "meta.json").read_text())


def write_meta(directory, meta):
    """Atomically, since the load rereads it to learn of servers that come, go and move."""
    draft = Path(directory) / "meta.draft"
    draft.write_text(json.dumps(meta))
    draft.rename(Path(directory) / "meta.json")


def note(directory, kind, **facts):
    with open(Path(directory) / "notes.jsonl", "a") as notes:
        notes.write(json.dumps({"note": kind, "at": time.monotonic_ns(), **facts}) + "\n")


def _parse_log(body):
    return {"entries": [json.loads(line) for line in body.splitlines() if line.strip()]}


def _parse_listing(body):
    root = ElementTree.fromstring(body)
    objects = [
        [item.findtext("{*}Key"), item.findtext("{*}ETag").strip('"'), int(item.findtext("{*}Size"))]
        for item in root.findall("{*}Contents")
    ]
    newest = max((date.text for date in root.findall("{*}Contents/{*}LastModified")), default=None)
    return {"objects": objects, "modified": newest, "truncated": root.findtext("{*}IsTruncated") == "true"}


def parse_value(body):
    return {"got_digest": digest(body), "got_size": len(body)}


def _parse_append(body):
    return {"position": json.loads(body)["position"]}


class Recorder:
    """One thread's connections and its file. Every method returns the line that it wrote."""

    def __init__(self, target, directory, bucket, phase, timeout_s=5):
        self.client = Client(target.access_key, target.secret_key, timeout_s)
        self.bucket, self.phase = bucket, phase
        self.name = uuid.uuid4().hex[:10]
        self.file = open(Path(directory) / f"requests-{self.name}.jsonl", "x", buffering=1)
        self.values_named = 0

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.file.close()
        self.client.close()

    def new_value(self):
        self.values_named += 1
        return f"{self.name}-{self.values_named}"

    def put(self, endpoint, key, size, if_match=None, if_absent=False, wrong_md5=False, facts=None, headers=(), verb="PUT"):
        name = self.new_value()
        body = value(name, size)
        line = {"op": "put", "key": key, "value": name, "size": size, "digest": digest(body), **(facts or {})}
        headers = dict(headers)
        if if_match:
            line["if_match"], headers["if-match"] = if_match, f'"{if_match}"'
        if if_absent:
            line["if_absent"], headers["if-none-match"] = True, "*"
        if wrong_md5:
            line["wrong_md5"], headers["content-md5"] = True, base64.b64encode(bytes(16)).decode()
        if verb != "PUT":
            line["verb"] = verb
        return self.send(line, endpoint, verb, f"/{self.bucket}/{key}", headers=headers, body=body)

    def delete(self, endpoint, key):
        return self.send({"op": "delete", "key": key}, endpoint, "DELETE", f"/{self.bucket}/{key}")

    def get(self, endpoint, key, byte_range=None):
        line, headers = {"op": "get", "key": key}, {}
        if byte_range:
            line["range"], headers["range"] = byte_range, "bytes={}-{}".format(*byte_range)
        return self.send(line, endpoint, "GET", f"/{self.bucket}/{key}", parse_value, headers=headers)

    def head(self, endpoint, key):
        return self.send({"op": "head", "key": key}, endpoint, "HEAD", f"/{self.bucket}/{key}")

    def list(self, endpoint, prefix, after=""):
        query = {"list-type": 2, "prefix": prefix, **({"start-after": after} if after else {})}
        line = {"op": "list", "prefix": prefix, "after": after}
        return self.send(line, endpoint, "GET", f"/{self.bucket}", _parse_listing, query=query)

    def append(self, endpoint, name, size):
        """The value's name is its Idempotency-Key, so to send a name again is to retry."""
        body = value(name, size)
        line = {"op": "append", "value": name, "size": size, "digest": digest(body)}
        return self.send(line, endpoint, "POST", LOG, _parse_append, headers={"idempotency-key": name}, body=body)

    def read_log(self, endpoint, first, limit):
        line = {"op": "log", "from": first, "limit": limit}
        return self.send(line, endpoint, "GET", LOG, _parse_log, query={"from": first, "limit": limit})

    def follow(self, endpoint, first, limit):
        line, query = {"op": "log", "from": first, "limit": limit, "follow": True}, {"from": first, "limit": limit}
        return self.send(line, endpoint, "GET", LOG, _parse_log, query={**query, "follow": "true"})

    def value_at(self, endpoint, position):
        return self.send({"op": "value_at", "at": position}, endpoint, "GET", f"{LOG}/{position}", parse_value)

    def send(self, line, endpoint, method, path, parse=None, **request):
        line.update(phase=self.phase, endpoint=endpoint, begin=time.monotonic_ns())
        answer = self.client.request(endpoint, method, path, **request)
        line.update(end=time.monotonic_ns(), clock=time.time(), status=answer.status)
        if answer.status == 200 and "source" in line and b"<Error>" in answer.body:
            # A slow copy is answered 200 at once, and says only at its end that it failed.
            answer = answer._replace(status=500)
            line["status"] = 500
        if answer.status is None:
            line.update(sent=answer.sent, error=answer.error)
        elif answer.status >= 300:
            line.update(error_facts(answer.body))
        else:
            try:
                line.update(header_facts(method, answer.headers), **(parse(answer.body) if parse else {}))
            except (ValueError, KeyError, TypeError, AttributeError, ElementTree.ParseError):
                line["malformed"] = answer.body[-400:].decode(errors="replace")
        return self.keep(line)

    def keep(self, line):
        self.file.write(json.dumps(line, separators=(",", ":")) + "\n")
        return line


def error_facts(body):
    code = re.search(rb'(?:<Code>|"code": ?")(\w*)', body)
    return {"error": code[1].decode() if code else "", "text": body[:400].decode(errors="replace")}


def header_facts(method, headers):
    facts = {}
    if "x-shardwright-position" in headers:
        facts["position"] = int(headers["x-shardwright-position"])
    if "etag" in headers:
        facts["etag"] = headers["etag"].strip('"')
    if "last-modified" in headers:
        facts["modified"] = headers["last-modified"]
    if method == "HEAD":
        facts["got_size"] = int(headers["content-length"])
    return facts


def is_video(entry):
    return entry.get("bucket") == VIDEO_BUCKET


def has_own_checks(entry):
    return entry.get("bucket") in (VIDEO_BUCKET, VAULT_BUCKET, CAPPED_BUCKET)


def succeeded(line):
    return line["status"] is not None and line["status"] < 300 and "malformed" not in line


def undecided(line):
    return line["status"] is None or line["status"] >= 500
