"""How much of the machine each test is given, and which tests start first.

A test's weight, in slots, comes from the number of its servers, which it is asked for in every run.
.config/test-costs.tsv adds what was measured of the costly tests: a busy one weighs more, and a
long one starts early. A test that is missing there costs time, but is still run and weighed.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from binaries import Test
from jobs import CORES, ROOT

COSTS = ROOT / ".config/test-costs.tsv"
# Most servers of most tests are idle, so several share a core.
SLOTS_PER_CORE = 10
SLOTS = SLOTS_PER_CORE * CORES
LEAST_SLOTS = 3
USUAL_SERVERS = 25
HIGHEST_PRIORITY = 100
# Load comes in bursts, so a test is given this many times its average.
HEADROOM = 2
# A test that takes less time than this, and less processor time, is not recorded.
COSTLY_S = 5


@dataclass(frozen=True)
class Cost:
    wall_s: float
    cpu_s: float


def slots(servers: int, cost: Cost | None, cores: int = CORES) -> int:
    busy = math.ceil(HEADROOM * SLOTS_PER_CORE * cost.cpu_s / cost.wall_s) if cost else 0
    return min(max(LEAST_SLOTS, servers, busy), SLOTS_PER_CORE * cores)


def priority(servers: int, cost: Cost | None) -> int:
    """Long tests go first. So do the widest, for which the queue would otherwise have to drain."""
    if servers > USUAL_SERVERS:
        return HIGHEST_PRIORITY
    return min(round((cost.wall_s if cost else COSTLY_S + servers) / 2), HIGHEST_PRIORITY)


def read_costs() -> dict[Test, Cost]:
    rows = (line.split("\t") for line in COSTS.read_text().splitlines()[1:])
    return {Test(binary, name): Cost(int(wall), int(cpu)) for wall, cpu, binary, name in rows}


def write_costs(path: Path, costs: Mapping[Test, Cost]) -> None:
    rows = [
        f"{math.ceil(cost.wall_s)}\t{round(cost.cpu_s)}\t{test.binary_id}\t{test.name}\n"
        for test, cost in sorted(costs.items(), key=lambda item: str(item[0]))
        if max(cost.wall_s, cost.cpu_s) >= COSTLY_S
    ]
    path.write_text("".join(["seconds\tprocessor seconds\tbinary\ttest\n", *rows]))
