"""Drills of an encoder's writes through the printed configurations of both balancers. It sends each write once."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import features
from drill import plan, wait_for
from recorder import succeeded

FRONT = "127.0.0.1:8080"
KEYS = 24
PATIENCE_S = 70
"""A balancer waits 20 s for a server before it tries another."""


@contextlib.contextmanager
def _balancer(drill, program):
    text = drill.ask("cluster", "balancer", program, "--listen", FRONT).stdout
    home = drill.cluster.directory
    config = home / f"{program}.conf"
    if program == "nginx":
        paths = "".join(f"{kind}_temp_path {home}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        text = text.replace("\nhttp {", "\nhttp {" + paths)
        command = ["nginx", "-c", config, "-e", "stderr", "-g", f"daemon off; user root; pid {home}/nginx.pid;"]
    else:
        command = ["haproxy", "-n", "200", "-f", config]
    config.write_text(text)
    with subprocess.Popen(command) as process:
        try:
            drill.felt("balancers that served", wait_for(lambda: drill.target.healthy(FRONT), 15))
            yield
        finally:
            process.terminate()


def _write_through(drill, program):
    reader, rights = drill.reader("granted"), []
    with reader.open() as recorder:
        reader.insist(features.grant, recorder, "token", rights)
    token = rights[-1]

    def encode(phase, name, deletes=False):
        with drill.reader(phase).open() as recorder:
            recorder.client.keys, recorder.client.timeout_s = token.credential, PATIENCE_S
            key = f"{token.prefix}{name}"
            return recorder.delete(FRONT, key) if deletes else recorder.put(FRONT, key, 50_000)

    with _balancer(drill, program), ThreadPoolExecutor(KEYS) as pool:
        paused = drill.others([drill.await_leader()])[:1]
        drill.do("pause", paused)
        firsts = list(pool.map(lambda n: encode("balanced", n, deletes=n % 2), range(KEYS)))
        drill.felt("writes sent twice", sum(succeeded(w) and w["end"] - w["begin"] > 10**9 for w in firsts))
        reader = drill.reader("balanced", drill.others(paused))
        with reader.open() as recorder:
            for first in firsts:
                reader.insist(recorder.put, first["key"], 1000)
        drill.do("resume", paused)
        drill.await_recovery(paused)
        # These count as probes: each must be acknowledged, though it is never sent again and a server dies.
        segments = [pool.submit(encode, "probe-balanced", f"{n}.ts") for n in range(20 * KEYS)]
        time.sleep(0.2)
        drill.do("kill", paused)
        for segment in segments:
            segment.result()


@plan(nodes=3)
def write_through_haproxy(drill):
    """A server sleeps on a token's writes, which HAProxy repeats elsewhere. The keys are written again, and it wakes. Then it dies."""
    _write_through(drill, "haproxy")


@plan(nodes=3)
def write_through_nginx(drill):
    """The same, through nginx."""
    _write_through(drill, "nginx")
