"""What every drill has: a cluster of its own under a light load, and an operator who believes what the commands say.

A drill is a fault that needs its own settings or root's powers, or after which a loss would spoil the faults that follow.
"""

import contextlib
import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeVar

import readback
from client import Client
from faults import RECOVERY_S, Faults
from recorder import note, succeeded

READ_S = 25
# Voters that merely start one after another are not told to go on.
ADVICE_S = 2


class Plan(NamedTuple):
    stage: Callable
    """It may return a function, for what must wait until the load has ended and the log has been read."""
    nodes: int = 5
    sets: int = 1
    drives: int = 0
    tuning: dict = {}
    options: tuple = ()
    has_own_disks: bool = False
    has_light_load: bool = True


PLANS = {}
Stage = TypeVar("Stage")


def plan(**layout: object) -> Callable[[Stage], Stage]:
    def register(stage):
        PLANS[stage.__name__] = Plan(stage, **layout)
        return stage

    return register


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


class Drill(Faults):
    cleanups: contextlib.ExitStack

    def felt(self, what, count):
        """A drill whose fault struck nothing proves nothing."""
        note(self.directory, "felt", what=what, count=int(count))

    def reader(self, phase, servers=None, seconds=READ_S):
        endpoints = list(map(self.endpoint, servers or self.everyone))
        return readback.Reader(self.target, self.directory, f"{phase}-{time.monotonic_ns()}", endpoints, seconds)

    def store(self, count, size, servers=None, seconds=READ_S):
        """Lasting values, beside those of the load. Returns the writes that were acknowledged."""
        reader = self.reader("stored", servers, seconds)

        def write(share):
            with reader.open() as recorder:
                keys = (f"keep/{recorder.new_value()}" for _ in share if time.monotonic() < reader.deadline)
                return [reader.insist(recorder.put, key, size) for key in keys]

        with ThreadPoolExecutor(4) as pool:
            shares = pool.map(write, (range(n, count, 4) for n in range(4)))
            return [line for lines in shares for line in lines if succeeded(line)]

    def read_lasting(self, servers):
        reader = self.reader("probe", servers)
        live = readback.live_entries(reader.log(reader.meta["first"]))
        reader.values([entry for entry in live if entry.get("key", "").startswith("keep/")])

    def others(self, servers):
        return [server for server in self.everyone if server not in servers]

    def await_leader(self):
        wait_for(lambda: self.leader() >= 0, READ_S)
        return max(0, self.leader())

    def call(self, servers, method, path, seconds=READ_S, **request):
        """Outside the record. It is repeated until it is decided, or the time is up."""
        deadline = time.monotonic() + seconds
        with contextlib.closing(Client(self.target.access_key, self.target.secret_key, seconds)) as client:
            while True:
                answer = client.request(self.endpoint(random.choice(servers)), method, path, **request)
                if (answer.status or 500) < 500 or answer.status == 501 or time.monotonic() > deadline:
                    return answer
                time.sleep(0.1)

    def command(self, *words, seconds=RECOVERY_S + 30, **options):
        words = [self.cluster.binary, *map(str, words)]
        try:
            done = subprocess.run(words, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=seconds, **options)
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(words, None, "", "it did not end in time")
        print(f"{'':8}  {' '.join(words[1:3])}: {done.returncode} {done.stderr[-300:].strip()}", flush=True)
        return done

    def ask(self, *words):
        return self.command(*words, "--cluster", self.cluster.directory)

    def go_on(self, server: int) -> None:
        self.command("cluster", "go-on", "--yes", "--config", self.cluster.nodes[server]["config"])

    def _is_told_to_go_on(self, running: list[int]) -> bool:
        """Whether a status advises it, and the runbook agrees: no F+2 voters run on disks that are known to be whole."""
        if len(set(running) - set(self.unrepaired)) > self.tolerated + 1:
            return False
        statuses = (self.target.status(self.endpoint(server)) or {} for server in running)
        return any("cluster go-on" in (status.get("problem") or "") for status in statuses)

    @contextlib.contextmanager
    def operator(self) -> Iterator[None]:
        """Meanwhile, an operator tells a bare majority that waits after a boot to go on. No time limit is longer for that."""
        is_over = threading.Event()

        def attend() -> None:
            unadvised_at = time.monotonic()
            while not is_over.wait(0.25):
                running = list(filter(self.cluster.running, self.voters))
                if not self._is_told_to_go_on(running):
                    unadvised_at = time.monotonic()
                elif time.monotonic() > unadvised_at + ADVICE_S:
                    list(pool.map(self.go_on, running))
                    unadvised_at = time.monotonic()

        with ThreadPoolExecutor(len(self.voters) + 1) as pool:
            attending = pool.submit(attend)
            try:
                yield
            finally:
                is_over.set()
            attending.result()

    def wait_up(self, absent=()):
        """Returns whether it said yes. With servers that the drill knows to be `absent`, it should not."""
        said = self.ask("status", "--wait-up", "--timeout", 5 if absent else RECOVERY_S).returncode == 0
        note(self.directory, "wait-up", said=said, absent=sorted(absent))
        if said:
            self.unrepaired.clear()
        return said

    def destroy_disks_once_up(self, sparing=()):
        """The victims are chosen beforehand, so that no time passes between the word and the deed."""
        victims = [s for members in self.sets for s in self.random.sample(sorted(set(members) - set(sparing)), self.tolerated)]
        if self.wait_up():
            self.do("kill", victims)
            self.read_lasting(self.others(victims))
            self.damage("wipe", victims)
        return victims

    def stop_if_allowed(self, faulty, beside):
        """Asks to stop F servers other than `faulty`, and does so on a yes. Also notes the failures that `status` would spare."""
        asked, *victims = self.random.sample([s for s in self.voters if s not in faulty], self.tolerated + 1)
        facts = {"beside": beside, "faults": min(1, len(faulty)), "tolerated": self.tolerated}
        status = self.target.status(self.endpoint(asked))
        said = self.ask("may-stop", *(word for server in victims for word in ("--server", server))).returncode == 0
        note(self.directory, "may-stop", said=said, count=len(victims), spare=status and status["spare_failures"], **facts)
        if said:
            self.do("kill", victims)
            self.demand_service(f"{beside} and the servers that might stop", self.others([*victims, *faulty]))
            self.do("restart", victims)
