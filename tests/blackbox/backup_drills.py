"""Drills of the mirror, of copies of a cluster, and of disasters.

A disaster is beyond the promises that most checks make, so what follows one is kept in notes and not among the requests.
"""

import contextlib
import itertools
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import features
import readback
from client import Client
from disk_drills import SMALL_VOLUMES
from drill import READ_S, plan, wait_for
from recorder import LOG, Recorder, note, read_meta, succeeded
from sandbox import Sandbox
from values import MIN_BYTES, digest, value

CATCH_UP_S = 60
"""After a crash the mirror stands still for 30 s."""
ATTEMPTS = 10


class Mirror:
    def __init__(self, drill):
        self.drill, home = drill, drill.cluster.directory.parent
        self.bucket, self.state = read_meta(drill.directory)["bucket"], home / "mirror"
        self.copy = Sandbox(drill.cluster.binary, home / "copy", drill.cluster.logs / "copy", 1, 1, 30000, [])
        drill.cleanups.callback(self.copy.stop)
        self.copy.start()
        self.words = ["mirror", self.bucket, "--to-cluster", self.copy.directory, "--state", self.state]

    def start(self):
        return self.drill.cluster.spawn("mirror", *self.words, "--cluster", self.drill.cluster.directory)

    def once(self, seconds=CATCH_UP_S):
        return self.drill.command(*self.words, "--once", "--cluster", self.drill.cluster.directory, seconds=seconds).returncode

    def complete(self):
        with contextlib.suppress(FileNotFoundError):
            return json.loads((self.state / "progress.json").read_text()).get("complete")

    def contents(self):
        """Each key's ETag."""
        objects = []
        with Recorder(self.copy.target, self.copy.directory, self.bucket, "copy", READ_S) as recorder:
            while succeeded(page := recorder.list(self.copy.target.endpoints[0], "", objects[-1][0] if objects else "")):
                objects += page["objects"]
                if not page["truncated"]:
                    return {key: etag for key, etag, _ in objects}
        raise RuntimeError(f"the copy cannot be listed: {page}")

    def compare(self):
        if complete := self.complete():
            note(self.drill.directory, "mirrored", complete=complete, copy=self.contents())

    def expect_no_change(self, after):
        before = self.contents()
        self.once(seconds=15)
        now = self.contents()
        changed = sorted(key for key in before if now.get(key) != before[key])
        note(self.drill.directory, "mirror-misled", after=after, held=len(before), changed=changed[:20])


@plan(nodes=3)
def mirror_under_faults(drill):
    """The source's leader, the destination and the mirror are struck in turn. One object has a header that is not ASCII."""
    mirror = Mirror(drill)
    process = mirror.start()
    drill.felt("mirrors that began", bool(wait_for(mirror.complete, READ_S)))
    for strike in (drill.kill_leader, partial(mirror.copy.pause, [0]), process.kill):
        mirror.compare()
        strike()
        time.sleep(2)
        mirror.copy.resume([0])
        time.sleep(2)
    mirror.compare()
    with drill.reader("stored").open() as recorder:
        named = recorder.put(drill.endpoint(0), "keep/named", 1000, headers={"content-disposition": "caf\xe9"})
    drill.felt("objects with such a header", succeeded(named))

    def catch_up():
        note(drill.directory, "mirrored", at_rest=True, status=mirror.once(), copy=mirror.contents())

    return catch_up


