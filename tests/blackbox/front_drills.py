"""Drills of `shardwright front`: with encoders, which send each write once and may read no answer, and with clients whose requests it hedges."""

import contextlib
import itertools
import random
import socket
import threading
import time
from functools import partial
from typing import Any

import background
import features
from client import Answer, Client
from cluster import exit_status
from drill import READ_S, Drill, plan, wait_for
from encoder_checks import FRONTED

FRONT = "127.0.0.1:8080"
ENCODERS = 6
PATIENCE_S = 90
WINDOW_SEGMENTS = 5
HEDGED = "hedged"
CHURNERS = 8
STALLS = 50


class HangingUp(Client):
    """Closes each connection after the last byte that it sends, as ffmpeg does."""

    withheld_bytes = 0

    def request(self, endpoint: str, method: str, path: str, *_: Any, **request: Any) -> Answer:
        body, (host, port) = request.get("body", b""), endpoint.split(":")
        headers = {**self.sign(endpoint, method, path, "", request.get("headers"), body), "content-length": len(body)}
        head = "".join([f"{method} {path} HTTP/1.1\r\n", *(f"{name}: {text}\r\n" for name, text in headers.items()), "\r\n"])
        with contextlib.suppress(OSError), socket.create_connection((host, int(port)), self.timeout_s) as connection:
            connection.sendall(head.encode() + body[: len(body) - self.withheld_bytes])
        return Answer(None, {}, b"", True, "HungUp")


def _encode(drill: Drill, token: features.Right, number: int, stop: threading.Event) -> None:
    hangs_up, verb, directory = number % 2, "PUT" if number % 3 else "POST", f"{token.prefix}{number}"
    with drill.reader(FRONTED).open() as recorder:
        recorder.client = (HangingUp if hangs_up else Client)("", "", PATIENCE_S)
        recorder.client.keys = token.credential
        for n in itertools.takewhile(lambda _: not stop.wait(0.3), itertools.count()):
            # If a repeat took effect twice, or lost its first answer, this condition would fail.
            segment = recorder.put(FRONT, f"{directory}/{n}.m4s", 150_000 if n % 20 else 5_000_000, if_absent=n % 2, verb=verb)
            recorder.put(FRONT, f"{directory}/stream.mpd", 500, facts={"follows": segment["digest"]}, verb=verb)
            if n >= WINDOW_SEGMENTS:
                recorder.delete(FRONT, f"{directory}/{n - WINDOW_SEGMENTS}.m4s")
            if not hangs_up:
                recorder.get(FRONT, segment["key"])
            elif n % 10 == 0:
                recorder.client.withheld_bytes = 1
                recorder.put(FRONT, f"{directory}/cut-{n}.m4s", 150_000, facts={"cut_short": True}, verb=verb)
                recorder.client.withheld_bytes = 0


@plan(nodes=3)
def encode_through_a_front(drill: Drill) -> None:
    """Each server is frozen and killed, then a majority, then all. The front is told to stop while it holds writes that nobody can take."""
    reader = drill.reader("granted")
    tokens: list[features.Right] = []
    with reader.open() as recorder:
        reader.insist(features.grant, recorder, "token", tokens)
    front = drill.cluster.spawn("front", "front", "--listen", FRONT, "--cluster", drill.cluster.directory)
    drill.felt("fronts that served", wait_for(lambda: drill.target.healthy(FRONT), READ_S))
    stop = threading.Event()
    with background.running([partial(_encode, drill, tokens[-1], number, stop) for number in range(ENCODERS)], stop):
        for server, actions in itertools.product(drill.voters[:5], [("pause", "resume"), ("kill", "restart")]):
            for action in actions:
                time.sleep(drill.random.uniform(1, 3))
                drill.do(action, [server])
        for strike in (drill.pause_leader, drill.lose_majority, drill.kill_all):
            strike()
        drill.heal()
    drill.do("kill", drill.everyone)
    stop = threading.Event()
    with background.running([partial(_encode, drill, tokens[-1], ENCODERS + 1, stop)], stop):
        time.sleep(2)
    front.terminate()
    drill.do("restart", drill.everyone)
    drill.saw("fronts told to stop", "with writes in the spool", exit_status(front, time.monotonic() + PATIENCE_S), 0)


def _churn(drill: Drill, fronts: list[str], number: int, stop: threading.Event) -> None:
    """Each request goes through either front, and follows the last one of its key at once."""
    choices = random.Random(number)
    with drill.reader(HEDGED).open() as recorder:
        while not stop.wait(0.02):
            key, front = f"hedged/{number // 2}-{choices.randrange(3)}.ts", partial(choices.choice, fronts)
            recorder.put(front(), key, choices.choice([500, 100_000]), if_absent=choices.random() < 0.2)
            recorder.get(front(), key)
            if choices.random() < 0.5:
                recorder.delete(front(), key)
            else:
                recorder.put(front(), key, 100_000)
            recorder.get(front(), key)


def _start_two_fronts(drill: Drill) -> list[str]:
    fronts = [FRONT, "127.0.0.1:8081"]
    for number, address in enumerate(fronts):
        drill.cleanups.callback(drill.cluster.spawn(f"front-{number}", "front", "--listen", address, "--cluster", drill.cluster.directory).kill)
    drill.felt("fronts that served", wait_for(lambda: all(map(drill.target.healthy, fronts)), READ_S))
    return fronts


def _count(drill: Drill, fronts: list[str], name: str) -> int:
    with contextlib.closing(Client("", "", READ_S)) as client:
        pages = [client.request(front, "GET", "/shardwright/front/metrics", credential=()).body.decode() for front in fronts]
    return sum(int(line.split()[1]) for page in pages for line in page.splitlines() if line.startswith(f"shardwright_front_{name} "))


@plan(nodes=5, tuning={"recent_bytes": 64 << 20})
def hedge_through_two_fronts(drill: Drill) -> None:
    """One server after another stalls, and wakes with copies of writes whose keys have since been deleted or overwritten."""
    fronts = _start_two_fronts(drill)
    stop = threading.Event()
    with background.running([partial(_churn, drill, fronts, number, stop) for number in range(CHURNERS)], stop):
        time.sleep(2)
        for _ in range(STALLS):
            servers = [drill.random.choice(drill.voters)]
            drill.cluster.pause(servers)
            time.sleep(drill.random.uniform(0.1, 0.5))
            drill.cluster.resume(servers)
            time.sleep(drill.random.uniform(0.1, 0.5))
        for strike in (drill.kill_leader, drill.pause_leader):
            strike()
        drill.heal()
    drill.felt("hedges that won", _count(drill, fronts, "won_hedges_total"))
    drill.felt("reads that were referred", _count(drill, fronts, "referrals_total"))


@plan(nodes=9, tuning={"recent_bytes": 64 << 20})
def stall_leaders_behind_fronts(drill: Drill) -> None:
    """Leaders are replaced while they only stall, and wake with requests that fronts have hedged. Then F servers are down, and F others."""
    fronts = _start_two_fronts(drill)
    stop = threading.Event()
    with background.running([partial(_churn, drill, fronts, number, stop) for number in range(CHURNERS)], stop):
        time.sleep(2)
        for strike in (drill.stall_leaders, drill.kill_half_then_the_other, drill.heal):
            strike()
    drill.felt("hedges that won", _count(drill, fronts, "won_hedges_total"))
