"""Live video from `shardwright bench`, for rates that Python cannot reach. It has a bucket of its own, and judges its own answers.

It reports only at its end, and nobody knows beforehand how long the faults will last. So it runs in rounds, each of which
begins as the last one stops offering load.
"""

import contextlib
import json
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import background
from cluster import Cluster
from recorder import VIDEO_BUCKET, note
from restarts import SERVICE_S

ROUND_S = 16
PATIENCE_S = 2 * SERVICE_S
"""A request is repeated for this long: through a short outage, and the time in which service must resume."""
ENDING_S = 120
"""For a round to finish its requests, read back and delete."""


class Bench:
    def __init__(self, cluster: Cluster, name: str, *workload: object) -> None:
        target = cluster.target
        env = {**os.environ, "AWS_ACCESS_KEY_ID": target.access_key, "AWS_SECRET_ACCESS_KEY": target.secret_key}
        where = ["--endpoints", ",".join(target.endpoints), "--bucket", VIDEO_BUCKET]
        self.output: Path = cluster.logs / f"{name}.log"
        self.output.unlink(missing_ok=True)
        self.began = time.monotonic_ns()
        self.process = cluster.spawn(name, "bench", *workload, *where, "--quiet", env=env)

    def result(self) -> dict[str, Any]:
        lines = self.output.read_text(errors="replace").splitlines()
        figures = next((json.loads(line) for line in lines if line.startswith("{")), None)
        said = [line for line in lines if not line.startswith("{")][-15:]
        return {"status": self.process.poll(), "figures": figures, "said": said}


def highest_rate(cluster: Cluster) -> float:
    """The most MB/s at which this cluster meets the main job's limits, with no faults and no other load."""
    print("searching for the highest rate", flush=True)
    bench = Bench(cluster, "video-search", "live-search", "--precision", 0.15)
    bench.process.wait()
    found = bench.result()
    if found["status"] or not found["figures"]["figure"]["mb_per_s"]:
        raise SystemExit(f"the search failed, or no rate met the limits; see {bench.output}")
    return found["figures"]["figure"]["mb_per_s"]


def playing(cluster: Cluster, directory: Path, mb_per_s: float) -> contextlib.AbstractContextManager[None]:
    """Offers that rate for the length of the block, and notes how each round ended."""
    if not mb_per_s:
        return contextlib.nullcontext()
    print(f"live video at {mb_per_s} MB/s", flush=True)
    stop = threading.Event()

    def await_end(bench: Bench) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            bench.process.wait(ROUND_S + ENDING_S)
        note(directory, "video", offered=mb_per_s, began=bench.began, **bench.result())
        bench.process.kill()

    def play() -> None:
        rounds: list[Any] = []
        with ThreadPoolExecutor(ENDING_S // ROUND_S + 2) as pool:
            while not stop.is_set():
                due = time.monotonic() + ROUND_S
                times = ("--warmup", 0, "--duration", ROUND_S, "--patience", PATIENCE_S)
                bench = Bench(cluster, f"video-{len(rounds)}", "live", "--rate", mb_per_s, *times)
                rounds.append(pool.submit(await_end, bench))
                # One that starts in an outage may give up at once.
                while not stop.wait(0.2) and time.monotonic() < due and not rounds[-1].done():
                    pass
        for ended in rounds:
            ended.result()

    return background.running([play], stop)
