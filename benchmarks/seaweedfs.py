"""SeaweedFS with three copies and one filer, as a peer for `main-job`. See journal/runs/seaweedfs.md."""

import argparse
import json
import subprocess
from pathlib import Path

from launcher import LOOPBACK, Cluster, run, wait_for

KEYS = {"access_key": "bench", "secret_key": "benchbench"}
VOLUMES, COPIES = 24, 3


class SeaweedFs(Cluster):
    """Takes loads, and reports its processes' usage, as a `Cluster` does. `options.weed` is its program."""

    def __init__(self, options: argparse.Namespace, servers: int, is_synced: bool) -> None:
        super().__init__(options, servers)
        self.is_synced = is_synced

    def _create(self) -> None:
        self.dir, self.file = self.scratch, KEYS
        master, filer, s3, first_volume = range(self.options.port, self.options.port + 4)
        self.nodes, self.ids = [{"endpoint": f"{LOOPBACK}:{s3}"}], range(1)
        at_master = f"-master={LOOPBACK}:{master}"
        (self._home(master) / "master.toml").write_text(f"[master.volume_growth]\ncopy_{COPIES} = {VOLUMES}\n")
        self._launch("master", master, "-mdir=.", "-peers=none", f"-defaultReplication=00{COPIES - 1}", "-telemetry=false")
        for port in range(first_volume, first_volume + self.servers):
            data = self._home(port) / "data"
            data.mkdir()
            if self.is_synced:
                # Through S3 it ignores `fs.configure -fsync`. So the file system syncs each write to a volume.
                run("chattr", "+S", data)
            self._launch("volume", port, f"-dir={data}", "-dir.idx=.", "-max=200", at_master)
        secret = {"accessKey": KEYS["access_key"], "secretKey": KEYS["secret_key"]}
        identity = {"name": "bench", "credentials": [secret], "actions": ["Admin", "Read", "Write", "List"]}
        (self._home(filer) / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self._launch("filer", filer, at_master, "-s3", f"-s3.port={s3}", "-s3.port.iceberg=0", "-s3.config=s3.json")

        # Volumes are placed once, on the servers that have joined by then.
        wait_for("SeaweedFS's servers", lambda: self.log(master).count("added volume server") >= self.servers, 120)
        wait_for("its bucket", lambda: self.request(0, "PUT", "/bench").status in (200, 409), 120)
        wait_for("its volumes", self._has_volumes, 120)

    def _has_volumes(self) -> bool:
        """A write asks for them, but a new master makes none for 15 s."""
        is_stored = self.request(0, "PUT", "/bench/first", body=bytes(range(256)) * 4096).status == 200
        return bool(is_stored) and len(list(self.dir.glob("*/data/bench_*.dat"))) >= VOLUMES * COPIES

    def _home(self, port: int) -> Path:
        home = Path(self.dir, str(port))
        home.mkdir(exist_ok=True)
        return home

    def _launch(self, role: str, port: int, *arguments: str) -> None:
        command = [self.options.weed, "-logtostderr", role, f"-ip={LOOPBACK}", f"-port={port}", *arguments]
        with open(self.dir / f"node-{port}.log", "w") as log:
            self.processes[port] = subprocess.Popen(command, cwd=self._home(port), stdout=log, stderr=log)
