"""SeaweedFS with three synced copies and one filer, as a peer for `main-job`."""

import argparse
import json
import subprocess
from typing import Any

from client import Client
from launcher import LOOPBACK, Cluster, wait_for

KEYS = {"access_key": "bench", "secret_key": "benchbench"}
# Without -fsync it acknowledges what is only in memory.
CONFIGURE = "fs.configure -locationPrefix=/buckets/ -fsync -replication=002 -volumeGrowthCount=24 -apply\n"


class SeaweedFs(Cluster):
    """Takes loads, and reports its processes' usage, as a `Cluster` does. `options.weed` is its program."""

    def __init__(self, options: argparse.Namespace, servers: int) -> None:
        super().__init__(options, servers)

    def _create(self) -> None:
        self.dir, self.file = self.scratch, KEYS
        master, filer, s3, first_volume = range(self.options.port, self.options.port + 4)
        self.nodes, self.ids = [{"endpoint": f"{LOOPBACK}:{s3}"}], range(1)
        at_master = f"{LOOPBACK}:{master}"
        self._launch("master", master, "-mdir=.", "-volumeSizeLimitMB=1024", "-telemetry=false")
        for port in range(first_volume, first_volume + self.servers):
            self._launch("volume", port, "-dir=.", "-max=200", f"-master={at_master}")
        secret = {"accessKey": KEYS["access_key"], "secretKey": KEYS["secret_key"]}
        identities = self.dir / "s3.json"
        identity = {"name": "bench", "credentials": [secret], "actions": ["Admin", "Read", "Write", "List"]}
        identities.write_text(json.dumps({"identities": [identity]}))
        self._launch("filer", filer, f"-master={at_master}", "-s3", f"-s3.port={s3}", f"-s3.config={identities}")

        client = Client(self.nodes[0]["endpoint"], KEYS["access_key"], KEYS["secret_key"], 30)
        wait_for("SeaweedFS to make a bucket", lambda: client.request("PUT", "/bench").status == 200, 120)
        shell = [self.options.weed, "shell", f"-master={at_master}", f"-filer={LOOPBACK}:{filer}"]
        configured = subprocess.run(shell, input=CONFIGURE, text=True, stdout=subprocess.PIPE, check=True).stdout
        assert '"fsync":true' in "".join(configured.split()), configured
        wait_for("its first write", lambda: client.request("PUT", "/bench/first", body=b"x" * 65536).status == 200, 120)

    def _launch(self, role: str, port: int, *arguments: Any) -> None:
        home = self.dir / str(port)
        home.mkdir()
        command = [self.options.weed, role, f"-ip={LOOPBACK}", f"-port={port}", *arguments]
        with open(self.dir / f"node-{port}.log", "w") as log:
            self.processes[port] = subprocess.Popen(command, cwd=home, stdout=log, stderr=log)
