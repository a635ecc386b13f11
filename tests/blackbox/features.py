"""The rest of the load: uploads in parts, copies, batches of deletes, expiry, follows, and rights withdrawn.

Each role is one thread. What takes a position is recorded as a plain `put` or `delete` would be, so that
every check of those applies to it too.
"""

import base64
import collections
import hashlib
import json
import time
from xml.etree import ElementTree

from recorder import parse_value, succeeded, undecided
from values import MIN_BYTES, PART_BYTES, digest, multipart_etag, value, written_by

EXPIRY = {"prefix": "brief/", "seconds": 4}
KEYS = "/shardwright/keys"
SLOW_COPY_S = 5

Right = collections.namedtuple("Right", "name credential prefix")
"""A key, a token or an opening of the bucket. It is used under a prefix of its own."""


def xml_request(text):
    body = text.encode()
    md5 = hashlib.md5(body, usedforsecurity=False).digest()
    return {"body": body, "headers": {"content-md5": base64.b64encode(md5).decode()}}


def _field(name, tag):
    return lambda body: {name: ElementTree.fromstring(body.strip()).findtext(f"{{*}}{tag}").strip('"')}


def set_expiry(recorder, endpoint):
    """One rule that is on, and one over the lasting values that is off."""
    rules = "".join(
        f"<Rule><ID>seconds:{status}</ID><Filter><Prefix>{prefix}</Prefix></Filter><Status>{status}</Status>"
        f"<Expiration><Days>{EXPIRY['seconds']}</Days></Expiration></Rule>"
        for prefix, status in ((EXPIRY["prefix"], "Enabled"), ("keep/", "Disabled"))
    )
    request = xml_request(f"<LifecycleConfiguration>{rules}</LifecycleConfiguration>")
    return recorder.client.request(endpoint, "PUT", f"/{recorder.bucket}", {"lifecycle": ""}, **request).status == 200


def grant(endpoint, recorder, kind, made):
    """Appends the new right to `made`, so that its secret stays out of the record."""
    name = recorder.new_value()
    prefix = f"rights/{name}/"
    line = {"op": "grant", "kind": kind, "right": name}
    if kind == "opening":
        resource = f"arn:aws:s3:::{recorder.bucket}/{prefix}*"
        statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": resource}
        body = json.dumps({"Version": "2012-10-17", "Statement": [statement]}).encode()
        if succeeded(recorder.send(line, endpoint, "PUT", f"/{recorder.bucket}", query={"policy": ""}, body=body)):
            made.append(Right(name, (), prefix))
        return line

    def keep(body):
        answer = json.loads(body)
        made.append(Right(name, (answer["id"], answer["secret"]) if kind == "key" else (answer["secret"],), prefix))
        return {"id": answer["id"]}

    limits = {"right": "write", "buckets": [recorder.bucket], **({"prefix": prefix} if kind == "token" else {})}
    body = json.dumps({"kind": kind, "label": name, "grant": limits}).encode()
    return recorder.send(line, endpoint, "POST", KEYS, keep, body=body)


def revoke(endpoint, recorder, granted):
    line = {"op": "revoke", "right": granted["right"]}
    if granted["kind"] == "opening":
        return recorder.send(line, endpoint, "DELETE", f"/{recorder.bucket}", query={"policy": ""})
    return recorder.send(line, endpoint, "DELETE", f"{KEYS}/{granted['id']}")


def use(endpoint, recorder, right, op, beyond=False):
    """`beyond` goes outside the right's prefix, which only a key may."""
    key = "rights/beyond" if beyond else right.prefix + "value"
    line = {"op": op, "key": key, "right": right.name}
    if (beyond and len(right.credential) < 2) or (op == "put" and not right.credential):
        line["forbidden"] = True
    path = f"/{recorder.bucket}/{key}"
    if op == "get":
        return recorder.send(line, endpoint, "GET", path, parse_value, credential=right.credential)
    name = recorder.new_value()
    body = value(name, MIN_BYTES)
    line.update(value=name, size=len(body), digest=digest(body))
    return recorder.send(line, endpoint, "PUT", path, body=body, credential=right.credential)


