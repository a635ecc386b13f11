"""The faults of `run`, in a seeded order and within the promised limits.

A wiped or rolled-back server counts among the F failures until the cluster calls it up again. A
rotten one counts for the rest of the run, because nothing outside says when the last flip is mended.
With several sets, a count of victims is per set, and every set is struck at once.
"""

import contextlib
import os
import random
import signal
import threading
import time

import background
import drives
import fan_out
import readback
import vault
from aimed import Aimed
from cluster import exit_status
from operations import Operations
from recorder import note
from restarts import Restarts
from upkeep import Upkeep

RECOVERY_S = 60
STALLS = 15
OPENING = [
    "fan_out_then_lose_the_holders", "restore_an_old_disk", "rot_the_end_of_a_log", "start_without_indexes",
    "forbid_all_shares", "find_a_lost_disk", "outlast_the_log_in_memory", "rot_the_archives", "interrupt_snapshots",
    "spoil_all_hints", "cut_off_an_old_disk", "restart_with_slow_disks", "restart_with_crash_loops",
    "restart_with_few_links", "lose_shares_during_uploads", "hide_the_logs", *drives.NAMES,
]  # fmt: skip
"""Dealt before the deck: each needs all F failures, and rot would use some up."""


class Faults(Operations, Aimed, Restarts, Upkeep, drives.Drives):
    def __init__(self, cluster, directory, seed):
        self.cluster, self.target, self.directory = cluster, cluster.target, directory
        self.random = random.Random(seed)
        self.everyone = sorted(cluster.nodes)
        self.sets = [[s for s in self.everyone if cluster.nodes[s]["set"] == n] for n in range(cluster.sets)]
        self.voters = self.sets[0]
        self.tolerated = len(self.voters) // 2
        self.unrepaired, self.rotten = set(), set()
        self.away = []
        self.harms = {}
        """What was done to a server that lets it stop by itself, once."""
        cluster.witness = self.note_signal
        self.began = time.monotonic()

    def inject(self, seconds, names, whole_deck, openings):
        """Deals the faults like a deck, so that each comes once before any comes twice."""
        names = [name for name in names if name != "lose_a_set" or len(self.sets) > 1]
        names = [name for name in names if name not in drives.NAMES or self.cluster.drives]
        time.sleep(3)
        self.try_monitoring()
        for name in [name for name in OPENING if name in names] * openings:
            print(name, flush=True)
            getattr(self, name)()
        names = [name for name in names if name not in OPENING]
        seconds += time.monotonic() - self.began
        deck = self.random.sample(names, len(names))
        while names and (time.monotonic() < self.began + seconds or (whole_deck and deck)):
            deck = deck or self.random.sample(names, len(names))
            print(deck[-1], flush=True)
            getattr(self, deck.pop())()
            self.revive()
            time.sleep(self.random.uniform(0.5, 2))

    def keep_away(self, count, after_s, seconds):
        """They stay down until the disks have been measured, and their directories count too."""
        time.sleep(after_s)
        self.away = self.pick(count)
        self.do("kill", self.away)
        time.sleep(max(0, seconds - after_s))

    def keep_holders_away(self, count, after_s):
        """The same, but they go while they hold the surplus that a spell with F others down called for."""
        time.sleep(after_s)
        first = self.pick(self.tolerated)
        self.do("kill", first)
        time.sleep(15)
        self.away = self.pick(count, sparing=first)
        self.do("kill", self.away)
        self.do("restart", first)
        time.sleep(30)

    def heal(self):
        self.revive()
        self.await_recovery(self.everyone)

    def read_all_from_a_bare_majority(self):
        """After pruning, and from a cold start, so that no cache can cover for a missing fragment."""
        absent = self.pick(self.tolerated, sparing=self.away)
        present = [s for s in self.everyone if s not in absent]
        self.do("kill", self.everyone)
        self.do("restart", present)
        readback.probe(self.target, self.directory, list(map(self.endpoint, present)), seconds=120, everything=True)
        vault.read_back(self.target, self.directory, list(map(self.endpoint, present)), seconds=120)

    def lose_too_many_disks(self):
        """The last act: with F+1 of the first set's disks gone the cluster must refuse, not start afresh."""
        self.do("kill", self.everyone)
        victims = self.random.sample(self.voters, self.tolerated + 1)
        with self.window("no-majority"):
            self.do("restart", [s for s in self.everyone if s not in victims])
            self.damage("wipe", victims)
            time.sleep(8)
            with self.asking(self.everyone):
                for server in self.everyone:
                    healthy, status = self.target.healthy(self.endpoint(server)), self.target.status(self.endpoint(server))
                    note(self.directory, "beyond-repair", server=server, healthy=healthy, status=status)
        self.note_exits()

    def kill_leader(self):
        for _ in range(2):
            victims = self.pick(1)
            self.do("kill", victims)
            time.sleep(self.random.uniform(0.5, 2.5))
            self.do("restart", victims)

    def pause_leader(self):
        victims = self.pick(self.random.choice([1, self.tolerated]))
        self.do("pause", victims)
        time.sleep(7)
        # The questions wait in their sockets, to be answered before they learn what they missed.
        with self.asking(victims):
            time.sleep(0.3)
            self.do("resume", victims)

    def stall_leaders(self) -> None:
        """Whoever leads stalls for 30 to 200 ms, about as long as it takes to replace it. Then the same with F-1 others down."""
        leaders = []
        for count in (0, self.tolerated - 1):
            absent = self.pick(count, sparing=[self.leader()])
            self.do("kill", absent)
            for _ in range(STALLS):
                leader = self.leader()
                if leader >= 0 and leader not in absent:
                    leaders.append(leader)
                    self.cluster.pause([leader])
                    time.sleep(self.random.uniform(0.03, 0.2))
                    self.cluster.resume([leader])
                time.sleep(self.random.uniform(0.1, 0.5))
            self.do("restart", absent)
        print(f"{'':8}  stalled {leaders}", flush=True)
        note(self.directory, "stalled", servers=leaders)

    def kill_half_then_the_other(self):
        """What was written while F were away must be readable from those F and one more."""
        first = self.pick(self.tolerated)
        self.do("kill", first)
        self.serve_without(first)
        second = self.pick(self.tolerated, sparing=first)
        self.do("kill", second)
        self.do("restart", first)
        self.serve_without(second)
        self.do("restart", second)

    def lose_majority(self):
        """Spares the leader half the time: it is the likeliest to go on answering."""
        leader = self.leader()
        pool = [s for s in self.voters if s != leader] if self.random.random() < 0.5 else self.voters
        victims = self.random.sample(pool, self.tolerated + 1)
        stop, go_on = self.random.choice([("kill", "restart"), ("pause", "resume")])
        self.do(stop, victims)
        with self.window("no-majority"), self.asking([s for s in self.everyone if s not in victims]):
            time.sleep(3)
        self.do(go_on, victims)

    def lose_a_set(self):
        """A set other than the first loses its majority. Writes go on, through what is left of it too."""
        members = self.random.choice(self.sets[1:])
        victims = self.random.sample(members, self.random.randint(self.tolerated + 1, len(members) - 1))
        stop, go_on = self.random.choice([("kill", "restart"), ("pause", "resume")])
        self.do(stop, victims)
        with self.window("set-down"):
            time.sleep(3)
            survivors = [self.endpoint(s) for s in members if s not in victims]
            others = [self.endpoint(s) for s in self.everyone if s not in members]
            readback.write_through(self.target, self.directory, survivors, others)
        self.do(go_on, victims)

    def leave_one_holder(self):
        """Of the F+1 that took some writes, F lose their disks as the absent return."""
        first = self.pick(self.tolerated)
        self.do("kill", first)
        time.sleep(5)
        second = self.pick(self.tolerated, sparing=first)
        self.do("kill", second)
        self.do("restart", first)
        self.damage("wipe", second)
        self.await_recovery(second)

    def fan_out_then_lose_the_holders(self):
        """Large values go to F+1 servers. All die mid-write; one comes back, cold, and F lose their disks."""
        absent = self.pick(self.tolerated)
        holders = [s for s in self.everyone if s not in absent]
        lost = self.pick(self.tolerated, sparing=absent)
        self.do("kill", absent)
        with fan_out.writing(self.target, self.directory, list(map(self.endpoint, holders))):
            with self.window("minority-down"):
                time.sleep(10)
            self.do("kill", holders)
        left = [s for s in self.everyone if s not in lost]
        self.do("restart", left)
        fan_out.read_back(self.target, self.directory, list(map(self.endpoint, left)))
        self.damage("wipe", lost)
        self.await_recovery(lost)

    def wipe_then_rely_on_them(self):
        """Servers that call themselves repaired must at once be able to stand in for the others."""
        victims = self.pick(self.tolerated)
        self.do("kill", victims)
        self.damage("wipe", victims)
        self.await_recovery(victims)
        self.depend_on(victims)

    def kill_all_and_damage(self):
        """A cold start in which F servers come back with old disks or none."""
        victims = self.pick(self.tolerated)
        count = self.random.choice([0, 3, self.tolerated])
        old = [s for members in self.sets for s in [v for v in victims if v in members][:count]]
        self.back_up(old)
        self.do("kill", self.everyone)
        self.do("restart", [s for s in self.everyone if s not in victims])
        self.damage("restore", old)
        self.damage("wipe", [s for s in victims if s not in old])
        self.await_recovery(victims)

    def kill_all(self):
        self.do("kill", self.everyone)
        time.sleep(1)
        self.do("restart", self.everyone)
        time.sleep(3)

    def wipe(self):
        """Half the time some of the victims crash again partway through their recovery."""
        victims = self.pick(self.random.choice([2, self.tolerated, self.tolerated]))
        self.do("kill", victims)
        self.damage("wipe", victims)
        if self.random.random() < 0.5:
            time.sleep(self.random.uniform(0.5, 3))
            self.do("kill", victims[::2])
            self.do("restart", victims[::2])
        self.await_recovery(victims)

    def roll_back(self):
        victims = self.pick(self.random.randint(1, 4))
        self.back_up(victims)
        self.do("kill", victims)
        self.damage("restore", victims)
        self.await_recovery(victims)

    def back_up(self, servers):
        """Then lets them run on, so that the copies become old."""
        self.do("kill", servers)
        for server in servers:
            self.cluster.back_up(server)
        self.do("restart", servers)
        self.await_recovery(servers)
        time.sleep(4)

    def corrupt(self):
        victims = sorted(self.rotten) or self.pick(self.random.choice([2, 5, self.tolerated]))
        self.do("kill", victims)
        self.rotten.update(victims)
        for server in victims:
            places = self.cluster.corrupt(server, self.random, self.random.choice([2, 10, 100]))
            self.harms[server] = "rot"
            note(self.directory, "corrupt", server=server, places=places)
        self.do("restart", victims)
        time.sleep(2)

    def pick(self, count, sparing=()):
        """Up to `count` victims in each set, the leader favoured, that with its damaged make at most F."""
        favoured = self.leader() if self.random.random() < 0.8 else -1
        victims = []
        for members in self.sets:
            damaged = (self.unrepaired | self.rotten).intersection(members)
            sound = [s for s in members if s not in damaged and s not in sparing]
            self.random.shuffle(sound)
            sound.sort(key=favoured.__ne__)
            victims += (sound[: self.tolerated - len(damaged)] + sorted(damaged - set(sparing)))[:count]
        return victims

    def leader(self):
        for server in filter(self.cluster.running, self.everyone):
            status = self.target.status(self.endpoint(server))
            if status and status["leader"] is not None:
                return status["leader"]
        return -1

    def endpoint(self, server):
        return self.cluster.nodes[server]["endpoint"]

    def do(self, action, servers):
        if not servers:
            return
        print(f"{time.monotonic() - self.began:6.1f} s  {action} {sorted(servers)}", flush=True)
        if action == "kill":
            self.note_exits()
        note(self.directory, action, servers=sorted(servers))
        getattr(self.cluster, action)(servers)

    def damage(self, action, servers, along_with=()):
        print(f"{'':8}  {action} {sorted(servers)}", flush=True)
        note(self.directory, action, servers=sorted(servers))
        self.unrepaired.update(servers)
        for server in servers:
            getattr(self.cluster, action)(server)
            if action == "wipe":
                self.harms.pop(server, None)
        self.do("restart", [*servers, *along_with])

    @contextlib.contextmanager
    def window(self, kind, **facts):
        note(self.directory, f"{kind}-begin", **facts)
        yield
        note(self.directory, f"{kind}-end")

    def depend_on(self, servers):
        """Serves for a while without F of the others."""
        others = self.pick(self.tolerated, sparing=servers)
        self.do("kill", others)
        self.serve_without(others)
        self.do("restart", others)

    def serve_without(self, victims):
        if not victims:
            return
        survivors = [self.endpoint(s) for s in self.everyone if s not in victims]
        sound = [self.endpoint(s) for s in self.everyone if s not in victims and s not in self.harms and self.cluster.running(s)]
        with self.window("minority-down"), self.window("steady", sound=sound):
            time.sleep(7)
            for endpoint in sound:
                readback.write_through(self.target, self.directory, [endpoint], [endpoint])
            readback.probe(self.target, self.directory, survivors)

    def asking(self, servers):
        return readback.asking(self.target, self.directory, list(map(self.endpoint, servers)))

    def saw(self, what, case, got, *documented):
        """Notes an outcome beside those that the documents allow."""
        note(self.directory, "outcome", what=what, case=case, got=got, documented=documented)

    def note_exits(self, servers=None):
        for server in [s for s in servers or list(self.cluster.pids) if not self.cluster.running(s)]:
            print(f"{'':8}  server {server} stopped unasked", flush=True)
            facts = {"status": exit_status(self.cluster.processes[server], time.monotonic() + 5), "said": self.cluster.last_words(server)}
            note(self.directory, "exit", server=server, endpoint=self.endpoint(server), harm=self.harms.pop(server, None), **facts)
            self.cluster.kill([server])

    def note_false_alarms(self):
        """No fault here flips a bit in memory, so no server may blame its own."""
        for log in sorted(self.cluster.logs.glob("node-*.log")):
            count = log.read_text(errors="replace").count("bytes have changed in this server's memory")
            self.saw("alarms about sound memory", log.name, count, 0)

    def note_signal(self, servers, number):
        """Whose clients may be cut off now, and whether some set then has more than F servers that are stopped or damaged."""
        if number != signal.SIGCONT:
            faulty = {*servers, *self.unrepaired, *self.rotten, *filter(self.cluster.is_stopped, self.everyone)}
            beyond = any(len(faulty.intersection(members)) > len(members) // 2 for members in self.sets)
            note(self.directory, "signal", endpoints=list(map(self.endpoint, servers)), beyond=beyond)

    def supervising(self):
        """For the length of the block, starts each server again that exits, as systemd would."""
        stop = threading.Event()

        def supervise():
            while not stop.wait(0.2):
                for server in [s for s in list(self.harms) if s in self.cluster.pids and not self.cluster.running(s)]:
                    self.note_exits([server])
                    self.do("restart", [server])

        return background.running([supervise], stop)

    def revive(self):
        self.note_exits()
        dead = [server for server in self.everyone if server not in self.cluster.pids]
        if dead:
            self.do("restart", dead)

    def await_recovery(self, servers):
        """Believes a server only when it calls itself up, and serves, twice running."""
        began, streaks = time.monotonic(), dict.fromkeys(servers, 0)
        while streaks and time.monotonic() < began + RECOVERY_S:
            time.sleep(1)
            self.revive()
            for server in list(streaks):
                streaks[server] = streaks[server] + 1 if self.in_service(server) else 0
                if streaks[server] == 2:
                    del streaks[server]
                    self.unrepaired.discard(server)
                    took_s, load = time.monotonic() - began, os.getloadavg()[0]
                    note(self.directory, "recovery", server=server, recovered=took_s <= RECOVERY_S, took_s=took_s, load=load)
        for server in streaks:
            status = self.target.status(self.endpoint(server))
            note(self.directory, "recovery", server=server, recovered=False, took_s=RECOVERY_S, status=status)

    def in_service(self, server):
        status = self.target.healthy(self.endpoint(server)) and self.target.status(self.endpoint(server))
        return status and any(node["id"] == server and node["state"] == "up" for node in status["nodes"])


NAMES = [
    "kill_leader", "pause_leader", "kill_half_then_the_other", "lose_majority", "kill_all", "wipe", "roll_back",
    "corrupt", "leave_one_holder", "wipe_then_rely_on_them", "kill_all_and_damage", "lose_a_set",
    "revoke_behind_their_backs", "rolling_restart", "replace_machines", "add_and_drain_a_set", "strike_during_small_writes",
    *OPENING,
]  # fmt: skip
ON_REQUEST = ["stall_leaders"]
"""Dealt only if `--faults` names them, so that each seed keeps its deck."""
