"""Runs a cluster of real processes on loopback, for the scripts in this directory. Needs Linux.

    from launcher import Cluster, generated, parser, report

    options = parser(__doc__).parse_args()
    with Cluster(options, servers=3, state=generated(options, keys=1e7)) as cluster:
        result = cluster.bench("live", "--rate", 50, "--duration", 10)
        cluster.kill(2)
        cluster.wipe(2)
        cluster.start(2)
        report(refilled_s=cluster.wait_up(), failed=result["failed"], **cluster.usage(2))

`Up` does the same through `cluster up`. Leaving the block, also through an exception or SIGTERM, ends every
process and removes the cluster's files.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from client import Client

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent
TARGET = Path(os.environ.get("CARGO_TARGET_DIR") or ROOT / "target")
LOOPBACK = "127.0.0.1"

signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


def parser(description):
    """An argument parser that has the options which `Cluster` and `generated` need."""
    made = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    made.add_argument("--binary", type=Path, default=TARGET / "release/shardwright")
    made.add_argument("--dir", type=Path, default=TARGET, help="where the data goes; /dev/shm for tmpfs")
    made.add_argument("--port", type=int, default=19000, help="the first port; each server takes two")
    made.add_argument("--states", type=Path, help="keep generated states here and reuse them; best on --dir's file system")
    return made


def report(**figures):
    """Prints one run as a line of JSON."""
    rounded = {name: round(value, 3) if isinstance(value, float) else value for name, value in figures.items()}
    print(json.dumps(rounded), flush=True)


def print_table(runs: dict[str, dict[str, list[float]]]) -> None:
    """Prints each figure's runs, by side, and the ratios of the medians to that of the side `new`."""
    for figure, sides in runs.items():
        cells = [f"{side} " + " ".join(f"{it:.{(it < 100) + (it < 10) + (it < 1)}f}" for it in values) for side, values in sides.items()]
        medians = {side: statistics.median(values) for side, values in sides.items()}
        ratios = [f"new/{side} {medians['new'] / it:.2f}" for side, it in medians.items() if side != "new" and it and "new" in medians]
        print(f"{figure}:", "; ".join(cells + ratios))


def wait_for(what, probe, timeout_s=600, pause_s=0.05):
    """Returns the first true value that `probe` gives."""
    deadline = time.monotonic() + timeout_s
    while not (found := probe()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s for {what}")
        time.sleep(pause_s)
    return found


def run(*words):
    """Runs a command that must succeed, and returns its output."""
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{words} failed:\n{done.stdout[-1500:]}{done.stderr[-1500:]}")
    return done.stdout


def cpu_seconds(pid: int) -> float:
    times = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(times[11]) + int(times[12])) / os.sysconf("SC_CLK_TCK")


def files_under(path):
    return (Path(directory, name) for directory, _, names in os.walk(path, followlinks=True) for name in names)


def allocated_bytes(path):
    total = 0
    for file in files_under(path):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_blocks * 512
    return total


def evict(path):
    """Drops the files under `path` from the page cache. It has no effect on tmpfs."""
    for file in files_under(path):
        with contextlib.suppress(FileNotFoundError), open(file, "rb") as opened:
            os.fdatasync(opened.fileno())
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def segment_key(turn, streams=1000):
    """The name, in the bucket `archive`, of the generated key that was written in this turn."""
    return f"stream-{turn % streams:05}/segment-{turn // streams:09}.ts"


def generated(options, keys, servers=3, rows="compact"):
    """A `state` for `Cluster`: `keys` objects in the bucket `archive`, made by benchmarks/generate.

    With `--states` it is generated once and kept. Each cluster then gets hard links to its tables, which are
    immutable. Delete the kept states after a change to the format of the index or of its rows.
    """

    def generate(directory):
        generator = options.binary.with_name("shardwright-generate")
        return run(generator, "--dir", directory, "--keys", int(keys), "--rows", rows)

    def fill(directory):
        if options.states is None:
            generate(directory)
            return
        kept = options.states.resolve() / f"{int(keys)}-{rows}-{servers}"
        if not (kept / "generated.json").exists():
            shutil.rmtree(kept, ignore_errors=True)
            _init(options, kept, [LOOPBACK] * servers, servers, ())
            _format(options, kept)
            (kept / "generated.json").write_text(generate(kept))
        _adopt(kept, directory)

    return fill


