"""Runs one of the named workloads on a fresh cluster with meter.c preloaded, for `bench` and `slow-server`.

Versions are compared through these names: add workloads, but never change one.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import costs
import device
from launcher import HERE, TARGET, DidNotStart, Up, run

# For each name: the arguments of `shardwright bench`, and the field and the unit of the figure.
WORKLOADS = {
    "put-64k": ("put --size 64K --concurrency 512 --retain 2G --keep", "per_s", "writes/s"),
    "put-1m": ("put --size 1M --concurrency 128 --retain 2G --keep", "mb_per_s", "MB/s"),
    "put-4m": ("put --size 4M --concurrency 64 --retain 2G --keep", "mb_per_s", "MB/s"),
    "get-64k": ("get --size 64K --keys 16384 --concurrency 512 --keep", "per_s", "reads/s"),
    "get-64k-uniform": ("get --size 64K --keys 65536 --uniform --concurrency 512 --keep", "per_s", "reads/s"),
    "live": ("live --rate 50 --keep", "mb_per_s", "MB/s"),
    "live-search": ("live-search", "mb_per_s", "MB/s"),
    "live-import": ("live-import --rate 50 --keep", "mb_per_s", "MB/s"),
    "mix-64k": ("mix --rate 3000 --keep", "per_s", "writes/s"),
    "mix-64k-search": ("mix-search", "per_s", "writes/s"),
    "order": ("order --rate 50000 --keep", "per_s", "mutations/s"),
}


def variable(name, default):
    return os.environ.get(name) or default


def die(message):
    sys.exit(f"{sys.argv[0]}: {message}")


def tcp_segments_sent():
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def measure(name, arguments, inject=lambda cluster: None, environment=None):
    """Prints the report, the costs and the figure. `inject` is given the cluster just before the load begins."""
    for how in signal.SIGINT, signal.SIGTERM:
        signal.signal(how, lambda *_: sys.exit(130))
    built = str(TARGET / "release/shardwright")
    binary = variable("BENCH_BINARY", built)
    if not os.access(binary, os.X_OK):
        die(f"{binary} is missing: run `cargo build --release`")
    generator = variable("BENCH_GENERATOR", built if os.access(built, os.X_OK) else binary)
    # The default is not /tmp, which is often tmpfs and would make fsync free without anyone noticing.
    options = argparse.Namespace(binary=binary, dir=Path(variable("BENCH_DIR", TARGET)), port=variable("BENCH_PORT", 19000))

    # The library is not put with the data, because /dev/shm is often mounted so that nothing on it can be executed.
    scratch = Path(tempfile.mkdtemp(prefix="meter."))
    try:
        run("cc", "-O2", "-shared", "-fPIC", "-pthread", "-o", scratch / "meter.so", HERE / "meter.c", "-ldl")
        preload = ":".join(filter(None, [str(scratch / "meter.so"), os.environ.get("LD_PRELOAD")]))
        metered = {"LD_PRELOAD": preload, "BENCH_SAMPLES": str(scratch / "samples"), **(environment or {})}
        more = variable("BENCH_UP_ARGS", "").split()
        with Up(options, servers=int(variable("BENCH_NODES", 25)), init=more, environment=metered) as cluster:
            inject(cluster)
            _measure(cluster, name, generator, arguments, metered)
    except DidNotStart as error:
        print(error, file=sys.stderr)
        die("the cluster did not start")
    finally:
        shutil.rmtree(scratch)


def _measure(cluster, name, generator, arguments, metered):
    workload, field, unit = WORKLOADS[name]
    file_system, cores = run("stat", "-f", "-c", "%T", cluster.dir).strip(), run("nproc").strip()
    print(f"{name}: {len(cluster.nodes)} servers on {file_system}, {cores} cores", file=sys.stderr)
    segments = costs.sample(tcp_segments_sent)
    command = [generator, "bench", "--cluster", cluster.dir, *workload.split(), *arguments]
    load = cluster.spawn(command, stdout=subprocess.PIPE, text=True, env={**os.environ, **metered})
    output = load.communicate()[0]
    print(output, end="", flush=True)
    if load.returncode:
        die("the workload failed, so there is no figure")
    time.sleep(costs.LAST_SAMPLE_S)
    print()
    if device.exists(cluster.dir):
        print(f"the device then took {device.sustained_mb_per_s(cluster.dir):.0f} MB/s")
    samples = Path(metered["BENCH_SAMPLES"])
    costs.print_metered(costs.report_in(output), cluster.nodes, load.pid, samples, segments, field, unit)
