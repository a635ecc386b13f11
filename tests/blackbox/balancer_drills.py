"""Drills of the printed configurations of both balancers, beside a front. An encoder sends each write once."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import features
from client import Client
from drill import plan, wait_for
from recorder import succeeded

FRONT, BALANCER = "127.0.0.1:8080", "127.0.0.1:8081"
KEYS = 24
PATIENCE_S = 70


@contextlib.contextmanager
def _balancer(drill, program):
    text = drill.ask("cluster", "balancer", program, "--listen", BALANCER).stdout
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
            drill.felt("balancers that served", wait_for(lambda: drill.target.healthy(BALANCER), 15))
            yield
        finally:
            process.terminate()


def _write_through(drill, program):
    reader, rights = drill.reader("granted"), []
    with reader.open() as recorder:
        reader.insist(features.grant, recorder, "token", rights)
        bucket = recorder.bucket
    token = rights[-1]

    def encode(phase, name, deletes=False):
        with drill.reader(phase).open() as recorder:
            recorder.client.keys, recorder.client.timeout_s = token.credential, PATIENCE_S
            key = f"{token.prefix}{name}"
            return recorder.delete(FRONT, key) if deletes else recorder.put(FRONT, key, 50_000)

    def ask_balancer(method, key, body=b""):
        client = Client("", "", PATIENCE_S)
        client.keys = token.credential
        return client.request(BALANCER, method, f"/{bucket}/{key}", body=body)

    drill.cluster.spawn("front", "front", "--listen", FRONT, "--cluster", drill.cluster.directory)
    drill.felt("fronts that served", wait_for(lambda: drill.target.healthy(FRONT), 15))
    with _balancer(drill, program), ThreadPoolExecutor(KEYS) as pool:
        for method in ("PUT", "POST", "DELETE"):
            answer = ask_balancer(method, f"{token.prefix}refused", b"x")
            drill.saw("a token's writes at a balancer", method, (answer.status, b"shardwright front" in answer.body), (403, True))
        drill.saw("a token's reads at a balancer", "of a refused write", ask_balancer("GET", f"{token.prefix}refused").status, 404)
        paused = drill.others([drill.await_leader()])[:1]
        drill.do("pause", paused)
        firsts = list(pool.map(lambda n: encode("balanced", n, deletes=n % 2), range(KEYS)))
        drill.felt("writes sent twice", sum(succeeded(w) and w["end"] - w["begin"] > 5 * 10**8 for w in firsts))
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
            drill.saw("a token's reads at a balancer", "of a segment", ask_balancer("GET", segment.result()["key"]).status, 200)


@plan(nodes=3)
def write_through_haproxy(drill):
    """HAProxy refuses a token's writes. A server sleeps on them, and a front repeats them elsewhere. The keys are written again, and it wakes. Then it dies."""
    _write_through(drill, "haproxy")


@plan(nodes=3)
def write_through_nginx(drill):
    """The same, through nginx."""
    _write_through(drill, "nginx")
