"""A cluster on loopback, handled only as an operator could: commands, signals and directories."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from recorder import Target


def _state(pid):
    """The kernel's letter for a process; one that is gone counts as a zombie."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return "Z"


class Cluster:
    def __init__(self, binary, directory, logs, sets, size, port, tuning):
        self.binary, self.directory, self.logs = binary, Path(directory), Path(logs)
        self.sets, self.size, self.port, self.tuning = sets, size, port, tuning
        self.children, self.pids = [], {}

    def start(self):
        options = ["--sets", self.sets, "--nodes", self.size, "--dir", self.directory, "--port", self.port]
        options += [word for setting in self.tuning for word in ("--tune", setting)]
        up = self._spawn("cluster", "cluster", "up", *options)
        description, deadline = self.directory / "cluster.json", time.monotonic() + 90
        while not description.exists():
            if up.poll() is not None or time.monotonic() > deadline:
                raise SystemExit(f"the cluster did not start; see {self.logs}")
            time.sleep(0.2)
        time.sleep(0.2)
        cluster = json.loads(description.read_text())
        self.nodes = {node["id"]: node for node in cluster["nodes"]}
        self.pids = {node["id"]: node["pid"] for node in cluster["nodes"]}
        endpoints, data_dirs = ([node[field] for node in cluster["nodes"]] for field in ("endpoint", "data_dir"))
        self.target = Target(endpoints, cluster["access_key"], cluster["secret_key"], data_dirs)

    def _spawn(self, log_name, *arguments):
        self.logs.mkdir(parents=True, exist_ok=True)
        with open(self.logs / f"{log_name}.log", "ab") as log:
            command = [self.binary, *map(str, arguments)]
            child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        self.children.append(child)
        return child

    def stop(self):
        self.kill(list(self.pids))
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        for log in self.directory.glob("*.log"):
            shutil.copy(log, self.logs / f"first-{log.name}")

    def running(self, server):
        return server in self.pids and _state(self.pids[server]) != "Z"

    def _signal(self, servers, number, awaited_states):
        pids = [self.pids[server] for server in servers if self.running(server)]
        for pid in pids:
            os.kill(pid, number)
        while awaited_states and any(_state(pid) not in awaited_states for pid in pids):
            time.sleep(0.01)

    def kill(self, servers):
        self._signal(servers, signal.SIGKILL, "Z")
        for server in servers:
            pid = self.pids.pop(server, None)
            # Its files and ports are free only once the last thread has gone.
            while pid and _thread_count(pid) > 1:
                time.sleep(0.01)

    def pause(self, servers):
        self._signal(servers, signal.SIGSTOP, "TZ")

    def resume(self, servers):
        self._signal(servers, signal.SIGCONT, "")

    def restart(self, servers):
        for server in servers:
            self.pids[server] = self._spawn(f"node-{server}", "node", "--config", self.nodes[server]["config"]).pid

    def wipe(self, server):
        shutil.rmtree(self.nodes[server]["data_dir"])
        os.mkdir(self.nodes[server]["data_dir"])

    def back_up(self, server):
        subprocess.run(["cp", "-a", self.nodes[server]["data_dir"], self.directory / f"backup-{server}"], check=True)

    def restore(self, server):
        shutil.rmtree(self.nodes[server]["data_dir"])
        os.rename(self.directory / f"backup-{server}", self.nodes[server]["data_dir"])

    def corrupt(self, server, random, flips):
        """Flips bits in files chosen blindly, half by size and half evenly. Returns where."""
        root = Path(self.nodes[server]["data_dir"])
        sizes = {path: path.stat().st_size for path in sorted(root.rglob("*")) if path.is_file()}
        paths = [path for path, size in sizes.items() if size]
        if not paths:
            return []
        chosen = random.choices(paths, [sizes[p] for p in paths], k=flips // 2) + random.choices(paths, k=flips // 2)
        places = [(path, random.randrange(sizes[path])) for path in chosen]
        for path, offset in places:
            with open(path, "r+b") as file:
                byte = os.pread(file.fileno(), 1, offset)[0]
                os.pwrite(file.fileno(), bytes([byte ^ (1 << random.randrange(8))]), offset)
        return [f"{path.relative_to(root)}@{offset}" for path, offset in places]


def _thread_count(pid):
    try:
        return len(os.listdir(f"/proc/{pid}/task"))
    except OSError:
        return 0
