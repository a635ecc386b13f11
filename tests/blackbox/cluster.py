"""A cluster on loopback, handled only as an operator could: commands, signals and directories.

Cut links and slow disks come from a small preloaded library, `ailments.c`.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

from recorder import Target

# Root ignores the modes of files, unless it gives that privilege up.
OBEYING_MODES = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []


def _state(pid):
    """The kernel's letter for a process; one that is gone counts as a zombie."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return "Z"


def _is_free(port):
    """As a server would find it: the dying connections of an earlier run do not count."""
    with socket.socket() as trial:
        trial.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            trial.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


class Cluster:
    def __init__(self, binary, directory, logs, sets, size, port, tuning, drives=0):
        self.binary, self.directory, self.logs = binary, Path(directory), Path(logs)
        self.sets, self.size, self.next_port, self.tuning = sets, size, port, tuning
        self.drives, self.first_port = drives, port
        self.witness = lambda servers, number: None
        """Is told of each signal, just before it is sent."""
        self.programs = {}
        """What a server runs from its next start, if not `binary`."""
        self.children, self.pids, self.processes, self.nodes, self.newest = [], {}, {}, {}, -1

    def start(self, *options):
        """By `cluster init`, as on real machines: only then can one be replaced, and its exit status be seen."""
        self._lay_out("init", self.sets, "--nodes", self.size, *options)
        source = Path(__file__).with_name("ailments.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O", "-o", self.logs / "ailments.so", source, "-ldl"], check=True)
        cluster = json.loads((self.directory / "cluster.json").read_text())
        self.target = Target([], cluster["access_key"], cluster["secret_key"], [])
        self._bear(self._read_nodes())
        self.retarget()
        deadline = time.monotonic() + 90
        while not all(map(self.target.healthy, self.target.endpoints)):
            if time.monotonic() > deadline:
                raise SystemExit(f"the cluster did not start; see {self.logs}")
            time.sleep(0.2)

    def lay_out_a_set(self):
        self._lay_out("add-set", 1, "--nodes", self.size)
        return self._read_nodes()

    def add_set(self):
        servers = self.lay_out_a_set()
        self._bear(servers)
        self.retarget()
        return servers

    def forget(self, servers):
        self.kill(servers)
        for server in servers:
            for directory in _directories(self.nodes.pop(server)):
                shutil.rmtree(directory)
        self.retarget()

    def replace(self, server):
        """Gives its place to a new address and an empty directory. Returns the old process, and its directories."""
        node, host = self.nodes[server], self._hosts(1)[0]
        self.pids.pop(server, None)
        old = self.processes.pop(server), _directories(node)
        base = self.directory / f"machine-{self.next_port}"
        self.command("cluster", "replace", server, "--host", host, "--dir", self.directory, "--data-dir", base)
        node.update(endpoint=host, data_dir=str(base / f"node-{server}"))
        self._give_drives(server)
        self.retarget()
        return old

    def retarget(self):
        self.target.endpoints[:] = [node["endpoint"] for node in self.nodes.values()]
        self.target.data_dirs[:] = [directory for node in self.nodes.values() for directory in _directories(node)]

    def _hosts(self, count):
        """Leaves room for the peers' ports, which lie as far above as there are servers.

        The first servers get the ports that were asked for, or none. Later ones go past any that are taken.
        """
        first, width = self.next_port, 2 * count + len(self.nodes) + self.size
        while True:
            if first + width > 1 << 16:
                raise SystemExit("the ports would go past 65535; try a lower --port")
            taken = [port for port in range(first, first + width) if not _is_free(port)]
            if not taken:
                break
            if not self.nodes:
                raise SystemExit(f"port {taken[0]} is in use, of {first} to {first + width - 1}; try another --port")
            first = taken[-1] + 1
        self.next_port = first + width
        return [f"127.0.0.1:{first + n}" for n in range(count)]

    def _lay_out(self, verb, sets, *options):
        hosts = ",".join(self._hosts(sets * self.size))
        tuning = [word for setting in self.tuning for word in ("--tune", setting)]
        places = ["--dir", self.directory, "--data-dir", self.directory]
        self.command("cluster", verb, "--hosts", hosts, *places, *tuning, *options)

    def _read_nodes(self):
        """Takes in the servers that are new in cluster.json."""
        described = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        new = [node for node in described if node["id"] > self.newest]
        for node in new:
            files = self.directory / f"node-{node['id']}"
            self.nodes[node["id"]] = {**node, "config": f"{files}.toml", "data_dir": str(files)}
        self.newest = new[-1]["id"]
        return [node["id"] for node in new]

    def _bear(self, servers):
        command = ["format", *["--shared-file-system"] * bool(self.drives), "--config"]
        formats = [self.spawn("cluster", *command, self.nodes[server]["config"]) for server in servers]
        if any([child.wait() for child in formats]):
            raise SystemExit(f"format failed; see {self.logs}")
        for server in servers:
            self._give_drives(server)
        self.restart(servers)

    def _give_drives(self, server):
        """New ones beside its data directory, instead of any that its configuration has taken over from another machine."""
        node = self.nodes[server]
        node["drives"] = [f"{node['data_dir']}.drives/{n}" for n in range(self.drives)]
        if self.drives:
            config = Path(node["config"])
            config.write_text(re.sub(r"(?m)^drives = \[[^\]]*\]\n", "", config.read_text()))
        for drive in node["drives"]:
            self.add_drive(server, drive)

    def add_drive(self, server, drive):
        os.makedirs(drive, exist_ok=True)
        self.drive("add", server, drive, "--shared-file-system")

    def drive(self, verb, server, drive, *options):
        self.command("drive", verb, drive, "--config", self.nodes[server]["config"], *options)

    def _confine(self, server):
        """To loopback, and to a share of the cores, as `cluster up` would."""
        config = Path(self.nodes[server]["config"])
        text = config.read_text().replace('"0.0.0.0:', '"127.0.0.1:')
        threads = max(2, 2 * os.cpu_count() // (self.sets * self.size))
        config.write_text(text if "threads =" in text else f"threads = {threads}\n{text}")
        return config

    def command(self, *arguments):
        if self.spawn("cluster", *arguments).wait():
            raise SystemExit(f"{arguments[:2]} failed; see {self.logs}")

    def spawn(self, log_name, *arguments, env=None, program=None):
        self.logs.mkdir(parents=True, exist_ok=True)
        with open(self.logs / f"{log_name}.log", "ab") as log:
            command = [*OBEYING_MODES, program or self.binary, *map(str, arguments)]
            child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, env=env)
        self.children.append(child)
        return child

    def stop(self):
        self.kill(list(self.pids))
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()

    def running(self, server):
        return self._has_pid(server) and _state(self.pids[server]) != "Z"

    def _has_pid(self, server):
        """Once a process has been reaped, its number may be a stranger's."""
        return server in self.pids and self.processes[server].returncode is None

    def _signal(self, servers, number, awaited_states):
        pids = [self.pids[server] for server in servers if self.running(server)]
        self.witness(servers, number)
        for pid in pids:
            os.kill(pid, number)
        while awaited_states and any(_state(pid) not in awaited_states for pid in pids):
            time.sleep(0.01)

    def kill(self, servers):
        self._signal(servers, signal.SIGKILL, "Z")
        for server in servers:
            # Its files and ports are free only once the last thread has gone.
            while self._has_pid(server) and _thread_count(self.pids[server]) > 1:
                time.sleep(0.01)
            self.pids.pop(server, None)

    def pause(self, servers):
        self._signal(servers, signal.SIGSTOP, "TZ")

    def terminate(self, servers):
        self._signal(servers, signal.SIGTERM, "")

    def resume(self, servers):
        self._signal(servers, signal.SIGCONT, "")

    def restart(self, servers):
        for server in servers:
            options = {"env": self.environment(server), "program": self.programs.get(server)}
            self.processes[server] = self.spawn(f"node-{server}", "node", "--config", self._confine(server), **options)
            self.pids[server] = self.processes[server].pid

    def environment(self, server):
        return {**os.environ, "LD_PRELOAD": str(self.logs.resolve() / "ailments.so"), "AILMENTS": str(self._ailment(server, ""))}

    def peer_port(self, server):
        return re.search(r'peer_listen = ".*:(\d+)"', Path(self.nodes[server]["config"]).read_text())[1]

    def is_stopped(self, server):
        return not self._has_pid(server) or _state(self.pids[server]) in "TZ"

    def _ailment(self, server, name):
        return self.directory / f"ailment-{server}-{name}"

    def cut(self, servers, others):
        """No new connection can be made between the two groups, so this is for servers that are about to start."""
        for callers, called in ((servers, others), (others, servers)):
            for server in called:
                port = self.peer_port(server)
                for caller in callers:
                    self._ailment(caller, f"cut-{port}").touch()

    def slow_down(self, servers):
        for server in servers:
            self._ailment(server, "slow").touch()

    def cure(self):
        """Ends every ailment. Returns how often the servers met them."""
        count = 0
        for path in list(self.directory.glob("ailment-*")):
            count += path.stat().st_size
            path.unlink()
        return count

    def lose_shares(self, server):
        shutil.rmtree(Path(self.nodes[server]["data_dir"], "shares"))

    def wipe(self, server):
        shutil.rmtree(self.nodes[server]["data_dir"])
        os.mkdir(self.nodes[server]["data_dir"])

    def back_up(self, server):
        subprocess.run(["cp", "-a", self.nodes[server]["data_dir"], self.directory / f"backup-{server}"], check=True)

    def restore_files(self, server):
        shutil.rmtree(self.nodes[server]["data_dir"])
        os.rename(self.directory / f"backup-{server}", self.nodes[server]["data_dir"])

    def restore(self, server):
        self.restore_files(server)
        # Without this note nothing shows that the files are copies, as with a snapshot of the block device.
        Path(self.nodes[server]["data_dir"], "raft-births").unlink(missing_ok=True)

    def set_aside(self, server, name):
        os.rename(Path(self.nodes[server]["data_dir"], name), self.directory / f"{name}-{server}")

    def put_back(self, server, name):
        """As a mount would, this hides whatever the server has put there meanwhile."""
        place = Path(self.nodes[server]["data_dir"], name)
        shutil.rmtree(place, ignore_errors=True)
        os.rename(self.directory / f"{name}-{server}", place)

    def forbid_shares(self, servers):
        self._chmod_shares(servers, 0)

    def permit_shares(self, servers):
        self._chmod_shares(servers, 0o600)

    def _chmod_shares(self, servers, mode):
        for server in servers:
            for path in filter(Path.is_file, Path(self.nodes[server]["data_dir"], "shares").rglob("*")):
                with contextlib.suppress(FileNotFoundError):
                    path.chmod(mode)

    def hints(self, server):
        """What each file of hints holds just now."""
        contents = {}
        for path in sorted(Path(self.nodes[server]["data_dir"], "shares").rglob("*.hints")):
            with contextlib.suppress(FileNotFoundError):
                contents[path] = path.read_bytes()
        return contents

    def spoil_hints(self, server, random, older):
        """Removes each file of hints, flips a bit in it, cuts it short, or puts an older one back. Returns how many."""
        hints = {path: content for path, content in self.hints(server).items() if content}
        for path, content in hints.items():
            harm = random.choice(["remove", "flip", "cut", "outdate"])
            if harm == "flip":
                _flip(path, random.randrange(len(content)), random.randrange(8))
            elif harm == "cut":
                os.truncate(path, random.randrange(len(content)))
            elif harm == "outdate" and older.get(path, content) != content:
                path.write_bytes(older[path])
            else:
                path.unlink()
        return len(hints)

    def last_words(self, server):
        return (self.logs / f"node-{server}.log").read_text(errors="replace").splitlines()[-3:]

    def count_segments(self, server):
        return len(list(Path(self.nodes[server]["data_dir"], "shares").rglob("*.segment")))

    def monitor_token(self):
        return (self.directory / "monitor-token").read_text().strip()

    def rot_log(self, server):
        """Flips a bit in the last byte of the Raft log that is not zero."""
        files = sorted(filter(Path.is_file, Path(self.nodes[server]["data_dir"], "raft").iterdir()), reverse=True)
        path, used = next((path, used) for path in files if (used := len(path.read_bytes().rstrip(b"\0"))))
        _flip(path, used - 1, 0)

    def rot_archives(self, servers):
        """Flips a bit in every 4 KiB, apart from each file's first."""
        for server in servers:
            for path in Path(self.nodes[server]["data_dir"]).glob("archive/*"):
                with contextlib.suppress(FileNotFoundError, IndexError):
                    for offset in range(4096, path.stat().st_size, 4096):
                        _flip(path, offset, 0)

    def corrupt(self, server, random, flips):
        """Flips bits in files chosen blindly, half by size and half evenly. Returns where."""
        root = Path(self.nodes[server]["data_dir"])
        shares = [path for drive in self.nodes[server]["drives"] for path in sorted(Path(drive, "shares").rglob("*"))]
        sizes = {path: path.stat().st_size for path in sorted(root.rglob("*")) + shares if path.is_file()}
        paths = [path for path, size in sizes.items() if size]
        if not paths:
            return []
        chosen = random.choices(paths, [sizes[p] for p in paths], k=flips // 2) + random.choices(paths, k=flips // 2)
        places = [(path, random.randrange(sizes[path])) for path in chosen]
        for path, offset in places:
            _flip(path, offset, random.randrange(8))
        return [f"{os.path.relpath(path, root)}@{offset}" for path, offset in places]


def _directories(node):
    return [node["data_dir"], *node["drives"]]


def _flip(path, offset, bit):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ (1 << bit)]), offset)


def exit_status(process, deadline):
    """None if it is still running at the deadline."""
    try:
        return process.wait(max(0, deadline - time.monotonic()))
    except subprocess.TimeoutExpired:
        return None


def _thread_count(pid):
    try:
        return len(os.listdir(f"/proc/{pid}/task"))
    except OSError:
        return 0
