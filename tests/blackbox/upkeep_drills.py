"""Drills of an operator's everyday work, and of the faults and mistakes that can fall into it."""

import collections
import contextlib
import json
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import readback
from disk_drills import crc_change
from drill import READ_S, plan, wait_for
from operations import DRAIN_S
from recorder import succeeded
from restarts import FIRST_BYTES
from values import digest

RESERVE_BYTES = 256 << 20
FREEING_S = 90


def _leave_free(drill, free_bytes):
    """Another program's file takes the rest of every server's disk."""
    for node in drill.cluster.nodes.values():
        with open(Path(node["data_dir"], "filler"), "ab") as filler:
            disk = os.statvfs(node["data_dir"])
            os.posix_fallocate(filler.fileno(), 0, disk.f_bavail * disk.f_frsize - free_bytes)


@plan(nodes=3, has_own_disks=True, tuning={"reserve_bytes": RESERVE_BYTES, "merge_after_ms": 1000})
def fill_the_disks(drill):
    """Values are written until one is refused, and then the power fails. They are read and deleted, and writes must resume."""
    _leave_free(drill, RESERVE_BYTES + (150 << 20))
    reader, keys = drill.reader("filling", seconds=FREEING_S), []
    with reader.open() as recorder:
        for _ in range(500):
            line = recorder.put(drill.random.choice(reader.endpoints), f"keep/{recorder.new_value()}", 2_000_000)
            keys += [line["key"]] * succeeded(line)
            if line["status"] == 507:
                break
        drill.saw("puts to full disks", len(keys), line["status"], 507)
        drill.do("cut_power", drill.everyone)
        drill.do("restart", drill.everyone)
        drill.read_lasting(drill.everyone)
        for key in keys[::2]:
            drill.saw("deletes on full disks", key, reader.insist(recorder.delete, key)["status"], 204)
        drill.saw("puts after deletes", len(keys), len(drill.store(8, 2_000_000, seconds=FREEING_S)), 8)
    drill.destroy_disks_once_up()


def _take_every_block(path):
    with open(path, "ab") as filler:
        for size in (1 << 28, 1 << 24, 1 << 20, 1 << 16, 1 << 12):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
        os.fsync(filler.fileno())


@plan(has_own_disks=True, tuning={"merge_after_ms": 1000})
def take_the_last_blocks(drill):
    """Another program fills every disk to its last block, in the middle of writes. The power fails, and all start on full disks."""
    victims = []
    for _ in range(3):
        drill.felt("values stored", len(drill.store(60, 400_000)))
        fillers = [Path(node["data_dir"], "filler") for node in drill.cluster.nodes.values()]
        with ThreadPoolExecutor(len(fillers) + 1) as pool:
            pool.submit(drill.store, 60, 400_000, seconds=5)
            list(pool.map(_take_every_block, fillers))
        drill.note_exits()
        drill.do("cut_power", drill.everyone)
        drill.do("restart", drill.everyone)
        time.sleep(5)
        for filler in fillers:
            filler.unlink()
        with drill.operator():
            drill.demand_service("disks that had been full", drill.everyone)
        victims = drill.destroy_disks_once_up(sparing=victims)


@plan(has_own_disks=True, tuning={"merge_after_ms": 1000})
def cut_the_power_during_repairs(drill):
    """F servers lose their disks. The power fails during their repair, and again the moment that they are up. Then F others are lost."""
    victims = []
    for _ in range(3):
        drill.felt("values stored", len(drill.store(80, 400_000)))
        victims = drill.pick(drill.tolerated, sparing=victims)
        drill.do("kill", victims)
        drill.damage("wipe", victims)
        wait_for(lambda: any(map(drill.cluster.count_segments, victims)), READ_S)
        drill.do("cut_power", drill.everyone)
        drill.do("restart", drill.everyone)
        others = drill.random.sample(drill.others(victims), drill.tolerated)
        with drill.operator():
            is_up = drill.wait_up()
        if is_up:
            drill.do("cut_power", drill.everyone)
            drill.do("restart", drill.others(others))
            with drill.operator():
                drill.read_lasting(drill.others(others))
            drill.do("restart", others)