def _init(options, directory, hosts, set_servers, arguments):
    where = ("--hosts", ",".join(hosts), "--nodes", set_servers, "--port", options.port, "--dir", directory)
    run(options.binary, "cluster", "init", *where, *arguments)


def _format(options, directory):
    for node in json.loads((directory / "cluster.json").read_text())["nodes"]:
        run(options.binary, "format", "--config", node["config"])


def _adopt(kept, directory):
    """Gives a new cluster a kept one's identity and data. It keeps its own ports, keys and tuning."""

    def link_or_copy(source, copy):
        with contextlib.suppress(OSError):
            if source.endswith(".table"):
                return os.link(source, copy)
        return shutil.copy2(source, copy)

    identity = re.compile(r"^cluster = .*$", re.M)
    for config in directory.glob("node-*.toml"):
        config.write_text(identity.sub(identity.search((kept / config.name).read_text())[0], config.read_text()))
    for name in ["tls", *(config.stem for config in directory.glob("node-*.toml"))]:
        shutil.rmtree(directory / name)
        shutil.copytree(kept / name, directory / name, copy_function=link_or_copy)


class Cluster:
    """`sets` sets of `servers` servers each, which are this script's children.

    `tune` is a dict for the [tuning] table, and `init` holds more arguments for `cluster init`. `state` is
    called with the cluster's directory after formatting and before the first start: see `generated`.
    """

    def __init__(self, options, servers=3, sets=1, tune=None, init=(), state=None, environment=None):
        self.options, self.servers, self.ids, self.state = options, servers, range(servers * sets), state
        self.init = [*init, *(f"--tune={key}={json.dumps(value)}" for key, value in (tune or {}).items())]
        threads = max(2, os.cpu_count() // len(self.ids))
        self.environment = {"TOKIO_WORKER_THREADS": str(threads), **os.environ, **(environment or {})}
        self.hosts = [LOOPBACK] * len(self.ids)
        # Words to put before each server's command, such as `unshare --net`.
        self.prefix = []
        self.processes, self.paused, self.others, self.local = {}, set(), [], threading.local()

    def __enter__(self):
        self.options.dir.mkdir(parents=True, exist_ok=True)
        self.scratch = Path(tempfile.mkdtemp(prefix=f"{Path(sys.argv[0]).name}.", dir=self.options.dir)).resolve()
        try:
            self._create()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        # A second Ctrl-C must not leave servers behind.
        handlers = {how: signal.signal(how, signal.SIG_IGN) for how in (signal.SIGINT, signal.SIGTERM)}
        for process in self.others:
            process.kill()
            process.wait()
        self._end()
        shutil.rmtree(self.scratch)
        for how, handler in handlers.items():
            signal.signal(how, handler)

    def _create(self):
        self.dir = self.scratch
        _init(self.options, self.dir, self.hosts, self.servers, self.init)
        _format(self.options, self.dir)
        self._read_file()
        if self.state:
            self.state(self.dir)
        self.start(*self.ids)
        self.wait_up()

    def _end(self):
        self.kill(*self.processes)

    def _read_file(self):
        self.file = json.loads((self.dir / "cluster.json").read_text())
        self.nodes = self.file["nodes"]
        self.ids = range(len(self.nodes))

    def spawn(self, command, **more):
        """Starts any other program, and kills it when the cluster ends. Takes the arguments of `Popen`."""
        self.others.append(subprocess.Popen([str(word) for word in command], **more))
        return self.others[-1]

    def add_set(self):
        """Starts one more set, and returns its servers."""
        hosts = ",".join([LOOPBACK] * self.servers)
        run(self.options.binary, "cluster", "add-set", "--dir", self.dir, "--hosts", hosts, "--port", self.options.port)
        self._read_file()
        added = list(self.ids[-self.servers :])
        for id in added:
            run(self.options.binary, "format", "--config", self.nodes[id]["config"])
        self.start(*added)
        self.wait_up()
        return added

    def start(self, *ids):
        for id in ids:
            assert id not in self.processes, f"server {id} is running"
            with open(self.dir / f"node-{id}.log", "a") as log:
                command = [*self.prefix, self.options.binary, "node", "--config", self.nodes[id]["config"]]
                self.processes[id] = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)

    def kill(self, *ids, how=signal.SIGKILL):
        # They leave the table first, so that no other thread takes their end for a crash.
        doomed = [self.processes.pop(id) for id in ids]
        self.paused.difference_update(ids)
        for process in doomed:
            process.send_signal(how)
            process.send_signal(signal.SIGCONT)
        for process in doomed:
            process.wait()

    def stop(self, *ids):
        """Ends servers in good order."""
        self.kill(*ids, how=signal.SIGTERM)

    def pause(self, *ids):
        for id in ids:
            self.paused.add(id)
            self.processes[id].send_signal(signal.SIGSTOP)

    def resume(self, *ids):
        for id in ids:
            self.processes[id].send_signal(signal.SIGCONT)
            self.paused.discard(id)

    def wipe(self, id):
        """Empties a stopped server's data directory, as a new disk would."""
        assert id not in self.processes, f"server {id} is running"
        shutil.rmtree(self.data_dir(id))
        self.data_dir(id).mkdir(mode=0o700)

    def pid(self, id):
        return self.processes[id].pid

    def url(self, id: int) -> str:
        return f"{'https' if self.file.get('https') else 'http'}://{self.nodes[id]['endpoint']}"

    def data_dir(self, id):
        return Path(self.nodes[id]["data_dir"])

    def log(self, id):
        return (self.dir / f"node-{id}.log").read_text()

    def running(self):
        """The servers that can answer. One that has ended by itself is an error."""
        for id, process in list(self.processes.items()):
            if process.poll() is not None and self.processes.get(id) is process:
                raise RuntimeError(f"server {id} has ended:\n{self.log(id)[-1500:]}")
        return sorted(self.processes.keys() - self.paused)

    def request(self, id, method, path, timeout_s=10, **more):
        """One signed attempt, with `query`, `headers` and `body` if given. Its `status` is None if nobody answered."""
        clients = vars(self.local).setdefault("clients", {})
        if (id, timeout_s) not in clients:
            keys = self.file["access_key"], self.file["secret_key"]
            clients[id, timeout_s] = Client(self.nodes[id]["endpoint"], *keys, timeout_s, self.file.get("ca"))
        return clients[id, timeout_s].request(method, path, **more)

    def is_healthy(self, id):
        return self.request(id, "GET", "/shardwright/health", is_signed=False).status == 200

    def status(self, id=None):
        """The status that this server gives, or the first that answers. None if there is no answer."""
        running = self.running()
        for asked in running if id is None else [id]:
            answer = self.request(asked, "GET", "/shardwright/status")
            if answer.status == 200:
                return json.loads(answer.body)
        return None

    def until(self, what, holds, timeout_s=600):
        """Returns the first status for which `holds` is true."""
        return wait_for(what, lambda: (status := self.status()) and holds(status) and status, timeout_s, 0.1)

    def leader(self):
        return self.until("a leader", lambda status: status["leader"] in self.running())["leader"]

    def wait_up(self, settled=False, timeout_s=600):
        """Waits until every running server is up and serves. Returns the seconds that it took."""

        def is_up(status):
            up = {node["id"] for node in status["nodes"] if node["state"] == "up"}
            is_serving = all(id in up and self.is_healthy(id) for id in self.running())
            return is_serving and (status["settled"] or not settled)

        began = time.monotonic()
        self.until("the servers to be up", is_up, timeout_s)
        return time.monotonic() - began

    def metrics(self, id):
        """A server's metrics by name, with their labels and without `shardwright_`. Empty if it does not answer."""
        bearer = {"authorization": f"Bearer {(self.dir / 'monitor-token').read_text().strip()}"}
        answer = self.request(id, "GET", "/shardwright/metrics", headers=bearer, is_signed=False)
        lines = answer.body.decode().splitlines() if answer.status == 200 else []
        pairs = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        return {name.removeprefix("shardwright_"): float(value) for name, value in pairs}

    def usage(self, id):
        """What a server's process holds now, and has used since it started."""
        process = Path(f"/proc/{self.pid(id)}")
        numbers = dict(re.findall(r"^(\w+):\s*(\d+)", (process / "status").read_text() + (process / "io").read_text(), re.M))
        return {
            "rss_mib": int(numbers["VmRSS"]) >> 10,
            "peak_rss_mib": int(numbers["VmHWM"]) >> 10,
            "threads": int(numbers["Threads"]),
            "open_files": len(os.listdir(process / "fd")),
            "cpu_s": cpu_seconds(self.pid(id)),
            "disk_read_bytes": int(numbers["read_bytes"]),
            "disk_written_bytes": int(numbers["write_bytes"]),
        }

    def command(self, *words):
        """Runs a client command, such as `ls`, and returns its output."""
        return run(self.options.binary, *words, "--cluster", self.dir)

    def start_bench(self, *words, through=None, endpoints=()):
        """Starts `shardwright bench`, against all servers, those in `through`, or other `endpoints`. See `finish_bench`."""
        endpoints = ",".join(endpoints or [self.url(id).removeprefix("http://") for id in through or self.ids])
        keys = {"AWS_ACCESS_KEY_ID": self.file["access_key"], "AWS_SECRET_ACCESS_KEY": self.file["secret_key"]}
        keys |= {"AWS_CA_BUNDLE": self.file["ca"]} if self.file.get("ca") else {}
        command = [getattr(self.options, "generator", self.options.binary), "bench", "--endpoints", endpoints, *map(str, words), "--quiet"]
        output = tempfile.TemporaryFile("w+")
        load = self.spawn(command, stdout=output, stderr=output, env={**os.environ, **keys, "AWS_REGION": "us-east-1"})
        load.output = output
        return load

    def finish_bench(self, load):
        """Waits for a load to end, and returns its report. A wrong answer is an error."""
        load.wait()
        with load.output:
            load.output.seek(0)
            output = load.output.read()
        reports = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
        if load.returncode or not reports:
            raise RuntimeError(f"the load failed:\n{output[-3000:]}")
        return reports[-1]

    def bench(self, *words, through=None):
        return self.finish_bench(self.start_bench(*words, through=through))


