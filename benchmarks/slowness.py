"""Makes a few servers slow, and others every few seconds, as a crowded fleet does."""

import os
import random
import signal
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from launcher import Cluster
from links import LinkedCluster

FAULTS = ("none", "stall", "core", "steal", "starve", "link")
# A stall lasts between these times, and so does the run that follows it.
STALL_S, RUN_S = (0.15, 0.25), (0.3, 0.5)
# A server with a quarter of a core runs for a quarter of each such period, on one core.
CORE_PERIOD_S = 0.02
# A host takes the processors for some time, and gives them back for some: 60% from a slow server, and 10% from the rest.
STOLEN_S, SLOW_RUN_S, SOUND_RUN_S = (0.005, 0.025), (0.005, 0.015), (0.07, 0.2)
# A starved server loses half.
STARVED_RUN_S = STOLEN_S


@dataclass
class Spell:
    """A time for which some servers were slow."""

    began_unix: float
    ended_unix: float
    servers: list[int]
    had_leader: bool


class Slowness:
    """While it is entered, `count` servers have the fault. Every `leader_every`th spell, the leader is one of them."""

    def __init__(self, cluster: Cluster, fault: str, count: int, spell_s: float, leader_every: int, seed: int) -> None:
        self.cluster, self.fault, self.count, self.spell_s, self.leader_every = cluster, fault, count, spell_s, leader_every
        self.random, self.is_over = random.Random(seed), threading.Event()
        self.spells: list[Spell] = []
        self.failure: BaseException | None = None
        self.thread = threading.Thread(target=self.keep_changing)

    def __enter__(self) -> "Slowness":
        if self.fault != "none":
            self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_over.set()
        if self.fault != "none":
            self.thread.join()
        if self.failure:
            raise self.failure

    def keep_changing(self) -> None:
        try:
            while not self.is_over.is_set():
                self.run_spell()
        except BaseException as failure:
            self.failure = failure

    def run_spell(self) -> None:
        leader = self.cluster.leader()
        servers = self.random.sample([id for id in self.cluster.running() if id != leader], self.count)
        if self.leader_every and (len(self.spells) + 1) % self.leader_every == 0:
            servers[0] = leader
        began, until = time.time(), time.monotonic() + self.spell_s

        def steal(id: int, until: float, draws: random.Random) -> None:
            slow_run_s = SLOW_RUN_S if self.fault == "steal" else STARVED_RUN_S
            self.steal(id, until, draws, slow_run_s if id in servers else SOUND_RUN_S)

        slow = {"stall": self.stall, "core": self.ration_core, "link": self.narrow_link}.get(self.fault, steal)
        struck = self.cluster.ids if slow is steal else servers
        threads = [threading.Thread(target=slow, args=(id, until, random.Random(self.random.random()))) for id in struck]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        self.spells.append(Spell(began, time.time(), servers, leader in servers))

    def freeze(self, id: int, seconds: float) -> None:
        os.kill(self.cluster.pid(id), signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(self.cluster.pid(id), signal.SIGCONT)

    def stall(self, id: int, until: float, draws: random.Random) -> None:
        time.sleep(draws.uniform(0, RUN_S[0]))
        while time.monotonic() + STALL_S[1] < until and not self.is_over.is_set():
            self.freeze(id, draws.uniform(*STALL_S))
            time.sleep(max(0, min(draws.uniform(*RUN_S), until - time.monotonic())))

    def ration_core(self, id: int, until: float, draws: random.Random) -> None:
        cores = sorted(os.sched_getaffinity(0))
        self.pin(id, [draws.choice(cores)])
        while time.monotonic() < until and not self.is_over.is_set():
            self.freeze(id, CORE_PERIOD_S * 3 / 4)
            time.sleep(CORE_PERIOD_S / 4)
        self.pin(id, cores)

    def steal(self, id: int, until: float, draws: random.Random, run_s: tuple[float, float]) -> None:
        while time.monotonic() < until and not self.is_over.is_set():
            time.sleep(draws.uniform(*run_s))
            self.freeze(id, draws.uniform(*STOLEN_S))

    def pin(self, id: int, cores: list[int]) -> None:
        for task in Path(f"/proc/{self.cluster.pid(id)}/task").iterdir():
            try:
                os.sched_setaffinity(int(task.name), cores)
            except ProcessLookupError:
                continue

    def narrow_link(self, id: int, until: float, _: random.Random) -> None:
        assert isinstance(self.cluster, LinkedCluster)
        self.cluster.hold(id, self.cluster.mbit // 4)
        self.is_over.wait(until - time.monotonic())
        self.cluster.hold(id, self.cluster.mbit)