@plan(nodes=3, sets=2, has_own_disks=True)
def drain_and_think_again(drill):
    """Set 0's drain is ordered and called off again and again, while the power fails and clocks are wrong. Then both sets are drained at once."""
    order = lambda method, number: drill.call(drill.everyone, method, f"/shardwright/sets/{number}/drain").status
    for _ in range(4):
        drill.felt("values stored", len(drill.store(60, 300_000, drill.voters)))
        drill.cluster.shift_clock(drill.await_leader(), drill.random.choice([-600, 600]))
        for method in ("PUT", "PUT", "DELETE", "DELETE", "PUT"):
            drill.saw("drains and cancellations", method, order(method, 0), 204)
            time.sleep(drill.random.uniform(0, 0.3))
        drill.do("cut_power", drill.everyone)
        drill.do("restart", drill.everyone)
        drill.saw("drains of the last set", 1, order("PUT", 1), 409)
        drill.saw("drains and cancellations", "DELETE", order("DELETE", 0), 204)
        for server in drill.everyone:
            drill.cluster.shift_clock(server, 0)
    with ThreadPoolExecutor(2) as pool:
        statuses = list(pool.map(order, ["PUT"] * 2, [0, 1]))
    drill.saw("racing drains", statuses, sorted(statuses), [204, 409])
    number = statuses.index(204)
    wait_for(lambda: drill.set_status(number).get("phase") in ("voting", "removed"), DRAIN_S)
    drill.saw("drains that ended", number, drill.set_status(number).get("phase"), ["voting", "removed"][number])
    if number:
        drill.await_exits("drained", drill.sets[1])
        drill.cluster.forget(drill.sets.pop())
        drill.everyone = drill.voters
        drill.tell_clients()


@plan(tuning={"compaction_slack_bytes": 0})
def abandon_large_uploads(drill):
    """One gateway dies and one sleeps, each in the middle of uploads. The others must free the shares before either is back."""
    gateways = drill.random.sample(drill.everyone, 2)
    shares = [Path(drill.cluster.nodes[server]["data_dir"], "shares") for server in drill.others(gateways)]
    used = lambda: sum(map(readback.allocated_bytes, shares))
    before, keys = used(), [f"trickled/{n}" for n in range(20)]
    with drill.trickling(keys, gateways):
        drill.felt("uploads with shares on disk", wait_for(lambda: used() - before > len(keys) * FIRST_BYTES * 0.7, READ_S))
        drill.do("kill", gateways[:1])
        drill.do("pause", gateways[1:])
        peak = used()
        is_freed = wait_for(lambda: used() - before < (peak - before) / 2, FREEING_S)
        drill.saw("abandoned shares freed", [before, peak, used()], is_freed, True)
        drill.do("resume", gateways[1:])


@plan(nodes=3, sets=2)
def stop_during_uploads(drill):
    """Each server in turn is told to stop in the middle of uploads, which it must finish."""
    for server in drill.everyone:
        keys = [f"trickled/{server}-{n}" for n in range(2)]
        with drill.trickling(keys, [server]):
            time.sleep(1)
            drill.do("terminate", [server])
            time.sleep(2)
        drill.await_exits("stopped", [server])
        drill.do("restart", [server])
        drill.felt("restarts", drill.wait_up())
        with drill.reader("probe").open() as recorder:
            for key in keys:
                drill.saw("uploads at a stopping server", key, recorder.get(drill.endpoint(server), key)["status"], 200)


def _digests(directory):
    return {path: digest(path.read_bytes()) for path in Path(directory).rglob("*") if path.is_file()}


def _alter_version(path):
    """By 64, or back again. It is the last byte of a frame whose header has its own checksum at 0, and its body's at 10."""
    frame, body = path.read_bytes(), b"\x40"
    header = crc_change(body).to_bytes(len(frame) - 11, "little")
    flipped = crc_change(header).to_bytes(10, "little") + header + body
    path.write_bytes(bytes(a ^ b for a, b in zip(frame, flipped)))


def _expect_refusal(drill, kind, verb, config, directory, word):
    before, done = _digests(directory), drill.command(verb, "--config", config, seconds=15)
    outcome = [done.returncode, word in done.stderr, _digests(directory) == before]
    drill.saw(kind, [verb, word, done.stderr[-300:]], outcome, [1, True, True])


