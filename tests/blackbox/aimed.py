"""Faults that sit exactly on the fault bound, where random ones seldom fall."""

import contextlib
import random
import threading
import time

import background
import readback
from client import Client
from recorder import note
from values import MIN_BYTES

PATIENCE_S = 5
"""A server looks for its files for this long before it asks to rejoin."""
UNREADABLE_FILES = 16
"""With so many at once, the runbook says that a server stops."""
SMALL_WRITERS = 48
SMALL_KEYS = 500


class Aimed:
    """A part of `Faults`, whose ways of choosing and striking it uses."""

    def restore_an_old_disk(self):
        """One of the F+1 holders forgets the latest writes. With the F that were away, it is a majority."""
        absent, old = self.write_with_a_bare_majority()
        self.do("pause", old)
        for server in old:
            self.cluster.back_up(server)
        with self.window("old-disk"):
            self.do("resume", old)
            self.write_and_crash(absent)
        self.start_the_ignorant_first("restore", old, absent)

    def rot_the_end_of_a_log(self):
        """The same, with a flipped bit that could be taken for a write which the crash tore."""
        absent, harmed = self.write_with_a_bare_majority()
        with self.window("rotten-log"):
            self.write_and_crash(absent)
        self.start_the_ignorant_first("rot_log", [s for s in harmed if s in self.voters], absent)

    def write_with_a_bare_majority(self):
        """Returns the F of each set that are away, and one of each set's others."""
        absent = self.pick(self.tolerated)
        self.do("kill", absent)
        self.write_without(absent)
        return absent, self.pick(1, sparing=absent)

    def write_without(self, absent):
        present = [self.endpoint(s) for s in self.everyone if s not in absent]
        readback.write_through(self.target, self.directory, self.random.sample(present, 2), present)

    def write_and_crash(self, absent):
        self.write_without(absent)
        time.sleep(self.random.uniform(0, 0.2))
        self.do("kill", [s for s in self.everyone if s not in absent])

    def start_the_ignorant_first(self, harm, harmed, absent):
        """The sound holders follow well within the silence limit, so they do not count as down."""
        self.damage(harm, harmed, along_with=absent)
        time.sleep(self.random.choice([0, 1]))
        self.do("restart", [s for s in self.everyone if s not in absent and s not in harmed])
        self.expect_service()

    def start_without_indexes(self):
        """Every voter starts once before the volume with its index is mounted."""
        self.do("kill", self.voters)
        with self.window("no-index"), self.window("no-majority"):
            for server in self.voters:
                self.cluster.set_aside(server, "index")
            self.do("restart", self.voters)
            time.sleep(PATIENCE_S + 3)
            self.do("kill", self.voters)
        for server in self.voters:
            self.cluster.put_back(server, "index")
        self.do("restart", self.voters)
        self.expect_service()

    def forbid_all_shares(self):
        """No server can open its shares for a while, and clients ask for them meanwhile."""
        reader = readback.Reader(self.target, self.directory, "forbidden", self.target.endpoints, 10)
        lasting = [e for e in readback.live_entries(reader.log(reader.meta["first"])) if e.get("size", 0) > 50_000]
        before = self.counts("damaged_shares_total", self.everyone)
        with self.window("no-shares"):
            self.do("forbid_shares", self.everyone)
            reader.deadline = time.monotonic() + 4
            reader.values(self.random.sample(lasting, min(400, len(lasting))))
            time.sleep(3)
            overwhelmed = [s for s in self.everyone if self.cluster.count_segments(s) >= UNREADABLE_FILES]
            self.harms.update(dict.fromkeys(overwhelmed, "unreadable files"))
            failed_reads = self.rise("damaged_shares_total", before)
            stopped = sum(not self.cluster.running(server) for server in self.everyone)
            note(self.directory, "forbidden", failed_reads=failed_reads, stopped=stopped)
            self.do("permit_shares", self.everyone)
        self.expect_service()
        self.harms = {server: harm for server, harm in self.harms.items() if harm != "unreadable files"}

    def find_a_lost_disk(self):
        """F+1 voters start on empty disks. One of them gets its own back, which leaves F lost.

        That happens once before they have asked to rejoin, and once after.
        """
        self.find_a_lost_disk_after(self.random.uniform(1, 2.5))
        self.find_a_lost_disk_after(PATIENCE_S + self.random.uniform(1, 2.5))

    def find_a_lost_disk_after(self, seconds):
        victims = self.random.sample(self.voters, self.tolerated + 1)
        found = victims[0]
        self.do("kill", victims)
        with self.window("found-disk"), self.window("no-majority"):
            self.cluster.back_up(found)
            self.damage("wipe", victims)
            time.sleep(seconds)
            self.do("kill", [found])
        self.damage("restore", [found])
        self.expect_service()

    def expect_service(self):
        """Nothing but `node` may be needed to end the fault."""
        self.heal()
        self.write_without([])
        readback.probe(self.target, self.directory, self.target.endpoints)
        statuses = filter(None, map(self.target.status, self.target.endpoints))
        diverged = any("diverged" in (status.get("problem") or "") for status in statuses)
        note(self.directory, "aftermath", unrepaired=sorted(self.unrepaired), diverged=diverged)

    def strike_during_small_writes(self):
        """Servers die or pause while the others take many small writes, which share packs."""
        for stop, go_on in [("kill", "restart"), ("pause", "resume")] * 2:
            victims = self.pick(self.random.randint((self.tolerated + 1) // 2, self.tolerated))
            spared = [s for s in self.everyone if s not in victims]
            with self.small_writes(spared):
                time.sleep(1.5)
                self.do(stop, victims)
                time.sleep(4)
                self.do(go_on, victims)
                time.sleep(1)
            note(self.directory, "struck", fault=stop)
            self.await_recovery(victims)

    @contextlib.contextmanager
    def small_writes(self, servers):
        endpoints, stop = list(map(self.endpoint, servers)), threading.Event()
        reader = readback.Reader(self.target, self.directory, "small_writes", endpoints, 0)

        def write():
            with reader.open() as recorder:
                while not stop.wait(0.005):
                    key = f"burst/{random.randrange(SMALL_KEYS)}"
                    recorder.put(random.choice(endpoints), key, random.randint(MIN_BYTES, 4096))

        with background.running([write] * SMALL_WRITERS, stop):
            yield

    def counts(self, metric, servers):
        """A counter's value on each of the servers that give it."""
        series = {server: self.target.metric(self.endpoint(server), metric) for server in servers}
        return {server: sum(values.values()) for server, values in series.items() if values}

    def rise(self, metric, before):
        return int(sum(max(0, count - before[server]) for server, count in self.counts(metric, before).items()))

    def try_monitoring(self):
        """From loopback, which `cluster init` does not exempt from the token."""
        client = Client(self.target.access_key, self.target.secret_key, readback.PATIENCE_S)
        token = (self.cluster.monitor_token(),)
        attempts = [
            ("metrics", token, True), ("", token, True), ("metrics", (), False), ("", (), False),
            ("metrics", (token[0][::-1],), False), ("log", token, False), ("keys", token, False),
        ]  # fmt: skip
        for server in self.everyone:
            for page, credential, allowed in attempts:
                answer = client.request(self.endpoint(server), "GET", f"/shardwright/{page}", credential=credential)
                note(self.directory, "monitoring", server=server, page=page, allowed=allowed, status=answer.status)
        client.close()
