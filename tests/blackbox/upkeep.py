"""Keeps merging, snapshots and the log's archive at work in a small cluster, and notes what the metrics say of them."""

import collections
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import background
import readback
from recorder import note

TUNING = {
    "merge_after_ms": 3000,
    # The log leaves memory within a second or two, so a wiped voter needs a snapshot and a stopped one the archive.
    "log_memory_bytes": 128 << 10,
    "checkpoint_bytes": 64 << 10,
    # A copy of the small index lasts long enough to be struck.
    "snapshot_bytes_per_s": 2 << 20,
    "snapshot_page_bytes": 64 << 10,
    # There are enough files of shares for hints, and for several directories.
    "segment_bytes": 8 << 20,
    "directory_segments": 16,
}
COUNTERS = ["merged_bytes_total", "searched_pages_total", "abandoned_volumes_total", "snapshot_received_bytes_total"]
ABSENCE_S = 10
CATCH_UP_S = 60
WAKING_S = 2
"""A server that wakes from a pause cannot know at once that it is behind."""


def watching(cluster, directory):
    """For the length of the block, notes each second how far the counters rose, the newest term and position, and the bucket's usage."""
    stop, highest = threading.Event(), collections.Counter()

    def ask(server):
        process, node = cluster.processes.get(server), cluster.nodes.get(server)
        figures = cluster.target.figures(node["endpoint"]) if node else {}
        # Counters begin again with each process, so the answer must be known to come from one of them.
        return process, figures if process is cluster.processes.get(server) else {}

    def watch():
        with ThreadPoolExecutor(32) as pool:
            while not stop.wait(1):
                rises, order = collections.Counter(), (0, 0)
                for process, figures in pool.map(ask, list(cluster.pids)):
                    for name in COUNTERS:
                        rise = max(0, int(figures.get(name, 0)) - highest[process, name])
                        highest[process, name] += rise
                        rises[name] += rise
                    if figures.get("is_leader"):
                        order = max(order, (int(figures["term"]), int(figures["position"])))
                note(directory, "upkeep", term=order[0], position=order[1], **rises)

    def watch_usage():
        while not stop.wait(0.2):
            readback.note_usage(cluster.target, directory, random.choice(cluster.target.endpoints[:]))

    return background.running([watch, watch_usage], stop)


class Upkeep:
    """A part of `Faults`, whose ways of choosing and striking it uses."""

    def outlast_the_log_in_memory(self):
        """Voters stay away until what they lack is only in the archives. Then the leader changes, and they return."""
        for stop, go_on in [("kill", "restart"), ("pause", "resume")]:
            victims = self.pick_voters()
            copied = self.counts("snapshot_received_bytes_total", victims) if stop == "pause" else {}
            self.do(stop, victims)
            time.sleep(ABSENCE_S)
            present = [s for s in self.voters if s not in victims]
            leader = [s for s, leads in self.counts("is_leader", present).items() if leads]
            self.do("kill", leader)
            self.do("restart", leader)
            archived = min(self.counts("log_archive_bytes", present).values(), default=0)
            self.bring_back(go_on, victims)
            for server, total in self.counts("snapshot_received_bytes_total", victims).items():
                facts = {"archived_bytes": int(archived), "snapshot_bytes": int(total - copied.get(server, 0))}
                note(self.directory, "replayed", server=server, fault=stop, **facts)
            self.read_their_indexes(victims, "replayed")

    def rot_the_archives(self):
        """The log that paused voters lack rots everywhere, so they lag until they have copied an index over their own."""
        victims = self.pick_voters()
        copied = self.counts("snapshot_received_bytes_total", victims)
        self.do("pause", victims)
        time.sleep(ABSENCE_S)
        self.do("rot_archives", [s for s in self.voters if s not in victims])
        self.bring_back("resume", victims)
        note(self.directory, "overtaken", snapshot_bytes=self.rise("snapshot_received_bytes_total", copied))
        self.read_their_indexes(victims, "copied")

    def interrupt_snapshots(self):
        """Wiped voters copy the index. Meanwhile half of them crash, and so does a source."""
        victims = self.pick_voters()
        others = [s for s in self.voters if s not in victims]
        self.do("kill", victims)
        sent = self.counts("snapshot_sent_bytes_total", others)
        self.damage("wipe", victims)
        deadline, sources = time.monotonic() + CATCH_UP_S, []
        while not sources and time.monotonic() < deadline:
            sources = [s for s, total in self.counts("snapshot_sent_bytes_total", sent).items() if total > sent[s]]
        crashed = victims[::2] + sources[:1]
        self.do("kill", crashed)
        self.do("restart", crashed)
        self.await_recovery(victims + sources[:1])
        for server, total in self.counts("snapshot_received_bytes_total", victims).items():
            note(self.directory, "copied", server=server, snapshot_bytes=int(total), source_killed=bool(sources))
        self.read_their_indexes(victims, "copied")

    def spoil_all_hints(self):
        """Every server starts with its hints missing, rotten or out of date. That is no failure, so all may have it."""
        old_hints = {server: self.cluster.hints(server) for server in self.everyone}
        time.sleep(4)
        self.do("kill", self.everyone)
        with self.window("bad-hints"):
            files = sum(self.cluster.spoil_hints(server, self.random, old_hints[server]) for server in self.everyone)
            note(self.directory, "spoiled", files=files)
        self.do("restart", self.everyone)
        self.expect_service()

    def pick_voters(self):
        """Half of F, which leaves room for a further failure."""
        return [server for server in self.pick(max(1, self.tolerated // 2)) if server in self.voters]

    def bring_back(self, go_on, servers):
        """Notes what each says of itself, and only then how far it has got, which can only flatter it."""
        missed = max(self.counts("position", [s for s in self.voters if s not in servers]).values(), default=0)
        self.do(go_on, servers)
        aware_at = time.monotonic() + (WAKING_S if go_on == "resume" else 0)

        def follow(server):
            aware = up = False
            while not (aware and up) and time.monotonic() < aware_at + CATCH_UP_S:
                aware = time.monotonic() >= aware_at
                up, figures = bool(self.in_service(server)), self.target.figures(self.endpoint(server))
                if "position" in figures and (aware or not up):
                    facts = {name: int(figures[name]) for name in ("position", "lagging")}
                    note(self.directory, "catching-up", server=server, up=up, missed=int(missed), **facts)
                time.sleep(0.05)

        with ThreadPoolExecutor(len(servers)) as pool:
            list(pool.map(follow, servers))
        self.await_recovery(servers)

    def read_their_indexes(self, servers, phase):
        """A voter answers from its own index, so this shows all the keys and lines that it has come by."""
        for endpoint in map(self.endpoint, servers[:2]):
            reader = readback.Reader(self.target, self.directory, f"probe-{phase}-{time.monotonic_ns()}", [endpoint], 40)
            reader.log(reader.meta["first"])
            reader.listing()

    def note_dedicated_voters(self):
        status = self.set_status(0)
        note(self.directory, "dedicated", phase=status.get("phase"), live_bytes=status.get("live_bytes"))