class Role:
    pause_s = 0.1

    def __init__(self, worker, hot_keys):
        self.call, self.recorder, self.random, self.hot_keys = worker.call, worker.recorder, worker.random, hot_keys

    def run(self, stop):
        while not stop.wait(self.pause_s):
            self.step()

    def insist(self, method, *arguments, seconds=60):
        deadline = time.monotonic() + seconds
        while undecided(line := self.call(method, *arguments)) and time.monotonic() < deadline:
            time.sleep(0.2)
        return line

    def path(self, key):
        return f"/{self.recorder.bucket}/{key}"


class Uploader(Role):
    """Each step goes through another server, and the parts wait a while for a fault to strike."""

    def step(self):
        name = self.recorder.new_value()
        key = f"{'keep' if self.random.random() < 0.15 else 'parts'}/{name}"
        upload = self.call(self.begin, key).get("upload")
        if not upload:
            return
        parts = [[f"{name}.1", PART_BYTES], [f"{name}.2", self.random.randint(MIN_BYTES, 200_000)]]
        # The first try at part 2 is replaced. If it is in doubt it may land last, so then the upload is given up.
        steps = [(2, f"{name}.0", MIN_BYTES), (2, *parts[1]), (1, *parts[0])]
        sound = succeeded(self.call(self.part, key, upload, *steps[0]))
        sound = sound and all(succeeded(self.insist(self.part, key, upload, *step)) for step in steps[1:])
        time.sleep(self.random.uniform(0, 3))
        if not sound or self.random.random() < 0.15:
            self.insist(self.abort, key, upload)
            self.call(self.complete, key, upload, parts, True)
            return
        self.call(self.recorder.head, key)
        if succeeded(self.insist(self.complete, key, upload, parts)):
            self.call(self.recorder.get, key)
            self.call(self.recorder.get, key, [PART_BYTES - 1000, PART_BYTES + 1000])
            if key.startswith("parts/"):
                self.insist(self.recorder.delete, key)
            self.call(self.complete, key, upload, parts)

    def begin(self, endpoint, key):
        line, parse = {"op": "begin_upload", "key": key}, _field("upload", "UploadId")
        return self.recorder.send(line, endpoint, "POST", self.path(key), parse, query={"uploads": ""})

    def part(self, endpoint, key, upload, number, name, size):
        body, query = value(name, size), {"uploadId": upload, "partNumber": number}
        line = {"op": "part", "key": key, "upload": upload, "digest": digest(body)}
        return self.recorder.send(line, endpoint, "PUT", self.path(key), query=query, body=body)

    def abort(self, endpoint, key, upload):
        line = {"op": "abort", "key": key, "upload": upload}
        return self.recorder.send(line, endpoint, "DELETE", self.path(key), query={"uploadId": upload})

    def complete(self, endpoint, key, upload, parts, aborted=False):
        """Its `digest` is the ETag that S3 would give, and `content` the digest of its bytes."""
        digests = [digest(value(*part)) for part in parts]
        line = {"op": "put", "key": key, "upload": upload, "parts": parts, "aborted": aborted}
        line.update(size=sum(size for _, size in parts), digest=multipart_etag(digests), content=digest(written_by(line)))
        listed = "".join(f'<Part><PartNumber>{n}</PartNumber><ETag>"{d}"</ETag></Part>' for n, d in enumerate(digests, 1))
        request = {"query": {"uploadId": upload}, **xml_request(f"<CompleteMultipartUpload>{listed}</CompleteMultipartUpload>")}
        return self.recorder.send(line, endpoint, "POST", self.path(key), _field("etag", "ETag"), **request)


