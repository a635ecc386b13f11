"""The kinds of request with which `overload` floods a cluster, and the clients that send them. Every value read is checked."""

import base64
import hashlib
import multiprocessing
import os
import random
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from client import Client

BUCKET = "flood"
BLOB = random.Random(0).randbytes(8 << 20)
RANGE_BYTES, BATCH_KEYS = 64 << 10, 1000
# A client that never backs off gives each attempt so long, and the request so long.
ATTEMPT_S, REQUEST_S = 5, 10
REQUESTS_PER_PROCESS_S = 100
# Puts go to so many keys that compaction has little to do, and the values still fit in memory.
PUT_BYTES = 1_000_000_000


@dataclass(frozen=True)
class Kind:
    verb: str
    size: int = 0
    # So many values are stored first.
    stored: int = 0
    tuning: list[str] = field(default_factory=list)


UNCACHED = ["cache_bytes=0", "recent_growth=0"]
KINDS = {
    "put-0": Kind("put"),
    "put-64k": Kind("put", 64 << 10),
    "put-1m": Kind("put", 1_000_000),
    "put-4m": Kind("put", 4_000_000),
    "read": Kind("get", 500_000, 100, UNCACHED),
    "cached": Kind("get", 500_000, 4),
    "range": Kind("range", 2_000_000, 30, UNCACHED),
    "volume": Kind("get", 200_000, 300, [*UNCACHED, "merge_after_ms=1000"]),
    "list": Kind("list", 0, 250),
    "delete": Kind("delete"),
}


class Site(NamedTuple):
    urls: list[str]
    access_key: str
    secret_key: str
    ca: str | None


class Event(NamedTuple):
    """An attempt that was `refused` or `lost`, or a request that is `done` or has `failed`."""

    what: str
    at: float
    took: float


def value(number: int, size: int) -> bytes:
    return BLOB[number : number + size]


def key(kind: Kind, number: int) -> str:
    """An empty value costs only its key, which is therefore long and cannot be compressed."""
    return str(number) if kind.size else f"{number}-{random.Random(number).randbytes(400).hex()}"


