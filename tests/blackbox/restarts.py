"""Faults of servers that still do a part of their job, and of files that go missing under a running cluster."""

import contextlib
import random
import threading
import time
from functools import partial

import background
import readback
from client import Client
from recorder import note, succeeded

SERVICE_S = 20
"""Promise 4: a sound majority serves within this time of being up."""
HOLDERS_DELAY_S = 2
UPTIME_S = 0.4
AWAY_S = 5.25
"""A little longer than the documented wait for a silent voter."""
UPLOAD_BYTES, FIRST_BYTES = 6 << 20, 5 << 20
UPLOADS = 3
AGAIN_S = 10
"""Longer than a request may wait."""


class TricklingClient(Client):
    """Sends more than a pack at once, and then only enough to stay connected until `finish` is set."""

    def __init__(self, keys, finish):
        super().__init__(*keys, readback.PATIENCE_S)
        self.finish = finish

    def pieces(self, body):
        sent = FIRST_BYTES
        yield body[:sent]
        while not self.finish.wait(0.25) and sent + 256 < len(body):
            yield body[sent : sent + 256]
            sent += 256
        yield body[sent:]


class Restarts:
    """A part of `Faults`, whose ways of choosing and striking it uses."""

    def cut_off_an_old_disk(self):
        """As `restore_an_old_disk`, but it reaches none of the other holders, which start 2 s late."""
        absent, old = self.write_with_a_bare_majority()
        holders = [s for s in self.everyone if s not in absent and s not in old]
        self.do("pause", old)
        for server in old:
            self.cluster.back_up(server)
        with self.window("cut-old-disk"):
            self.do("resume", old)
            self.write_and_crash(absent)
        self.cluster.cut(old, holders)
        self.damage("restore", old, along_with=absent)
        time.sleep(HOLDERS_DELAY_S)
        self.do("restart", holders)
        self.demand_service("an old disk", absent + holders)
        self.cure("connections refused")
        self.expect_service()

    def restart_with_slow_disks(self):
        faulty, sound = self.crash_all()
        self.cluster.slow_down(faulty)
        self.do("restart", self.everyone)
        self.demand_service("slow disks", sound)
        self.cure("syncs slowed")
        self.expect_service()

    def restart_with_crash_loops(self):
        """The faulty servers start in turn, and each runs long enough to be heard but not to be of use."""
        faulty, sound = self.crash_all()
        stop = threading.Event()

        def crash_again_and_again(server, delay_s):
            while not stop.wait(delay_s):
                self.cluster.restart([server])
                time.sleep(UPTIME_S)
                self.cluster.kill([server])
                delay_s = AWAY_S

        self.do("restart", sound)
        loops = [partial(crash_again_and_again, s, (AWAY_S + UPTIME_S) * n / len(faulty)) for n, s in enumerate(faulty)]
        with background.running(loops, stop):
            self.demand_service("crash loops", sound)
        self.expect_service()

    def restart_with_few_links(self):
        """Each faulty server reaches the other faulty ones, and a single sound server."""
        faulty, sound = self.crash_all()
        for server, reached in zip(faulty, sound):
            self.cluster.cut([server], [s for s in sound if s != reached])
        self.do("restart", self.everyone)
        self.demand_service("few links", sound)
        self.cure("connections refused")
        self.expect_service()

    def crash_all(self):
        """Returns F of each set and the rest. The F die last, so that under load their logs are the longest."""
        faulty = self.pick(self.tolerated)
        sound = [s for s in self.everyone if s not in faulty]
        self.do("kill", sound)
        time.sleep(0.2)
        self.do("kill", faulty)
        return faulty, sound

    def demand_service(self, ailment, sound):
        """Call this as soon as the last sound server has been started, since the time runs from now."""
        endpoints, began = list(map(self.endpoint, sound)), time.monotonic()
        reader = readback.Reader(self.target, self.directory, "demanding", endpoints, 2 * SERVICE_S)
        with reader.open() as recorder:
            # A request that waited out an election must not hide how soon the next would have been served.
            recorder.client.timeout_s = 3
            served = succeeded(reader.insist(recorder.put, f"despite/{time.monotonic_ns()}", 100_000))
        took_s = round(time.monotonic() - began, 1)
        print(f"{'':8}  beside {ailment}: {'a write' if served else 'no write'} after {took_s} s", flush=True)
        note(self.directory, "service", ailment=ailment, served=served, took_s=took_s)
        with self.window("minority-down"):
            readback.write_through(self.target, self.directory, endpoints, endpoints)
            readback.probe(self.target, self.directory, endpoints)

    def cure(self, what):
        note(self.directory, "cured", what=what, count=self.cluster.cure())

    def lose_shares_during_uploads(self):
        """F+1 of each set lose `shares/`, each `up` again before the next, while uploads have packs that are not committed."""
        turns = list(zip(*(self.random.sample(members, self.tolerated + 1) for members in self.sets)))
        gateways = [s for s in self.everyone if not any(s in victims for victims in turns)]
        keys = [f"trickled/{time.monotonic_ns()}-{n}" for n in range(UPLOADS)]
        with self.trickling(keys, gateways):
            time.sleep(2)
            for victims in turns:
                if self.unrepaired:
                    break
                self.do("kill", victims)
                self.damage("lose_shares", victims)
                self.await_recovery(victims)
            else:
                note(self.directory, "shares-lost", keys=keys)
        reader = readback.Reader(self.target, self.directory, "trickled", self.target.endpoints, 40)
        with reader.open() as recorder:
            for key in keys:
                reader.insist(recorder.get, key)
        self.expect_service()
        again = [f"{key}-again" for key in keys]
        with self.trickling(again, gateways, random):
            time.sleep(AGAIN_S)
        note(self.directory, "sent-again", keys=again)

    @contextlib.contextmanager
    def trickling(self, keys, gateways, chance=None):
        finish = threading.Event()
        reader = readback.Reader(self.target, self.directory, "trickled", [], 0)

        def upload(key, gateway):
            with reader.open() as recorder:
                recorder.client = TricklingClient(recorder.client.keys, finish)
                recorder.put(self.endpoint(gateway), key, UPLOAD_BYTES)

        with background.running([partial(upload, key, (chance or self.random).choice(gateways)) for key in keys], finish):
            yield

    def hide_the_logs(self):
        """`raft/` is out of sight of F running voters for a second. Once it is back, another voter loses its disk."""
        hidden = [s for s in self.pick(self.tolerated) if s in self.voters]
        lost = self.random.choice([s for s in self.voters if s not in hidden])
        before = self.incarnations(hidden)
        # A server restarts rather than write into a log that has lost its name.
        self.note_signal(hidden, None)
        for server in hidden:
            self.cluster.set_aside(server, "raft")
        time.sleep(1)
        self.do("pause", hidden)
        for server in hidden:
            self.cluster.put_back(server, "raft")
        self.do("resume", hidden)
        time.sleep(1)
        self.do("kill", [lost])
        self.damage("wipe", [lost])
        self.expect_service()
        note(self.directory, "logs-hidden", before=before, after=self.incarnations(hidden))

    def incarnations(self, servers):
        statuses = [self.target.status(self.endpoint(server)) or {"nodes": []} for server in servers]
        return [next((n["incarnation"] for n in status["nodes"] if n["id"] == s), None) for s, status in zip(servers, statuses)]
