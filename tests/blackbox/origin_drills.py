"""A drill of channels that two encoders publish in directories of their own, and that viewers follow with blocking reloads."""

import itertools
import random
import re
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import background
from client import Answer
from drill import Drill, plan
from recorder import note
from stream_drills import BUCKET, CHANNELS, stream_a_bucket, strike_each
from values import digest

SEGMENTS, WINDOW, SEGMENT_BYTES = 6, 3, 37_600
PATIENCE_S = 60


def _playlist(last: int) -> bytes:
    """Its target duration outlasts every fault, so no reload gives up."""
    first = max(0, last + 1 - WINDOW)
    entries = "".join(f"#EXTINF:2,\r\n{n}.ts\r\n" for n in range(first, last + 1))
    return f"#EXTM3U\r\n#EXT-X-TARGETDURATION:{PATIENCE_S}\r\n#EXT-X-MEDIA-SEQUENCE:{first}\r\n{entries}".encode()


class Channel:
    """One encoder's directory. Each request goes to any server, and is repeated until it is decided."""

    def __init__(self, drill: Drill, name: str) -> None:
        self.drill, self.name = drill, name

    def call(self, method: str, file: str, *token: str, **request: object) -> Answer:
        path = f"/{BUCKET}/live/{self.name}/{file}"
        answer: Answer = self.drill.call(self.drill.everyone, method, path, PATIENCE_S, credential=token, **request)
        return answer

    def note(self, kind: str, answer: Answer, **facts: object) -> None:
        note(self.drill.directory, kind, channel=self.name, status=answer.status, **facts)

    def publish(self, number: int, token: str) -> None:
        time.sleep(random.uniform(0.05, 0.1))
        body = random.randbytes(SEGMENT_BYTES)
        answer = self.call("PUT", f"{number}.ts", token, body=body)
        self.note("segment put", answer, number=number, sent=digest(body), etag=answer.headers.get("etag", "").strip('"'))
        # Without an id, an attempt that was given up might yet replace a later playlist.
        once = {"shardwright-write-id": f"{time.time_ns() // 1_000_000} encoder {random.getrandbits(64)}"}
        answer = self.call("PUT", "a.m3u8", token, body=_playlist(number), headers=once)
        self.note("playlist put", answer, first=0, last=number)

    def fetch(self, number: int) -> None:
        answer = self.call("GET", f"{number}.ts")
        self.note("segment read", answer, number=number, got=digest(answer.body), provisional="x-shardwright-provisional" in answer.headers)

    def view(self) -> None:
        wanted = 1
        while wanted < SEGMENTS:
            began = time.monotonic_ns()
            answer = self.call("GET", "a.m3u8", query={"_HLS_msn": wanted})
            listed = [int(number) for number in re.findall(rb"(\d+)\.ts", answer.body)] or [-1]
            self.note("reload", answer, began=began, wanted=wanted, first=listed[0], last=listed[-1], as_sent=answer.body == _playlist(listed[-1]))
            if listed[-1] < wanted:
                return
            self.fetch(listed[-1])
            wanted = listed[-1] + 1

    def run(self, token: str) -> None:
        with ThreadPoolExecutor(2) as pool:
            self.publish(0, token)
            viewers = [pool.submit(self.view) for _ in range(2)]
            for number in range(1, SEGMENTS):
                self.publish(number, token)
            for viewer in viewers:
                viewer.result()
            list(pool.map(self.fetch, range(SEGMENTS)))


def _broadcast(drill: Drill, lane: int, encoder: str, token: str, stop: threading.Event) -> None:
    for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        Channel(drill, f"{encoder}/{lane}-{number}").run(token)


@plan(nodes=3, sets=2)
def two_encoders(drill: Drill) -> Callable[[], None]:
    """Two encoders publish short channels, and meanwhile the servers fail."""

    def broadcast() -> None:
        stream_a_bucket(drill)
        tokens = {name: drill.ask("token", "create", "--bucket", BUCKET, "--prefix", f"live/{name}/").stdout.strip() for name in "ab"}
        for server in drill.everyone:
            drill.call([server], "GET", "/")  # It then knows the settings.
        stop = threading.Event()
        with background.running([partial(_broadcast, drill, lane, *encoder, stop) for lane in range(CHANNELS) for encoder in tokens.items()], stop):
            strike_each(drill, "reload")

    return broadcast