@plan(nodes=3)
def mirror_a_new_source(drill):
    """The source is lost and created again at its addresses, with an empty bucket and a trimmed log. The copy must stay."""
    mirror = Mirror(drill)
    drill.store(20, 10_000)

    def lose_the_source():
        drill.felt("mirrors that caught up", mirror.once() == 0)
        old = drill.cluster
        old.stop()
        shutil.rmtree(old.directory)
        new = drill.cluster = Sandbox(old.binary, old.directory, old.logs, old.sets, old.size, old.first_port, old.tuning)
        drill.cleanups.callback(new.stop)
        new.start()
        drill.target = new.target
        drill.call(drill.everyone, "PUT", f"/{mirror.bucket}")
        batch = b"<Delete>%s</Delete>" % (b"<Object><Key>other</Key></Object>" * 1000)
        for _ in range(mirror.complete() // 1000 + 2):
            drill.call(drill.everyone, "POST", f"/{mirror.bucket}", query={"delete": ""}, body=batch)
        trimmed = drill.call(drill.everyone, "DELETE", "/shardwright/log", query={"before": 10**9})
        drill.felt("logs trimmed", trimmed.status in (200, 204))
        mirror.expect_no_change("a new source")

    return lose_the_source


@plan(nodes=3, sets=2, options=("--dedicated-voters",))
def recover_from_one_voter(drill):
    """The survivor has a write that never committed, and lacks some that did. The mirror has those, and its state is far behind."""
    mirror = Mirror(drill)
    process = mirror.start()
    wait_for(mirror.complete, READ_S)
    process.terminate()
    process.wait()
    shutil.copytree(mirror.state, f"{mirror.state}-early")
    doubtful, overwritten = (write["key"] for write in drill.store(2, 300_000))
    drill.store(1200, 100)
    return partial(_recover, drill, mirror, doubtful, overwritten)


@plan(nodes=3, sets=2, options=("--dedicated-voters",))
def replay_after_a_recovery(drill):
    """The survivor has a write that never committed, and its bytes are whole. The lost history gave its position away, and withdrew rights."""

    def recover():
        reader, rights = drill.reader("before"), []
        bucket, body = reader.meta["bucket"], value("replayed", 1_400_000)
        with Recorder(drill.target, drill.cluster.directory, bucket, "aside") as recorder:
            grants = [reader.insist(features.grant, recorder, kind, rights) for kind in ("key", "token", "opening")]
            for right in rights:
                drill.call(drill.everyone, "PUT", f"/{bucket}/{right.prefix}value", body=b"guarded")

            def try_rights(when, *documented):
                for server, right in itertools.product(drill.everyone, rights):
                    answer = drill.call([server], "GET", f"/{bucket}/{right.prefix}value", credential=right.credential)
                    drill.saw(f"rights {when}", [server, len(right.credential)], answer.status, *documented)

            survivor = _log_without_committing(drill, f"/{bucket}/replayed", body)
            lost = [s for s in drill.voters if s != survivor]
            # Without its holders, the lost history cannot free the write's bytes.
            drill.do("kill", drill.sets[1])
            drill.do("restart", lost)
            lacked = [int(drill.call(lost, "DELETE", f"/{bucket}/absent").headers["x-shardwright-position"]) for _ in range(3)]
            reader = drill.reader("before", lost)
            drill.felt("rights withdrawn", sum(succeeded(reader.insist(features.revoke, recorder, granted)) for granted in grants))
        words = "cluster", "recover", "--dir", drill.cluster.directory, "--yes"
        drill.saw("recoveries beside voters that serve", lost, drill.command(*words, "--from", survivor, "--fenced").returncode, 1)
        drill.do("kill", lost)
        for server in lost:
            drill.cluster.wipe(server)
        drill.felt("recoveries", drill.command(*words).returncode == 0)
        drill.do("restart", drill.everyone)
        drill.harms.update(dict.fromkeys(drill.sets[1], "a recovery"))
        with drill.supervising():
            wait_for(lambda: all(map(drill.target.healthy, drill.target.endpoints)), CATCH_UP_S)
            answer = drill.call(drill.everyone, "GET", f"/{bucket}/replayed")
            got = [digest(answer.body), int(answer.headers.get("x-shardwright-position", 0)) > max(lacked)]
            drill.saw("replays at new positions", answer.status, got, [digest(body), True])
            _note_the_gap(drill, bucket, lacked)
            try_rights("after a recovery", 401, 403)
            drill.felt("confirmations", drill.ask("key", "confirm", "--all").returncode == 0)
            time.sleep(5)
            try_rights("once confirmed", 200)

    return recover


def _is_stored(drill, body):
    for server in drill.sets[1]:
        for path in Path(drill.cluster.nodes[server]["data_dir"], "shares").rglob("*.segment"):
            with contextlib.suppress(FileNotFoundError):
                if body[:MIN_BYTES] in path.read_bytes():
                    return True
    return False


def _has_logged(drill, server, body):
    with contextlib.suppress(FileNotFoundError):
        return any(bytes.fromhex(digest(body)) in path.read_bytes() for path in Path(drill.cluster.nodes[server]["data_dir"], "raft").iterdir())


def _log_without_committing(drill, path, body):
    """Kills the voters, and returns the one that led. It dies as soon as it has the put, which the others hear of but cannot write."""
    for _ in range(ATTEMPTS):
        leader = drill.await_leader()
        drill.call([leader], "PUT", f"{path}-warm", body=value("warm", len(body)))
        for server in set(drill.voters) - {leader}:
            drill.cluster.hang(server, Path(drill.cluster.nodes[server]["data_dir"], "raft"))
        # They stay in the sync of this write, and so never begin the next.
        drill.call(drill.sets[1], "DELETE", f"{path}-absent", seconds=0.1)
        with ThreadPoolExecutor(1) as pool:
            put, deadline = pool.submit(drill.call, [leader], "PUT", path, seconds=1, body=body), time.monotonic() + 1
            while not _has_logged(drill, leader, body) and time.monotonic() < deadline:
                time.sleep(0.002)
            drill.cluster.kill([leader])
        drill.saw("puts that only the leader could log", path, put.result().status, None, 503)
        drill.do("kill", drill.voters)
        drill.cluster.cure()
        if [s for s in drill.voters if _has_logged(drill, s, body)] == [leader]:
            return leader
        drill.do("restart", drill.voters)
    raise SystemExit("no leader has logged the put")


def _note_the_gap(drill, bucket, lacked):
    """`lacked` has the positions of the lost history's writes."""
    lines = drill.call(drill.everyone, "GET", LOG, query={"from": 1, "limit": 10**6}).body.splitlines()
    lines = [json.loads(line) for line in lines]
    gaps = [(before, line) for before, line in zip(lines, lines[1:]) if line["position"] != before["position"] + 1]
    drill.saw("gaps in the log", "after a recovery", [[line["op"], line.get("lost_from", 0) - before["position"]] for before, line in gaps], [["recover", 1]])
    doubted = [line["lost_from"] for line in lines if line["op"] == "recover"]
    drill.saw("positions from which readers must read again", lacked, [position <= min(lacked) for position in doubted], [True])
    drill.saw("positions given twice", lacked, [line for line in lines if line["position"] in lacked], [])
    for replay in (line for line in lines if "was" in line):
        answer = drill.call(drill.everyone, "GET", f"{LOG}/{replay['was']}")
        got = [answer.status, answer.status == 410 and json.loads(answer.body).get("position")]
        drill.saw("old positions of replays", replay, got, [410, replay["position"]])
    for server, position in itertools.product(drill.everyone, lacked):
        answers = drill.call([server], "GET", LOG, query={"from": position + 1}), drill.call([server], "GET", f"{LOG}/{position}")
        drill.saw("readers of lost lines", [server, position], [answer.status for answer in answers], [410, 410])
    position = drill.call(drill.everyone, "PUT", f"/{bucket}/afterwards", body=b"new").headers["x-shardwright-position"]
    drill.saw("positions beyond the lost ones", position, int(position) > max(lacked), True)


def _recover(drill, mirror, doubtful, overwritten):
    reader = drill.reader("before")
    wanted = {e["key"]: [e["etag"]] for e in readback.live_entries(reader.log(reader.meta["first"])) if "key" in e}
    body = value("doubtful", 1_400_000)
    wanted[doubtful].append(digest(body))
    survivor = _log_without_committing(drill, f"/{mirror.bucket}/{doubtful}", body)
    lost = [s for s in drill.voters if s != survivor]
    drill.felt("writes that never committed", _is_stored(drill, body))
    drill.do("restart", lost)
    answers = [drill.call(lost, "PUT", f"/{mirror.bucket}/{overwritten}", body=b"new") for _ in range(2)]
    lacked = [int(answer.headers["x-shardwright-position"]) for answer in answers if answer.status == 200]
    drill.felt("writes that the survivor lacks", len(lacked))
    drill.felt("mirrors that caught up", mirror.once() == 0)
    wait_for(lambda: time.sleep(1) or not _is_stored(drill, body), CATCH_UP_S)
    drill.do("kill", lost)
    for server in lost:
        drill.cluster.wipe(server)
    drill.felt("recoveries", drill.command("cluster", "recover", "--dir", drill.cluster.directory, "--yes").returncode == 0)
    drill.do("restart", drill.voters)
    drill.harms.update(dict.fromkeys(drill.sets[1], "a recovery"))
    with drill.supervising():
        wait_for(lambda: all(map(drill.target.healthy, drill.target.endpoints)), CATCH_UP_S)
        deadline = time.monotonic() + READ_S
        for key in sorted(wanted, key=lambda key: key in (doubtful, overwritten)):
            answer = drill.call(drill.everyone, "GET", f"/{mirror.bucket}/{key}", max(3, min(10, deadline - time.monotonic())))
            listed = answer.status != 200 and key in drill.ask("lost").stdout
            facts = {"status": answer.status, "got": digest(answer.body), "listed": listed, "freed": key == overwritten}
            note(drill.directory, "recovered", key=key, wanted=wanted[key], **facts)
            if key == doubtful:
                # An entry's bytes stay in the log's files even if it has been replaced, so only its fate shows that it was there.
                is_undone = any("write_undone" in (drill.cluster.logs / f"node-{s}.log").read_text() for s in drill.voters)
                drill.felt("such writes that the recovery met", is_undone or answer.body == body or answer.status != 200)
            if answer.status != 200 and key not in (doubtful, overwritten):
                break
        _note_the_gap(drill, mirror.bucket, lacked)
        shutil.rmtree(mirror.state)
        shutil.move(f"{mirror.state}-early", mirror.state)
        mirror.expect_no_change("a recovery")


@plan(nodes=3)
def start_a_copy_of_the_cluster(drill):
    """Every server has moved at some time. A copy of them all starts with other addresses, and keys are deleted in the copy."""
    cluster = drill.cluster
    for server in drill.everyone:
        drill.do("kill", [server])
        cluster.replace(server)
        drill.tell_clients()
        drill.do("restart", [server])
        drill.wait_up()
    writes = drill.store(9, 10_000)
    drill.do("kill", drill.everyone)
    copies = [cluster.copy_machine(server, "127.0.0.1:") for server in drill.everyone]
    drill.do("restart", drill.everyone)
    drill.wait_up()
    processes = [cluster.spawn("copy", "node", "--config", copy["config"]) for copy in copies]
    time.sleep(4)
    client, bucket = Client(drill.target.access_key, drill.target.secret_key, 2), read_meta(drill.directory)["bucket"]
    answers = [client.request(drill.random.choice(copies)["endpoint"], "DELETE", f"/{bucket}/{w['key']}") for w in writes]
    drill.felt("deletes that reached the copy", sum(answer.sent for answer in answers))
    time.sleep(3)
    for process in processes:
        process.kill()


@plan(drives=1, tuning={**SMALL_VOLUMES, "request_timeout_ms": 1000})
def lose_too_many_drives(drill):
    """F+1 servers lose their only drive. `lost` must list the values that cannot be read, and no others."""
    keys = [write["key"] for write in drill.store(48, 50_000)]

    def lose_them():
        lost = drill.all_drives_of(drill.random.sample(drill.voters, drill.tolerated + 1))
        drill.destroy(lost)
        drill.await_state(lost, "failed")
        for server, drive in lost:
            drill.cluster.add_drive(server, drive)
        drill.await_state(lost, "up")
        time.sleep(5)
        listing, bucket = drill.ask("lost").stdout.split(), read_meta(drill.directory)["bucket"]
        drill.felt("values listed", sum(f"{bucket}/{key}" in listing for key in keys))
        with ThreadPoolExecutor(16) as pool:
            answers = pool.map(lambda key: drill.call(drill.everyone, "GET", f"/{bucket}/{key}", seconds=4), keys)
            for key, answer in zip(keys, answers):
                note(drill.directory, "after-losses", key=key, status=answer.status, listed=f"{bucket}/{key}" in listing)

    time.sleep(5)
    return lose_them
