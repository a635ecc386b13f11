"""What an operator does to a running cluster, dealt among the faults and struck by some of them."""

import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import features
import readback
from cluster import exit_status
from recorder import Recorder, note, read_meta, succeeded, undecided, write_meta

ROLLED = 5
EXIT_S = 30
DRAIN_S = 120


class Operations:
    """A part of `Faults`, whose ways of choosing and striking it uses."""

    def revoke_behind_their_backs(self):
        """Servers that knew a right sleep through its withdrawal, and wake to requests that claim it."""
        victims, rights = self.pick(self.tolerated), []
        others = [self.endpoint(s) for s in self.everyone if s not in victims]
        reader = readback.Reader(self.target, self.directory, "rights", others, 40)

        def ask(server, right, op):
            with Recorder(self.target, self.directory, reader.meta["bucket"], "asked", readback.PATIENCE_S) as recorder:
                features.use(self.endpoint(server), recorder, right, op)

        def ask_all(pool):
            return [pool.submit(ask, s, right, op) for s in victims for right in rights for op in ("get", "put")]

        with reader.open() as recorder, ThreadPoolExecutor(6 * len(victims)) as pool:
            grants = [reader.insist(features.grant, recorder, kind, rights) for kind in ("key", "token", "opening")]
            for asked in ask_all(pool):
                asked.result()
            self.do("pause", victims)
            for granted in filter(succeeded, grants):
                reader.insist(features.revoke, recorder, granted)
            time.sleep(5)
            queued = ask_all(pool)
            time.sleep(0.3)
            self.do("resume", victims)
            for asked in queued:
                asked.result()

    def rolling_restart(self):
        """One server of each set at a time, the leader favoured, under a client that retries."""
        stop, rolled = threading.Event(), []
        with ThreadPoolExecutor(1) as pool:
            client = pool.submit(readback.retry_until, stop, self.target, self.directory)
            try:
                for _ in range(ROLLED):
                    victims = self.pick(1, sparing=rolled)
                    self.do("terminate", victims)
                    self.await_exits("stopped", victims)
                    self.do("restart", victims)
                    self.await_recovery(victims)
                    rolled += victims
            finally:
                stop.set()
            client.result()

    def replace_machines(self):
        """The old machines only sleep. They wake to requests once the new ones are relied on."""
        victims = self.pick(self.random.choice([1, 3]))
        self.do("pause", victims)
        note(self.directory, "replace", servers=victims)
        old_endpoints = list(map(self.endpoint, victims))
        old = {server: self.cluster.replace(server) for server in victims}
        self.tell_clients()
        self.unrepaired.update(victims)
        self.do("restart", victims)
        self.await_recovery(victims)
        with readback.asking(self.target, self.directory, old_endpoints):
            time.sleep(0.3)
            for process, _ in old.values():
                os.kill(process.pid, signal.SIGCONT)
        deadline = time.monotonic() + EXIT_S
        for server, (process, directories) in old.items():
            note(self.directory, "replaced", server=server, status=exit_status(process, deadline))
            process.kill()
            process.wait()
            for directory in directories:
                shutil.rmtree(directory)
        self.depend_on(victims)

    def add_and_drain_a_set(self):
        """The drain begins with F of the set down, and the leader dies in the course of it."""
        members = self.cluster.add_set()
        number = self.cluster.nodes[members[0]]["set"]
        print(f"{'':8}  added set {number}", flush=True)
        self.tell_clients()
        others = list(map(self.endpoint, self.everyone))
        readback.write_through(self.target, self.directory, list(map(self.endpoint, members)), others, phase="added")
        time.sleep(8)
        held_bytes, absent = self.set_status(number).get("live_bytes", 0), self.random.sample(members, self.tolerated)
        self.do("kill", absent)
        leader = self.pick(1)[:1]
        began = time.monotonic()
        self.order_drain(number, others, began + DRAIN_S)
        self.do("kill", leader)
        self.do("restart", absent + leader)
        while (phase := self.set_status(number).get("phase")) != "removed" and time.monotonic() < began + DRAIN_S:
            time.sleep(0.5)
        note(self.directory, "drain", set=number, held_bytes=held_bytes, phase=phase, took_s=time.monotonic() - began)
        self.await_exits("drained", members)
        self.cluster.forget(members)
        self.tell_clients()

    def order_drain(self, number, endpoints, deadline):
        with Recorder(self.target, self.directory, "", "drain") as recorder:
            while time.monotonic() < deadline:
                answer = recorder.client.request(self.random.choice(endpoints), "PUT", f"/shardwright/sets/{number}/drain")
                if not undecided({"status": answer.status}):
                    return
                time.sleep(0.2)

    def set_status(self, number):
        status = next(filter(None, map(self.target.status, map(self.endpoint, self.voters))), {"sets": []})
        return next((facts for facts in status["sets"] if facts["id"] == number), {})

    def await_exits(self, kind, servers):
        deadline = time.monotonic() + EXIT_S
        for server in servers:
            status = exit_status(self.cluster.processes[server], deadline)
            note(self.directory, kind, server=server, endpoint=self.endpoint(server), status=status)
        self.cluster.kill(servers)

    def tell_clients(self):
        write_meta(self.directory, {**read_meta(self.directory), "endpoints": self.target.endpoints})
