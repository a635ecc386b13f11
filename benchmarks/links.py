"""A cluster on one machine, with each server behind a link of its own. Needs root."""

import argparse
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from launcher import Cluster, run, wait_for
from metered import die, variable

SERVERS = int(variable("SERVERS", 25))
PACKAGES = {"ip": "iproute2", "tc": "iproute2", "unshare": "util-linux", "nsenter": "util-linux"}
# Unless they are told its rate, the servers probe their links this often in their first few seconds.
PROBES, PROBING_S = 3, 8


class LinkedCluster(Cluster):
    """Each server has a network namespace of its own, which a rate-limited link joins to a bridge. A rate of 0 is no limit."""

    def __init__(self, options: argparse.Namespace, mbit: int, tuning: list[str], servers: int = SERVERS) -> None:
        super().__init__(options, servers, init=[f"--tune={setting}" for setting in tuning])
        self.mbit, self.hosts = mbit, [f"192.0.2.{id + 1}" for id in self.ids]
        # These servers stand for machines, so they keep their default number of threads.
        self.environment = dict(os.environ)
        self.prefix = ["unshare", "--net"]
        subprocess.run(["ip", "link", "delete", "hub"], capture_output=True, check=False)
        run(*"ip link add hub address 02:00:00:00:01:00 mtu 9000 up type bridge".split())
        run(*"ip address add 192.0.2.254/24 dev hub".split())

    def start(self, *ids: int) -> None:
        for id in ids:
            super().start(id)
            self.connect(id, self.pid(id))

    def connect(self, id: int, pid: int) -> None:
        wait_for("its namespace", lambda: not os.path.samefile(f"/proc/{pid}/ns/net", "/proc/self/ns/net"), 60, 0.01)
        # The link of the server's last run may linger.
        subprocess.run(["ip", "link", "delete", f"link{id}"], capture_output=True, check=False)
        peer = f"peer name eth0 address 02:00:00:00:00:{id:02x} mtu 9000 netns {pid}"
        run(*f"ip link add link{id} mtu 9000 master hub up type veth {peer}".split())
        inside = f"ip link set lo up; ip link set eth0 up; ip address add {self.hosts[id]}/24 dev eth0"
        run("nsenter", "--net", "--target", pid, "sh", "-ec", inside)
        self.limit(id)

    def limit(self, id: int) -> None:
        rate = self.mbit // 2 if id < int(variable("WEAK", 0)) else self.mbit
        if rate:
            self.hold(id, rate)

    def hold(self, id: int, mbit: int) -> None:
        """Sets the rate of a server's link, both ways."""
        limit = f"root tbf rate {mbit}mbit burst 256k latency 20ms"
        run(*f"tc qdisc replace dev link{id} {limit}".split())
        run(*f"nsenter --net --target {self.pid(id)} tc qdisc replace dev eth0 {limit}".split())

    def wait_up(self, settled: bool = True, timeout_s: float = 600) -> float:
        return super().wait_up(settled, timeout_s)

    def wait_for_probes(self) -> None:
        """A version that does not probe gets the same time to rest."""
        deadline = time.monotonic() + PROBING_S
        while sum(self.log(id).count("probed the link") for id in self.ids) < PROBES * len(self.ids):
            if time.monotonic() > deadline:
                return
            time.sleep(0.2)


def bytes_sent() -> int:
    """What the servers have sent is what the bridge's ends of their links have received."""
    rows = (line.split() for line in Path("/proc/net/dev").read_text().splitlines())
    return sum(int(row[1]) for row in rows if row[0].startswith("link"))


def enter_own_network() -> None:
    """Runs this script again in a network namespace, which goes when the script ends."""
    for program, package in PACKAGES.items():
        if not shutil.which(program):
            die(f"`{program}` is missing: install {package}")
    if os.geteuid() != 0:
        die("only root can make the links")
    if not os.environ.get("IS_APART"):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IS_APART": "1"})
    run(*"ip link set lo up".split())
