"""Runs each drill in a process and a record of its own, and gives one verdict for each."""

import contextlib
import json
import multiprocessing
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

import backup_drills  # noqa: F401. Importing these enters their drills in `PLANS`.
import balancer_drills  # noqa: F401
import disk_drills  # noqa: F401
import front_drills  # noqa: F401
import identity_drills  # noqa: F401
import origin_drills  # noqa: F401
import quorum_drills  # noqa: F401
import readback
import request_drills  # noqa: F401
import restore_drills  # noqa: F401
import sandbox
import security_drills  # noqa: F401
import server_drills  # noqa: F401
import stream_drills  # noqa: F401
import time_drills  # noqa: F401
import upkeep_drills  # noqa: F401
import vault_drills  # noqa: F401
import workload
from drill import PLANS, READ_S, Drill
from finding import NOT_EXERCISED, PASSED, VIOLATED
from recorder import note
from report import report

NAMES = list(PLANS)
UNCACHED = {"cache_bytes": 0, "recent_bytes": 0}
SETTLE_S = 60


def stage(name, options):
    plan, record = PLANS[name], options.record / name
    tuning = [f"{key}={setting}" for key, setting in {**UNCACHED, **plan.tuning}.items()]
    sandbox.enter()
    with tempfile.TemporaryDirectory(prefix="shardwright-drill-", dir=options.data) as data, contextlib.ExitStack() as cleanups:
        layout = plan.sets, options.nodes or plan.nodes, 21000, tuning, plan.drives
        cluster = sandbox.Sandbox(options.binary, Path(data).resolve() / "cluster", Path(f"{record}-logs"), *layout)
        cluster.has_own_disks = plan.has_own_disks
        cleanups.callback(cluster.stop)
        cluster.start(*plan.options)
        workload.begin_record(cluster.target, record)
        drill = Drill(cluster, record, options.seed)
        drill.cleanups = cleanups
        with workload.Running(cluster.target, record, workload.Load(options.seed, 1, 2, 0.5, 2), fill_s=0, light=plan.has_light_load):
            time.sleep(1)
            afterwards = plan.stage(drill)
            drill.heal()
        readback.finish(cluster.target, record, SETTLE_S, READ_S)
        if afterwards:
            afterwards()
        drill.note_exits()
        drill.note_false_alarms()
        note(record, "drilled")


def _stage_and_check(name, options):
    with open(options.record / f"{name}.txt", "w") as output:
        for stream in (sys.stdout, sys.stderr):
            os.dup2(output.fileno(), stream.fileno())
    try:
        stage(name, options)
    finally:
        report(options.record / name)


def verdict(promises):
    """Every check may find a violation, but only `drills` says whether this one struck as it should."""
    violated = [name for name, found in promises.items() if found["verdict"] == VIOLATED]
    return (VIOLATED if violated else promises.get("drills", {}).get("verdict", NOT_EXERCISED)), violated


def _tell(record, took_s):
    path = record / "report.json"
    promises = json.loads(path.read_text())["promises"] if path.exists() else {}
    found, violated = verdict(promises)
    has_ended = path.exists() and '"drilled"' in (record / "notes.jsonl").read_text()
    print(f"{record.name:32} {found:14} {took_s:4.0f} s  {', '.join(violated)}{'' if has_ended else ' (it broke off)'}", flush=True)
    return found


def run(options):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    options.record.mkdir(parents=True)
    waiting, running, verdicts = options.drills[::-1], {}, set()
    try:
        while waiting or running:
            while waiting and len(running) < options.jobs:
                process = multiprocessing.get_context("fork").Process(target=_stage_and_check, args=(waiting[-1], options))
                process.start()
                running[process] = waiting.pop(), time.monotonic()
            time.sleep(0.2)
            for process in [process for process in running if not process.is_alive()]:
                name, began = running.pop(process)
                verdicts.add(_tell(options.record / name, time.monotonic() - began))
    finally:
        for process in running:
            process.terminate()
    return 1 if VIOLATED in verdicts else 0 if verdicts == {PASSED} else 2
