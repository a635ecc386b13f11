"""A front that is short of processor time, the crowd that overloads it, and the ffmpegs that publish through it."""

import argparse
import json
import os
import signal
import statistics
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from fronts import is_listening
from launcher import LOOPBACK, Cluster, run, wait_for

ENCODERS, PEAK_S, PERIOD_S = 8, 10, 0.02
# A share that was not used is kept for this long.
CREDIT_S = 0.02
# How Linux numbers the clock of another process.
CPUCLOCK_SCHED = 2
FFMPEG = ["ffmpeg", "-nostdin", "-v", "error"]


def add_arguments(arguments: argparse.ArgumentParser) -> None:
    arguments.add_argument("--share", type=float, default=0.1, help="of one core; with much more, the crowd runs out of sockets")
    arguments.add_argument("--crowd", help="the clients' program [default: beside --binary]")
    arguments.set_defaults(https=False, one_port=False)


@contextmanager
def starved(pid: int, share: float) -> Iterator[threading.Lock]:
    """Lets a process run on one core, for a share of the time. It does not run while the lock is held."""
    for thread in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread), [max(os.sched_getaffinity(0))])
    turn, has_ended = threading.Lock(), threading.Event()

    def ration() -> None:
        # This thread's sleeps may be late, so each pause makes up for what the process has really used.
        clock = ~pid << 3 | CPUCLOCK_SCHED
        due, used = time.monotonic(), time.clock_gettime(clock)
        while not has_ended.wait(max(PERIOD_S / 2, due - time.monotonic())):
            with turn:
                began = time.monotonic()
                os.kill(pid, signal.SIGCONT)
                time.sleep(max(PERIOD_S, began - max(due, began - CREDIT_S) + PERIOD_S) * share)
                os.kill(pid, signal.SIGSTOP)
            before, used = used, time.clock_gettime(clock)
            due = max(due, began - CREDIT_S) + (used - before) / share
        os.kill(pid, signal.SIGCONT)

    rationing = threading.Thread(target=ration)
    rationing.start()
    try:
        yield turn
    finally:
        has_ended.set()
        rationing.join()


def crowd(cluster: Cluster, address: str, phases: Sequence[object], each: Callable[[int], None] = lambda _: None) -> list[Counter[str]]:
    command = [cluster.options.crowd or cluster.options.binary.with_name("crowd"), "--cluster", cluster.dir / "cluster.json", "--address", address, *phases]
    process = cluster.spawn(command + (["--ca", cluster.dir / "front.pem"] if cluster.options.https else []), stdout=subprocess.PIPE)
    seconds: list[Counter[str]] = []
    for line in process.stdout:
        seconds.append(Counter(json.loads(line)))
        each(len(seconds))
    assert process.wait() == 0 and not any(it["wrong"] for it in seconds), "the crowd has failed"
    return seconds


def peak_of(cluster: Cluster, address: str) -> float:
    """What 32 or 256 patient clients are served in a second, whichever is more, once they have connected."""
    served = [it["served"] for it in crowd(cluster, address, ["c32"] * (PEAK_S // 2) + ["c256"] * (PEAK_S // 2))]
    return max(statistics.mean(served[end - 3 : end]) for end in (PEAK_S // 2, PEAK_S))


def start_front(cluster: Cluster, port: int) -> int:
    options = cluster.options
    command = [options.binary, "front", "--cluster", cluster.dir, "--listen", f"{LOOPBACK}:{port}"]
    command += [] if options.one_port else ["--listen-encoders", f"{LOOPBACK}:{port + 1}"]
    if options.https:
        cert, key = cluster.dir / "front.pem", cluster.dir / "front.key"
        names = ["-subj", "/CN=front", "-addext", f"subjectAltName=IP:{LOOPBACK}", "-addext", "basicConstraints=CA:FALSE"]
        run("openssl", "req", "-x509", "-nodes", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", *names, "-out", cert, "-keyout", key)
        command += ["--cert", cert, "--key", key]
    with open(cluster.dir / "front.log", "w") as log:
        front = cluster.spawn(command, stdout=log, stderr=log)
    wait_for("the front", lambda: is_listening(port), 30)
    return int(front.pid)


def start_encoders(cluster: Cluster, port: int, segments: int) -> list[subprocess.Popen[bytes]]:
    film, file = cluster.dir / "film.ts", ["--cluster", cluster.dir]
    run(*FFMPEG, "-f", "lavfi", "-i", f"testsrc2=s=320x180:r=10:d={segments}", "-c:v", "libx264", "-preset", "ultrafast", "-g", 10, "-b:v", "200k", film)
    run(cluster.options.binary, "bucket", "create", "live", *file)
    token = run(cluster.options.binary, "token", "create", "--bucket", "live", "--prefix", "", *file).strip()
    url = f"{'https' if cluster.options.https else 'http'}://encoder:{token}@{LOOPBACK}:{port}/live"
    hls = [*FFMPEG, "-re", "-i", film, "-c", "copy", "-f", "hls", "-hls_time", 1, "-hls_playlist_type", "event"]
    return [cluster.spawn([*hls, f"{url}/{number}/s.m3u8"], stderr=subprocess.DEVNULL) for number in range(ENCODERS)]


def lost_segments(cluster: Cluster, encoders: int, segments: int) -> int:
    paths = [f"/live/{encoder}/s{number}.ts" for encoder in range(encoders) for number in range(segments)]
    return sum(cluster.request(cluster.running()[0], "HEAD", path).status != 200 for path in paths)
