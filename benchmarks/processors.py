"""What the machine's processors did during a load. FIGURES.md explains the figures."""

import os
import re
import statistics
import time
from pathlib import Path
from typing import Any

import costs
from launcher import Cluster, cpu_seconds

Figures = dict[str, float]
SAMPLE_S = 0.1
# `live` has one burst in each period. Its busiest part is about this long.
PERIOD_S, BURST_S = 2, 0.4


def describe() -> str:
    """The processors' model, and those of their features that decide what a byte costs."""
    facts = dict(re.findall(r"^(.+?)\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.M))
    features = [it for it in ("avx2", "avx512f", "vaes", "vpclmulqdq", "gfni") if it in facts.get("flags", "").split()]
    model = f"{facts.get('model name')}, family {facts.get('cpu family')}, model {facts.get('model')}"
    return f"{len(os.sched_getaffinity(0))} processors: {model}, with {' '.join(features)}"


def idle_and_stolen_s() -> tuple[float, float]:
    """Running totals for the processors that this script may use."""
    ours = {f"cpu{it}" for it in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [[int(word) / os.sysconf("SC_CLK_TCK") for word in row[1:]] for row in rows if row[0] in ours]
    return sum(it[3] + it[4] for it in ticks), sum(it[7] for it in ticks)


def idle_in_burst(rows: list[list[float]], result: dict[str, Any]) -> float:
    """The idle processors in a typical period's busiest part. Each row is a time, and the idle seconds until then."""

    def least_idle(period: int) -> float:
        starts = (result["began_unix"] + period * PERIOD_S + it * SAMPLE_S for it in range(round(PERIOD_S / SAMPLE_S)))
        ends_at = result["began_unix"] + result["seconds"]
        bursts = ({"began_unix": it, "seconds": BURST_S} for it in starts if it + BURST_S <= ends_at)
        return float(min(costs.growth(rows, it)[0] for it in bursts) / BURST_S)

    return statistics.median(map(least_idle, range(max(1, round(result["seconds"]) // PERIOD_S))))


def watch(cluster: Cluster, *words: Any) -> tuple[dict[str, Any], Figures]:
    """Runs `shardwright bench`. Returns its report, and the figures of the measured time."""
    load, rows = cluster.start_bench(*words), []
    while load.poll() is None:
        servers_s = sum(cpu_seconds(cluster.pid(id)) for id in cluster.processes)
        rows.append([time.time(), servers_s, cpu_seconds(load.pid), *idle_and_stolen_s()])
        time.sleep(SAMPLE_S)
    result = cluster.finish_bench(load)
    servers, generator, idle, stolen = (it / result["seconds"] for it in costs.growth(rows, result))
    return result, {
        "cores": servers,
        "core_s_per_gb": 1000 * servers / max(result["figure"]["mb_per_s"], 1),
        "generator_cores": generator,
        "idle": idle,
        "idle_in_burst": idle_in_burst([[row[0], row[3]] for row in rows], result),
        "stolen": stolen,
    }