def pick(kind: Kind) -> tuple[int, int, int]:
    """A value's number, and a range of it."""
    start = random.randrange(kind.size - RANGE_BYTES) if kind.verb == "range" else 0
    return random.randrange(kind.stored or PUT_BYTES // max(kind.size, 10_000)), start, start + RANGE_BYTES if kind.verb == "range" else kind.size


def check(kind: Kind, number: int, start: int, end: int, body: bytes) -> None:
    if body != BLOB[number + start : number + end]:
        raise RuntimeError(f"{kind.verb} of {number} has a wrong answer")


def doomed_keys() -> list[str]:
    return [os.urandom(55).hex() for _ in range(BATCH_KEYS)]


Send = Callable[[], bool]


def plain(site: Site, kind: Kind, events: list[Event], attempt_s: float = ATTEMPT_S, pause_s: float = 0) -> Send:
    """It sends its bodies unasked, and repeats after `pause_s` whatever has failed."""
    idle: dict[str, list[Client]] = {url: [] for url in site.urls}

    def send() -> bool:
        (number, start, end), began = pick(kind), time.time()
        path = f"/{BUCKET}/{key(kind, number)}"
        request: dict[str, Any] = {"method": "GET", "path": path}
        if kind.verb == "put":
            request |= {"method": "PUT", "body": value(number, kind.size)}
        elif kind.verb == "range":
            request |= {"headers": {"range": f"bytes={start}-{end - 1}"}}
        elif kind.verb == "list":
            request |= {"path": f"/{BUCKET}", "query": {"list-type": 2}}
        elif kind.verb == "delete":
            body = ("<Delete><Quiet>true</Quiet>" + "".join(f"<Object><Key>{it}</Key></Object>" for it in doomed_keys()) + "</Delete>").encode()
            headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
            request = {"method": "POST", "path": f"/{BUCKET}", "query": {"delete": ""}, "headers": headers, "body": body}
        while (sent := time.time()) < began + REQUEST_S:
            url = random.choice(site.urls)
            try:
                client = idle[url].pop()
            except IndexError:
                client = Client(url.split("//")[1], site.access_key, site.secret_key, attempt_s, site.ca)
            answer = client.request(**request)
            idle[url].append(client)
            if answer.status in (200, 206):
                if kind.verb in ("get", "range"):
                    check(kind, number, start, end, answer.body)
                return True
            events.append(Event("refused" if b"SlowDown" in answer.body else "lost", time.time(), time.time() - sent))
            time.sleep(pause_s)
        return False

    return send


def patient(site: Site, kind: Kind, events: list[Event]) -> Send:
    return plain(site, kind, events, attempt_s=30, pause_s=0.25)


def sdk(site: Site, kind: Kind, events: list[Event]) -> Send:
    """boto3 with its defaults, and a client for each server."""
    import boto3
    from botocore.exceptions import BotoCoreError, ClientError

    local = threading.local()

    def note_attempt(response: Any, **_: object) -> None:
        code = "" if response is None else response[1].get("Error", {}).get("Code")
        if code is not None:
            events.append(Event("refused" if code == "SlowDown" else "lost", time.time(), time.time() - local.sent))

    keys = {"aws_access_key_id": site.access_key, "aws_secret_access_key": site.secret_key}
    clients = [boto3.client("s3", endpoint_url=url, region_name="us-east-1", verify=site.ca, **keys) for url in site.urls]
    for client in clients:
        client.meta.events.register("before-send.s3", lambda **_: setattr(local, "sent", time.time()))
        client.meta.events.register_first("needs-retry.s3", note_attempt)

    def send() -> bool:
        client, (number, start, end) = random.choice(clients), pick(kind)
        try:
            if kind.verb == "put":
                client.put_object(Bucket=BUCKET, Key=key(kind, number), Body=value(number, kind.size))
            elif kind.verb == "list":
                client.list_objects_v2(Bucket=BUCKET)
            elif kind.verb == "delete":
                client.delete_objects(Bucket=BUCKET, Delete={"Quiet": True, "Objects": [{"Key": it} for it in doomed_keys()]})
            else:
                span = {"Range": f"bytes={start}-{end - 1}"} if kind.verb == "range" else {}
                check(kind, number, start, end, client.get_object(Bucket=BUCKET, Key=key(kind, number), **span)["Body"].read())
        except (BotoCoreError, ClientError):
            return False
        return True

    return send


CLIENTS: dict[str, Callable[[Site, Kind, list[Event]], Send]] = {"boto3": sdk, "insistent": plain, "patient": patient}


def work(clients: str, site: Site, kind: Kind, dues: list[float], until: float) -> list[Event]:
    """Starts a thread at each due time, which makes one request, or one after another `until` then."""
    random.seed()
    events: list[Event] = []
    send, errors = CLIENTS[clients](site, kind, events), []
    threading.excepthook = lambda failure: errors.append(failure.exc_value)

    def request(began: float) -> None:
        while True:
            events.append(Event("done" if send() else "failed", time.time(), time.time() - began))
            if (began := time.time()) >= until:
                return

    threads = []
    for due in dues:
        time.sleep(max(0, due - time.time()))
        threads.append(threading.Thread(target=request, args=(due,)))
        threads[-1].start()
    for thread in threads:
        thread.join()
    if errors:
        raise RuntimeError(errors[0])
    return events


def spread(clients: str, site: Site, kind: Kind, dues: list[float], until: float, processes: int) -> list[Event]:
    with multiprocessing.get_context("spawn").Pool(processes) as pool:
        parts = pool.starmap(work, [(clients, site, kind, dues[part::processes], until) for part in range(processes)], 1)
        pool.close()
        pool.join()
    return [event for part in parts for event in part]


def open_loop(clients: str, site: Site, kind: Kind, rate: float, start: float, seconds: float) -> list[Event]:
    dues = [start + turn / rate for turn in range(int(rate * seconds))]
    return spread(clients, site, kind, dues, 0, int(rate / REQUESTS_PER_PROCESS_S) + 2)


def closed_loop(site: Site, kind: Kind, count: int, start: float, seconds: float) -> list[Event]:
    return spread("patient", site, kind, [start + turn / count for turn in range(count)], start + seconds, 2)
