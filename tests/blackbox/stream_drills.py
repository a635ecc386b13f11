"""A drill of segments that are read while two encoders race to put them."""

import contextlib
import http.client
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import background
from client import Client
from drill import READ_S, Drill, plan, wait_for
from recorder import note
from values import digest

BUCKET = "streamed"
CHANNELS = 4
CHUNKS = 6
CHUNK_BYTES = 20_000
TIMEOUT_S = 6


class Encoder(Client):
    """Sends a chunk every 0.1 s, and gives up one upload in eight."""

    def pieces(self, body: bytes) -> Iterator[bytes]:
        for offset in range(0, len(body), CHUNK_BYTES):
            time.sleep(0.1)
            if random.randrange(8 * CHUNKS) == 0:
                raise ConnectionAbortedError
            yield body[offset : offset + CHUNK_BYTES]


def _encode(drill: Drill, path: str, value: bytes) -> None:
    """The condition keeps the first value that commits."""
    time.sleep(random.uniform(0, 0.1))
    with contextlib.closing(Encoder(drill.target.access_key, drill.target.secret_key, TIMEOUT_S)) as client:
        client.request(drill.endpoint(random.choice(drill.everyone)), "PUT", path, headers={"if-none-match": "*"}, body=value)


def _view(drill: Drill, path: str, values: list[bytes], kind: str) -> None:
    time.sleep(random.uniform(0, 0.5))
    endpoint = drill.endpoint(random.choice(drill.everyone))
    start = random.randrange(1, 3 * CHUNK_BYTES) if kind in ("open", "closed") else 0
    headers = {"prefer": "wait=1"}
    if start:
        headers["range"] = f"bytes={start}-{start + CHUNK_BYTES if kind == 'closed' else ''}"
    if kind == "signed":
        headers = Client(drill.target.access_key, drill.target.secret_key, 0).sign(endpoint, "GET", path, "", headers, b"")
    body, answer, ended_cleanly = b"", None, False
    connection = http.client.HTTPConnection(endpoint, timeout=TIMEOUT_S)
    with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
        connection.request("GET", path, headers=headers)
        answer = connection.getresponse()
        while piece := answer.read1():
            body += piece
        ended_cleanly = True
    if answer is None or answer.status not in (200, 206):
        return
    if answer.getheader("x-shardwright-provisional") != "true":
        stored = drill.call(drill.everyone, "GET", path, seconds=READ_S)
        if stored.status in (200, 404):
            drill.saw("unmarked answers that have committed bytes", path, stored.status == 200 and stored.body.startswith(body, start), True)
        return
    after = drill.call(drill.everyone, "HEAD", path, seconds=READ_S) if ended_cleanly and kind != "closed" else None
    sources = [value for value in values if value.startswith(body, start)]
    note(
        drill.directory,
        "provisional",
        path=path,
        signed=kind == "signed",
        closed=kind == "closed",
        cache_control=answer.getheader("cache-control"),
        ended_cleanly=ended_cleanly,
        sources=[{"etag": digest(value), "to_its_end": start + len(body) == len(value)} for value in sources],
        stored=after.headers.get("etag", "").strip('"') if after and after.status in (200, 404) else None,
    )


def _broadcast(drill: Drill, channel: int, stop: threading.Event) -> None:
    for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        path, values = f"/{BUCKET}/live/{channel}/{number}.m4s", [random.randbytes(CHUNKS * CHUNK_BYTES) for _ in range(2)]
        clients = [partial(_encode, drill, path, value) for value in values]
        clients += [partial(_view, drill, path, values, kind) for kind in ("whole", "whole", "open", "closed", "signed")]
        with ThreadPoolExecutor(len(clients)) as pool:
            list(pool.map(lambda client: client(), clients))


def stream_a_bucket(drill: Drill, *settings: list[str]) -> None:
    for words in (["create", BUCKET], ["open", BUCKET], ["stream", BUCKET, "live/"], *settings):
        drill.saw("commands that stream a bucket", words, drill.ask("bucket", *words).returncode, 0)


def strike_each(drill: Drill, evidence: str) -> None:
    """Each server is frozen, killed and stopped, and then a majority. The clients must make notes of this kind meanwhile."""
    groups = [*([server] for server in drill.everyone[:6]), drill.voters[: drill.tolerated + 1]]
    for servers, action in itertools.product(groups, ["pause", "resume", "kill", "restart", "terminate", "restart"]):
        time.sleep(drill.random.uniform(1, 3))
        if action == "terminate":
            # A process that has only just been started has no streams, and may have no handler yet.
            drill.felt("stops of serving servers", all(wait_for(partial(drill.target.healthy, drill.endpoint(s)), READ_S) for s in servers))
        drill.do(action, servers)
        if action == "terminate":
            drill.await_exits("stopped", servers)
    drill.felt(f"notes of the kind {evidence}", (drill.directory / "notes.jsonl").read_text().count(f'"note": "{evidence}"'))
    drill.heal()


@plan(nodes=3, sets=2)
def read_while_writing(drill: Drill) -> Callable[[], None]:
    """Viewers follow uploads that race and hang up, while the servers fail."""

    def stream() -> None:
        stream_a_bucket(drill)
        stop = threading.Event()
        with background.running([partial(_broadcast, drill, channel, stop) for channel in range(CHANNELS)], stop):
            strike_each(drill, "provisional")

    return stream
