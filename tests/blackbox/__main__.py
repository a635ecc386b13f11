"""Records what clients send to a Shardwright cluster and get back, and checks it against the promises."""

import argparse
import contextlib
import json
import os
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

import checks
import drills
import faults
import fan_out
import growth
import readback
import upkeep
import vault
import video
import workload
from cluster import Cluster
from recorder import Target, note
from report import report
from upgrade import Upgrade

WINDOW_NOTES = [f"{kind}-{edge}" for kind in ("no-majority", "minority-down", "set-down") for edge in ("begin", "end")]
DATA_FAULTS = [
    "fan_out_then_lose_the_holders", "kill_leader", "pause_leader", "kill_half_then_the_other", "lose_majority",
    "kill_all_and_damage",
]  # fmt: skip
DATA_CHECKS = [
    "durable", "unaltered", "survives", "linearizable", "conditions", "one_order", "refusals", "at_most_once", "no_false_404",
    "needs_majority", "recovers", "uploads", "copies", "batches", "follows", "large_segments", "usage", "posts",
    "versions", "locks", "tags", "quotas", "log_fields", "log_filters", "dates",
]  # fmt: skip
"""What `quick` and `peak` must exercise. Any check may find a violation."""


def target_of(options):
    if options.cluster:
        cluster = json.loads(Path(options.cluster).read_text())
        endpoints = [node["endpoint"] for node in cluster["nodes"]]
        data_dirs = [node.get("data_dir", "") for node in cluster["nodes"]]
        data_dirs += [drive for node in cluster["nodes"] for drive in node.get("drives", [])]
        local = all(map(os.path.isdir, data_dirs)) and all(e.startswith("127.") for e in endpoints)
        return Target(endpoints, cluster["access_key"], cluster["secret_key"], data_dirs if local else [])
    endpoints = [endpoint.removeprefix("http://") for endpoint in options.endpoints.split(",")]
    return Target(endpoints, os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"], [])


def serving(target):
    return list(filter(target.healthy, target.endpoints)) or target.endpoints


def load_of(options):
    return workload.Load(*(getattr(options, field) for field in workload.Load._fields))


def record(options):
    """Drive load, then read everything back. A file `stop` in the record, or Ctrl-C, ends the load early."""
    target = target_of(options)
    workload.begin_record(target, options.record)
    with workload.Running(target, options.record, load_of(options)), contextlib.suppress(KeyboardInterrupt):
        deadline = time.monotonic() + options.seconds
        while time.monotonic() < deadline and not (options.record / "stop").exists():
            time.sleep(0.2)
    if not options.no_finish:
        finish(options)


def finish(options):
    """The final phase alone: wait for the cluster to settle, then read the log and every live value."""
    readback.finish(target_of(options), options.record, options.settle_seconds, options.read_seconds)
    note(options.record, "finished")


def probe(options):
    """While at most F servers are down, insist on reading a sample of what was acknowledged."""
    target = target_of(options)
    readback.probe(target, options.record, serving(target), 120 if options.everything else 40, options.everything)


def spread(options):
    """While exactly F servers are down, write large values through the others."""
    target = target_of(options)
    with fan_out.writing(target, options.record, serving(target)):
        time.sleep(options.seconds)


def reread(options):
    """Once F of those others are down instead, insist on reading all that `spread` wrote."""
    target = target_of(options)
    fan_out.read_back(target, options.record, serving(target))


def ask(options):
    """Put a few requests to every server, and wait longer than the load does: long enough to be refused."""
    target = target_of(options)
    with readback.asking(target, options.record, target.endpoints):
        pass


def mark(options):
    """Tell the record that a fault made from outside is now in force, or is about to be lifted."""
    note(options.record, options.what)


def check(options):
    """Give a verdict per promise. Exits with 1 on a violation, 2 if a promise was not exercised, or 3 if the record is incomplete."""
    return report(options.record, may_be_interrupted=True)


def run(options):
    """Start a cluster on loopback, record it under faults, and check the record."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    if options.record.exists():
        raise SystemExit(f"{options.record} already exists")
    if options.grow and (options.sets > 1 or options.away):
        raise SystemExit("--grow cannot be combined with --sets or --away")
    if options.previous and options.away:
        raise SystemExit("--previous cannot be combined with --away")
    if not 1 <= options.at_once <= max(1, options.nodes // 2):
        raise SystemExit("--at-once must be from 1 to the number of failures that a set survives")
    with tempfile.TemporaryDirectory(prefix="shardwright-blackbox-", dir=options.data) as data:
        logs = Path(f"{options.record}-logs")
        settings = {**options.tuning, **(drills.UNCACHED if options.uncached else {}), **dict(s.split("=") for s in options.tune)}
        tuning = [f"{key}={setting}" for key, setting in settings.items()]
        directory = Path(data).resolve() / "cluster"
        first = options.previous or options.binary
        cluster = Cluster(first, directory, logs, options.sets, options.nodes, options.port, tuning, options.drives)
        try:
            cluster.start(*["--dedicated-voters"] * options.dedicated_voters)
            video_rate = video.highest_rate(cluster) if options.video is None else options.video
            workload.begin_record(cluster.target, options.record)
            load = workload.Running(cluster.target, options.record, load_of(options))
            keepers = vault.keeping(cluster.target, options.record, options.seed)
            with load, keepers, upkeep.watching(cluster, options.record), video.playing(cluster, options.record, video_rate):
                injector = faults.Faults(cluster, options.record, options.seed)
                if options.away and options.with_surplus:
                    injector.keep_holders_away(options.away, options.away_after)
                elif options.away:
                    injector.keep_away(options.away, options.away_after, options.seconds)
                else:
                    if options.previous:
                        Upgrade(injector, options.binary, options.at_once).run()
                    for size in options.grow:
                        injector.kill_leader()
                        injector.heal()
                        growth.grow(injector, size)
                    injector.inject(options.seconds, options.faults, options.whole_deck, options.openings)
                    if options.rot_last:
                        injector.corrupt()
                    injector.heal()
            readback.repeat_appends(cluster.target, options.record)
            readback.finish(cluster.target, options.record, options.settle_seconds, options.read_seconds)
            if options.dedicated_voters:
                injector.note_dedicated_voters()
            injector.read_all_from_a_bare_majority()
            injector.lose_too_many_disks()
            injector.note_false_alarms()
            note(options.record, "finished")
        except BaseException:
            print(f"the run broke off, so {options.record} is incomplete", file=sys.stderr)
            raise
        finally:
            cluster.stop()
    return report(options.record, options.required + ["video"] * bool(video_rate))


def quick(options):
    """A `run` of three or four minutes, for after a change to the data plane: five servers, its faults once each, beside live video."""
    return run(options)


def peak(options):
    """The faults of `quick` on 25 untuned servers, beside live video at the highest rate that they hold."""
    return run(options)


def drill(options):
    """As root, stage each drill on a small cluster of its own, and check its record."""
    return drills.run(options)


def parser():
    top = argparse.ArgumentParser(prog="python3 tests/blackbox", description=__doc__)
    commands = top.add_subparsers(required=True)
    sub, runs = {}, (run, quick, peak)
    for command in (*runs, drill, record, finish, probe, spread, reread, ask, mark, check):
        sub[command] = commands.add_parser(command.__name__, help=command.__doc__, description=command.__doc__)
        sub[command].add_argument("record", type=Path, help="the record's directory")
        sub[command].set_defaults(command=command)
    for command in (record, finish, probe, spread, reread, ask):
        where = sub[command].add_mutually_exclusive_group(required=True)
        where.add_argument("--cluster", help="a cluster.json")
        where.add_argument("--endpoints", help="HOST:PORT,... with the keys in the AWS_* variables")
    for command in (*runs, record):
        sub[command].add_argument("--seconds", type=float, default=120, help="of load")
        sub[command].add_argument("--seed", type=int, default=1)
        sub[command].add_argument("--processes", type=int, default=4)
        sub[command].add_argument("--threads", type=int, default=16, help="per process")
        sub[command].add_argument("--mb-per-s", type=float, default=50, help="the most segment bytes to offer")
        sub[command].add_argument("--live-mb", type=float, default=2100, help="segment bytes that are never deleted")
    for command in (*runs, record, finish):
        sub[command].add_argument("--settle-seconds", type=float, default=90, help="allowed for settling")
        sub[command].add_argument("--read-seconds", type=float, default=120, help="after which refusals are final")
    sub[record].add_argument("--no-finish", action="store_true", help="leave the final phase to `finish`")
    sub[probe].add_argument("--everything", action="store_true", help="every live value; only once the load has ended")
    sub[spread].add_argument("--seconds", type=float, default=15, help="let the next fault fall within them")
    sub[mark].add_argument("what", choices=WINDOW_NOTES)
    for command in (*runs, drill):
        sub[command].add_argument("--binary", default=Path(__file__).resolve().parents[2] / "target/release/shardwright")
        sub[command].add_argument("--data", help="where to put the servers' directories, which are removed afterwards")
    sub[drill].add_argument("--drills", nargs="+", choices=drills.NAMES, default=drills.NAMES, metavar="NAME")
    sub[drill].add_argument("--jobs", type=int, default=2, help="drills at once; each needs about a core")
    sub[drill].add_argument("--nodes", type=int, help="in each set, instead of each drill's own 3 or 5")
    sub[drill].add_argument("--seed", type=int, default=1)
    for command in runs:
        add_run_options(sub[command])
    sub[run].set_defaults(tuning=upkeep.TUNING, required=checks.USUAL, rot_last=False)
    # Rot counts as a failure for the rest of a run, so any earlier it would leave the other faults fewer victims.
    once = {"faults": DATA_FAULTS, "seconds": 0, "whole_deck": True, "rot_last": True, "required": DATA_CHECKS, "processes": 2}
    sub[quick].set_defaults(**once, tuning=upkeep.TUNING, nodes=5, video=20)
    sub[peak].set_defaults(**once, tuning={}, video=None)
    return top


def add_run_options(command):
    command.add_argument("--sets", type=int, default=1, help="each fault strikes all of them at once")
    command.add_argument("--nodes", type=int, default=25, help="in each set")
    command.add_argument("--grow", type=int, nargs="+", default=[], metavar="N", help="before the faults, replace the only set with one of each size")
    command.add_argument("--previous", type=Path, metavar="PROGRAM", help="begin with this release, and upgrade under faults")
    command.add_argument("--at-once", type=int, default=1, metavar="N", help="with --previous, restart this many together, as by racks")
    command.add_argument("--drives", type=int, default=0, help="for each server; their faults need at least 2")
    command.add_argument("--port", type=int, default=21000, help="the first of some hundreds; the tests use 12000 to 18499")
    command.add_argument("--faults", nargs="+", choices=faults.NAMES + faults.ON_REQUEST, default=faults.NAMES)
    command.add_argument("--whole-deck", action="store_true", help="when the time is up, deal the rest of the deck")
    command.add_argument("--openings", type=int, default=1, help="how often to deal the faults that precede the deck")
    command.add_argument("--uncached", action="store_true", help="so that only the disks can answer a read")
    command.add_argument("--tune", action="append", default=[], metavar="KEY=VALUE", help="overrides the checker's own")
    command.add_argument("--dedicated-voters", action="store_true", help="with several sets, the first holds no values")
    command.add_argument("--away", type=int, default=0, help="instead of the faults, keep this many of each set down")
    command.add_argument("--away-after", type=float, default=0, help="seconds of load before they go")
    command.add_argument("--with-surplus", action="store_true", help="they go after 15 s with F others down")
    command.add_argument("--video", type=float, default=0, metavar="MB/S", help="of `shardwright bench live`, beside the recorded load")


if __name__ == "__main__":
    arguments = parser().parse_args()
    if "seed" in arguments:
        print(f"--seed {arguments.seed}", file=sys.stderr)
        random.seed(arguments.seed)
    sys.exit(arguments.command(arguments))
