"""Real fronts before a cluster. They stand for the clients' machines, so no link holds them."""

import re
import socket
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from client import Client
from launcher import LOOPBACK, Cluster, cpu_seconds, wait_for

# The fronts' ports begin this far above the first server's.
PORT_OFFSET = 500


class Fronts:
    def __init__(self, processes: list[Any], ports: list[int]) -> None:
        self.processes, self.endpoints = processes, [f"{LOOPBACK}:{port}" for port in ports]

    def cpu_seconds(self) -> float:
        return sum(cpu_seconds(process.pid) for process in self.processes)

    def steering_percents(self) -> dict[str, float]:
        """Referrals, detours and hedges, for each hundred requests. An earlier release's front counts none."""
        totals: dict[str, float] = defaultdict(float)
        for endpoint in self.endpoints:
            answer = Client(endpoint, "", "", 10).request("GET", "/shardwright/front/metrics", is_signed=False)
            for name, count in re.findall(r"^shardwright_front_(\w+)_total\S* (\d+)$", answer.body.decode(), re.M):
                totals[name] += int(count)
        names = ("referrals", "detours", "hedges", "won_hedges")
        return {name: round(100 * totals[name] / totals["requests"], 1) for name in names if name in totals}


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((LOOPBACK, port)) == 0


@contextmanager
def fronts_of(cluster: Cluster, count: int, binary: object) -> Iterator[Fronts]:
    """Runs `count` fronts, which may be none. Their logs go to the cluster's directory."""
    ports = [int(cluster.options.port) + PORT_OFFSET + number for number in range(count)]
    processes = []
    for port in ports:
        with open(cluster.dir / f"front-{port}.log", "a") as log:
            command = [binary, "front", "--listen", f"{LOOPBACK}:{port}", "--cluster", cluster.dir]
            processes.append(cluster.spawn(command, stdout=log, stderr=subprocess.STDOUT))
    try:
        wait_for("the fronts", lambda: all(map(is_listening, ports)), 30)
        yield Fronts(processes, ports)
    finally:
        for process in processes:
            process.kill()
            process.wait()