@plan(nodes=3)
def start_on_the_wrong_files(drill):
    """A server is given another's directory, or parts of it, a version from the future, and configurations with mistakes. Each is formatted too."""
    drill.felt("values stored", len(drill.store(20, 200_000)))
    drill.do("kill", drill.everyone)
    own, foreign = (Path(drill.cluster.nodes[server]["data_dir"]) for server in (0, 1))
    config = Path(drill.cluster.nodes[0]["config"])
    drill.cluster.back_up(0)
    for part in ("", "raft", "index", "shares"):
        shutil.rmtree(own / part)
        shutil.copytree(foreign / part, own / part)
        _expect_refusal(drill, "starts on another server's files", "node", config, own / part, "belongs to server 1")
        _expect_refusal(drill, "formats of used directories", "format", config, own, "")
        drill.cluster.restore_files(0)
        drill.cluster.back_up(0)
    _alter_version(own / "version")
    _expect_refusal(drill, "starts on an unknown version", "node", config, own, "version")
    _alter_version(own / "version")
    mistaken, text = config.with_name("mistaken.toml"), config.read_text()
    mistaken.write_text(re.sub(r'(?m)^cluster = ".*"', 'cluster = "0123456789abcdef"', text))
    _expect_refusal(drill, "starts on another cluster's files", "node", mistaken, own, "cluster")
    settings = ["cash_bytes = 1", "election_timeout_ms = 1", "history_bytes = 1", "idempotency_keys = -5", "link_mbit = -1", 'merge_after_ms = "1 GiB"']
    files = {setting: f"{text}{setting}\n" for setting in settings}
    files |= {setting: f"{setting}\n{text}" for setting in ('colour = "red"', 'monitor_tokens = "a"', "delay_ms = -1.0")}
    for setting, whole in files.items():
        key = setting.split()[0]
        mistaken.write_text(re.sub(rf"(?m)^{key} = .*\n", lambda line: line[0] * (line[0] == f"{setting}\n"), whole))
        _expect_refusal(drill, "mistaken configurations", "node", mistaken, own, key)
    drill.do("restart", drill.everyone)


@plan(nodes=3)
def lay_out_unsafely(drill):
    """Sets are planned with two of three servers in one host, rack or zone. None of those servers is started."""
    subprocess.run(["ip", "address", "add", "192.0.2.0/24", "dev", "lo"], check=True)
    directory = drill.cluster.directory.with_name("planned")
    host = lambda number, zone, rack: f"192.0.2.{number}" + f" zone={zone}" * bool(zone) + f" rack={rack}" * bool(rack)
    unsafe = {
        "host": [host(21, "", ""), host(21, "", ""), host(22, "", "")],
        "rack": [host(21, "", 1), host(22, "", 1), host(23, "", 2)],
        "zone": [host(21, "a", 1), host(22, "a", 2), host(23, "b", 1)],
    }
    plan_with = lambda *words: drill.command("cluster", *words, "--dir", directory).returncode
    for kind, hosts in unsafe.items():
        drill.saw("unsafe layouts", ["init", kind], [plan_with("init", "--hosts", ",".join(hosts)), len(_digests(directory))], [1, 0])
    hosts = [host(1 + n, "aabbcc"[n], n + 1) for n in range(6)]
    drill.felt("layouts that needed another order", plan_with("init", "--nodes", 3, "--hosts", ",".join(hosts)) == 0)
    nodes, before = json.loads((directory / "cluster.json").read_text())["nodes"], _digests(directory)
    zone_of = lambda node: "aabbcc"[int(node["endpoint"].split(":")[0].rpartition(".")[2]) - 1]
    drill.saw("servers of a set in a zone", "init", max(collections.Counter((node["set"], zone_of(node)) for node in nodes).values()), 1)
    for words in (("add-set", "--hosts", ",".join(unsafe["zone"])), ("replace", 0, "--force", "--host", host(21, zone_of(nodes[1]), 9))):
        drill.saw("unsafe layouts", words, [plan_with(*words), _digests(directory) == before], [1, True])
    drill.saw("safe layouts", "replace", plan_with("replace", 0, "--force", "--host", host(21, "d", 9)), 0)
