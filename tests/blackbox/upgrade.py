"""A rolling upgrade from the previous release, as docs/upgrading.md prints it, with faults at each of its stages."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import readback
from cluster import exit_status
from faults import RECOVERY_S, Faults
from operations import EXIT_S

MIXED_FAULTS = ["kill_leader", "pause_leader", "kill_half_then_the_other", "kill_all_and_damage"]


class Upgrade:
    """The cluster was made by the previous release, and runs it."""

    def __init__(self, faults: Faults, program: Path, at_once: int) -> None:
        self.faults, self.cluster, self.at_once = faults, faults.cluster, at_once
        self.old, self.new = faults.cluster.binary, program

    def run(self) -> None:
        faults = self.faults
        faults.kill_leader()
        faults.heal()
        (level,) = self._levels()
        # Either release then has a majority in the faults that leave F+1.
        early = faults.pick(faults.tolerated)
        self._roll(early, self.new)
        faults.saw("upgrades", "beside the old release", self._raise_level(), 1)
        for name in MIXED_FAULTS:
            print(name, flush=True)
            getattr(faults, name)()
            faults.heal()
        self._roll(early[:1], self.old)
        self._roll([s for s in faults.everyone if s not in early[1:]], self.new)
        self.cluster.binary = self.new
        absent = faults.pick(1)
        faults.do("kill", absent)
        faults.saw("upgrades", "with a server down", self._raise_level(), 1)
        faults.heal()
        faults.saw("levels", "before the upgrade", self._levels(), [level])
        self._raise_and_crash()
        faults.saw("levels", "after the upgrade", self._levels(), [level + 1])
        faults.saw("upgrades", "repeated", self._raise_level(), 0)
        self._start_the_old_release()

    def _roll(self, servers: list[int], program: Path) -> None:
        """In turn, under a client that retries."""
        faults, stop = self.faults, threading.Event()
        print(f"rolling to {program}", flush=True)
        with ThreadPoolExecutor(1) as pool:
            client = pool.submit(readback.retry_until, stop, faults.target, faults.directory)
            try:
                for first in range(0, len(servers), self.at_once):
                    rack = servers[first : first + self.at_once]
                    faults.do("terminate", rack)
                    faults.await_exits("stopped", rack)
                    self.cluster.programs.update(dict.fromkeys(rack, program))
                    faults.do("restart", rack)
                    faults.await_recovery(rack)
            finally:
                stop.set()
            client.result()

    def _raise_and_crash(self) -> None:
        """All are killed the moment that the command ends."""
        self._command("status", "--wait-up", "--timeout", RECOVERY_S)
        self.faults.saw("upgrades", "with all up and new", self._raise_level(), 0)
        self.faults.kill_all()
        self.faults.heal()

    def _start_the_old_release(self) -> None:
        """The faults that follow rely on that server's data."""
        (server, *_) = self.faults.pick(1)
        self.faults.do("kill", [server])
        process = self.cluster.spawn("too-old", "node", "--config", self.cluster.nodes[server]["config"], program=self.old)
        self.faults.saw("exits of a release that is too old", server, exit_status(process, time.monotonic() + EXIT_S), 1)
        process.kill()
        process.wait()
        self.faults.heal()

    def _raise_level(self) -> int | None:
        return self._command("cluster", "upgrade")

    def _command(self, *words: object) -> int | None:
        process = self.cluster.spawn("cluster", *words, "--cluster", self.cluster.directory, program=self.new)
        return exit_status(process, time.monotonic() + 2 * RECOVERY_S)

    def _levels(self) -> list[int]:
        statuses = map(self.faults.target.status, self.faults.target.endpoints)
        return sorted({status["level"] for status in statuses if status})