class Copier(Role):
    """Copies keys that are being overwritten and deleted, and now and then a segment."""

    def step(self):
        source, key = self.random.choice(self.hot_keys), f"copies/{self.recorder.new_value()}"
        if self.random.random() < 0.1:
            source = "copies/source"
            self.call(self.recorder.put, source, self.random.randint(64 << 10, 1 << 20))
        if self.call(self.copy, source, key)["status"] != 404:
            self.call(self.recorder.get, key)
            if self.random.random() < 0.9:
                self.call(self.recorder.delete, key)

    def copy(self, endpoint, source, key):
        line, headers = {"op": "put", "key": key, "source": source}, {"x-amz-copy-source": self.path(source)}

        def parse(body):
            return {**_field("etag", "ETag")(body), "slow": line["end"] - line["begin"] > SLOW_COPY_S * 1e9}

        return self.recorder.send(line, endpoint, "PUT", self.path(key), parse, headers=headers)


class BatchDeleter(Role):
    """A batch names keys that exist, one that never did, and one under a false condition, left for the next."""

    left = ()

    def step(self):
        name = self.recorder.new_value()
        puts = [self.call(self.recorder.put, f"batch/{name}/{n}", MIN_BYTES) for n in range(3)]
        tags = dict.fromkeys([*self.left, *(put["key"] for put in puts), f"batch/{name}/never"])
        self.left = [put["key"] for put in puts[1:2] if succeeded(put)]
        tags.update(dict.fromkeys(self.left, "0" * 32), **{put["key"]: put["digest"] for put in puts[:1] if succeeded(put)})
        self.call(self.delete_objects, tags)
        self.call(self.recorder.list, f"batch/{name}/")

    def delete_objects(self, endpoint, tags):
        def parse(body):
            return {"deleted": [key.text for key in ElementTree.fromstring(body).findall("{*}Deleted/{*}Key")]}

        line = {"op": "delete_objects", "keys": [key for key in tags if key not in self.left], "spared": self.left}
        listed = "".join(f"<Object><Key>{k}</Key>{f'<ETag>{tag}</ETag>' if tag else ''}</Object>" for k, tag in tags.items())
        request = {"query": {"delete": ""}, **xml_request(f"<Delete>{listed}</Delete>")}
        return self.recorder.send(line, endpoint, "POST", f"/{self.recorder.bucket}", parse, **request)


class Expirer(Role):
    """Rewrites each key at about the time that it is due, and keys just outside the rule."""

    pause_s = 0.01

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.due = {f"{EXPIRY['prefix']}{self.recorder.name}/{n}": 0 for n in range(60)}

    def step(self):
        key = min(self.due, key=self.due.get)
        if self.due[key] < time.monotonic():
            self.due[key] = time.monotonic() + EXPIRY["seconds"] + self.random.uniform(-0.2, 1.5)
            self.call(self.recorder.put, key, MIN_BYTES)
            self.call(self.recorder.get, self.random.choice(list(self.due)))
            if self.random.random() < 0.02:
                self.call(self.recorder.put, f"{EXPIRY['prefix'][:-1]}ly/{self.recorder.new_value()}", MIN_BYTES)


class Follower(Role):
    """Follows the log, and resumes at another server from the last line that it got."""

    def __init__(self, worker, hot_keys):
        super().__init__(worker, hot_keys)
        self.next = worker.gossip.first

    def step(self):
        self.next += len(self.call(self.recorder.follow, self.next, 500).get("entries", []))


class Warden(Role):
    """Grants a right, uses it at once, withdraws it, and goes on trying it."""

    pause_s = 0.02
    kind = "key"

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.rights = collections.deque(maxlen=5)

    def step(self):
        granted = self.call(grant, self.recorder, self.kind, self.rights)
        if not succeeded(granted):
            return
        self.try_for(1, [self.rights[-1]])
        self.insist(revoke, self.recorder, granted)
        self.try_for(2, self.rights)

    def try_for(self, seconds, rights):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            op, beyond = self.random.choice(["get", "put"]), self.random.random() < 0.1
            self.call(use, self.recorder, self.random.choice(rights), op, beyond)
            time.sleep(self.pause_s)


class TokenWarden(Warden):
    kind = "token"


class BucketWarden(Warden):
    kind = "opening"


ROLES = [Uploader] * 3 + [Copier, BatchDeleter, Expirer] * 2 + [Follower, Warden, TokenWarden, BucketWarden]
