"""Jobs that run side by side, each as soon as the jobs that it needs have passed."""

from __future__ import annotations

import contextlib
import os
import shlex
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
TARGET = (ROOT / os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
OUT = TARGET / "suite"
# For programs that take minutes to build, and are the same for every clone.
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "shardwright"
ALL_CORES = sorted(os.sched_getaffinity(0))
CORES = len(ALL_CORES)
# A server that wakes up takes the core from such a program at once.
WHEN_IDLE = ["chrt", "--idle", "0"]
PROGRESS_S = 60
BEGAN = time.monotonic()


def now() -> float:
    return time.monotonic() - BEGAN


def say(text: str) -> None:
    print(f"[{now():4.0f} s] {text}\n", end="", flush=True)


class Failed(Exception):
    """A job cannot go on. Its log has the details."""


class Job:
    """A thread that runs commands, with their output in `log`."""

    def __init__(
        self,
        name: str,
        work: Callable[[Job], object],
        needs: Sequence[Job] = (),
        when_idle: bool = False,
        after: Sequence[Job] = (),
        cores: Sequence[int] = ALL_CORES,
    ) -> None:
        """It also waits for the jobs of `after`, but runs even if they fail."""
        self.name, self.needs, self.when_idle, self.after = name, needs, when_idle, after
        self.cores = cores
        self.log = OUT / f"{name}.log"
        self.outcome = "waiting"
        self.began_s = self.ended_s = self.cpu_s = 0.0
        self._work = work
        self._thread = threading.Thread(target=self._perform)
        self._child: subprocess.Popen[bytes] | None = None
        self._is_cancelled = False

    def status(
        self, *command: str | Path, env: Mapping[str, str] = {}, stdout: Path | None = None
    ) -> int:
        """Runs a command, and returns its exit status."""
        if self._is_cancelled:
            raise Failed("interrupted")
        with contextlib.ExitStack() as files:
            log = files.enter_context(self.log.open("a"))
            print("$", shlex.join(map(str, command)), file=log, flush=True)
            confined = ["taskset", "--cpu-list", ",".join(map(str, self.cores))]
            child = self._child = subprocess.Popen(
                [*confined, *(WHEN_IDLE if self.when_idle else []), *command],
                env={**os.environ, **env},
                stdin=subprocess.DEVNULL,
                stdout=files.enter_context(stdout.open("w")) if stdout else log,
                stderr=log,
            )
            _, status, usage = os.wait4(child.pid, 0)
        self.cpu_s += usage.ru_utime + usage.ru_stime
        child.returncode = os.waitstatus_to_exitcode(status)
        return child.returncode

    def run(
        self, *command: str | Path, env: Mapping[str, str] = {}, stdout: Path | None = None
    ) -> None:
        """Runs a command that must succeed."""
        if status := self.status(*command, env=env, stdout=stdout):
            raise Failed(f"`{shlex.join(map(str, command))}` ended with status {status}")

    def output(self) -> str:
        return self.log.read_text(errors="replace")

    def cancel(self) -> None:
        self._is_cancelled = True
        if self._child:
            self._child.terminate()

    def _perform(self) -> None:
        for need in [*self.needs, *self.after]:
            need._thread.join()
        if any(need.outcome != "passed" for need in self.needs):
            self.outcome = "not run"
            return
        self.outcome, self.began_s = "running", now()
        try:
            self._work(self)
            self.outcome = "passed"
        except Exception as error:
            self.outcome = "FAILED"
            with self.log.open("a") as log:
                print(error if isinstance(error, Failed) else traceback.format_exc(), file=log)
        self.ended_s = now()
        say(f"{self.name} {self.outcome}")


def with_needs(jobs: Sequence[Job]) -> list[Job]:
    """These jobs and all that they need, each after its needs."""
    chains = ([*with_needs([*job.needs, *job.after]), job] for job in jobs)
    return list(dict.fromkeys(it for chain in chains for it in chain))


def perform(wanted: Sequence[Job]) -> list[Job]:
    """Runs these jobs and their needs, and returns them all. A failure stops only what needs it."""
    jobs = with_needs(wanted)
    OUT.mkdir(parents=True, exist_ok=True)
    say(f"{len(jobs)} jobs on {CORES} cores, with their logs in {OUT}")
    try:
        for job in jobs:
            job.log.write_text("")
            job._thread.start()
        for job in jobs:
            job._thread.join(PROGRESS_S)
            while job._thread.is_alive():
                for busy in (it for it in jobs if it.outcome == "running"):
                    last_line = busy.output().strip().rpartition("\n")[2]
                    say(f"  {busy.name}: {last_line.strip()[:120]}")
                job._thread.join(PROGRESS_S)
    finally:
        for job in jobs:
            job.cancel()
    return jobs
