"""A drill of channels that two encoders publish, and that viewers follow with blocking reloads."""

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

SEGMENTS, WINDOW, FRAMES = 6, 3, 200
FAILS_AT = 3
"""The segment at which one of a channel's encoders is killed or stopped."""
FATES = ("killed", "stopped", "stopped with no end")
PATIENCE_S = 60


def _segment(frames: int) -> bytes:
    return (bytes([0x47, 0x41, 0, 0x10, 0, 0, 1, 0xE0]) + random.randbytes(180)) * frames


def _playlist(last: int, last_s: float = 2, tail: str = "") -> bytes:
    """Its target duration outlasts every fault, so no encoder counts as gone by the clock."""
    first = max(0, last + 1 - WINDOW)
    entries = "".join(f"#EXTINF:{last_s if n == last else 2},\r\n{n}.ts\r\n" for n in range(first, last + 1))
    return f"#EXTM3U\r\n#EXT-X-TARGETDURATION:{PATIENCE_S}\r\n#EXT-X-MEDIA-SEQUENCE:{first}\r\n{entries}{tail}".encode()


class Channel:
    """Each request goes to any server, and is repeated until it is decided."""

    def __init__(self, drill: Drill, name: str) -> None:
        self.drill, self.name = drill, name

    def call(self, method: str, file: str, *token: str, **request: object) -> Answer:
        path = f"/{BUCKET}/live/{self.name}/{file}"
        answer: Answer = self.drill.call(self.drill.everyone, method, path, PATIENCE_S, credential=token, **request)
        return answer

    def note(self, kind: str, answer: Answer, **facts: object) -> None:
        note(self.drill.directory, kind, channel=self.name, status=answer.status, **facts)

    def publish(self, number: int, token: str, fate: str | None) -> None:
        if fate is None:
            time.sleep(random.uniform(0.05, 0.1))
            body = _segment(FRAMES)
            answer = self.call("PUT", f"{number}.ts", token, body=body)
            lost = answer.headers.get("x-shardwright-outcome") == "duplicate"
            self.note("segment put", answer, number=number, sent=digest(body), lost=lost, etag=answer.headers.get("etag", "").strip('"'))
            self.note("playlist put", self.call("PUT", "a.m3u8", token, body=_playlist(number)), first=0, last=number)
        elif fate != "killed":
            self.call("PUT", f"{number}.ts", token, body=_segment(FRAMES // 4))
            self.call("PUT", "a.m3u8", token, body=_playlist(number, 0.5, "#EXT-X-ENDLIST\r\n" if fate == "stopped" else ""))
            for file in (f"{number - 1}.ts", "a.m3u8"):
                self.call("DELETE", file, token)

    def fetch(self, number: int) -> None:
        answer = self.call("GET", f"{number}.ts")
        self.note("segment read", answer, number=number, got=digest(answer.body), provisional="x-shardwright-provisional" in answer.headers)

    def view(self) -> None:
        wanted = 1
        while wanted < SEGMENTS:
            began = time.monotonic_ns()
            answer = self.call("GET", "a.m3u8", query={"_HLS_msn": wanted})
            listed = [int(number) for number in re.findall(rb"(\d+)\.ts", answer.body)] or [-1]
            self.note("reload", answer, began=began, wanted=wanted, first=listed[0], last=listed[-1], ended=b"ENDLIST" in answer.body)
            if listed[-1] < wanted:
                return
            self.fetch(listed[-1])
            wanted = listed[-1] + 1

    def run(self, tokens: list[str]) -> None:
        failing, lasting = random.sample(tokens, 2)
        with ThreadPoolExecutor(4) as pool:
            for number in range(SEGMENTS):
                fate = None if number < FAILS_AT else random.choice(FATES) if number == FAILS_AT else "killed"
                list(pool.map(partial(self.publish, number), (failing, lasting), (fate, None)))
                if number == 0:
                    viewers = [pool.submit(self.view) for _ in range(2)]
            for viewer in viewers:
                viewer.result()
            list(pool.map(self.fetch, range(SEGMENTS)))


def _broadcast(drill: Drill, lane: int, tokens: list[str], stop: threading.Event) -> None:
    for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        Channel(drill, f"{lane}-{number}").run(tokens)


@plan(nodes=3, sets=2)
def redundant_encoders(drill: Drill) -> Callable[[], None]:
    """In each short channel one encoder fails, and meanwhile the servers do."""

    def broadcast() -> None:
        stream_a_bucket(drill, ["ingest", BUCKET, "live/", "--redundant"])
        tokens = [drill.ask("token", "create", "--bucket", BUCKET, "--prefix", "live/").stdout.strip() for _ in range(2)]
        for server in drill.everyone:
            drill.call([server], "GET", "/")  # It then knows the settings.
        stop = threading.Event()
        with background.running([partial(_broadcast, drill, lane, tokens, stop) for lane in range(CHANNELS)], stop):
            strike_each(drill, "reload")

    return broadcast