class DidNotStart(Exception):
    """Holds the end of what `cluster up` printed."""


class Up(Cluster):
    """A cluster that `cluster up` creates and runs. That command sizes the servers' caches for sharing a machine.

    `init` holds more arguments for it. A server that is killed and started again becomes this script's child.
    """

    def __init__(self, options, servers=25, sets=1, tune=None, init=(), environment=None):
        super().__init__(options, servers, sets, tune, init, None, environment)
        self.init += ["--sets", sets] if sets > 1 else []
        # `cluster up` chooses its servers' number of threads itself.
        self.up, self.up_environment = None, {**os.environ, **(environment or {})}

    def _create(self):
        self.dir, log_path = self.scratch / "cluster", self.scratch / "cluster.log"
        where = ["--dir", self.dir, "--nodes", self.servers, "--port", self.options.port]
        command = [str(word) for word in (self.options.binary, "cluster", "up", *where, *self.init)]
        with open(log_path, "w") as log:
            self.up = subprocess.Popen(command, stdout=log, stderr=log, env=self.up_environment)
        deadline = time.monotonic() + 60
        while not (self.dir / "cluster.json").exists():
            if self.up.poll() is not None or time.monotonic() > deadline:
                raise DidNotStart("\n".join(log_path.read_text().splitlines()[-20:]))
            time.sleep(0.1)
        self._read_file()
        self.processes = {node["id"]: _Supervised(node["pid"]) for node in self.nodes}

    def _end(self):
        self.kill(*(id for id, process in self.processes.items() if not isinstance(process, _Supervised)))
        if self.up:
            self.up.terminate()
            self.up.wait()


class _Supervised:
    """A child of `cluster up`, with those methods of `Popen` that `Cluster` uses."""

    def __init__(self, pid):
        self.pid = pid

    def send_signal(self, how):
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.pid, how)

    def poll(self):
        return None if Path(f"/proc/{self.pid}").exists() else "ended"

    def wait(self):
        wait_for("a server to end", self.poll, pause_s=0.01)
