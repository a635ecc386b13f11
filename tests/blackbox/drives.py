"""Faults of the drives that hold volumes. A directory stands for a drive, and renaming it for unmounting it."""

import contextlib
import os
import shutil
import time
from pathlib import Path

import readback
from recorder import note

NAMES = ["lose_drives", "lose_the_drives_of_the_holders", "unmount_all_drives", "swap_drives", "retire_drives"]
STATE_S = 60
MERGING_S = 8
"""Long enough for some packs to be merged, and their volumes put on drives."""
SAMPLE = 400


def _files(drive):
    """Each file's size and time of last change."""
    files = {}
    for parent, _, names in os.walk(drive):
        for path in (os.path.join(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                facts = os.stat(path)
                files[path] = (facts.st_size, facts.st_mtime_ns)
    return files


def _bytes(drives):
    return sum(size for _, drive in drives for path, (size, _) in _files(Path(drive, "shares")).items())


def unmount(drive):
    """Leaves an empty mount point, and returns where the contents went."""
    os.rename(drive, f"{drive}.unmounted")
    os.mkdir(drive)
    return f"{drive}.unmounted"


def destroy(drive):
    """The files are emptied first, or a server that has them open could go on reading them."""
    contents = unmount(drive)
    for path in _files(contents):
        with contextlib.suppress(FileNotFoundError):
            os.truncate(path, 0)
    shutil.rmtree(contents, ignore_errors=True)


def _rotate(drives):
    """Moves each to the place of the one before it."""
    paths = [drive for _, drive in drives]
    spare = f"{paths[0]}.moving"
    for source, place in zip([*paths, spare], [spare, *paths]):
        os.rename(source, place)


class Drives:
    """A part of `Faults`, whose ways of choosing and striking it uses. A drive is a pair of its server and its path."""

    def lose_drives(self):
        """F running servers each lose a drive. Once they have repaired that, they stand in for F others."""
        time.sleep(MERGING_S)
        victims = self.pick(self.tolerated)
        lost = self.one_drive_of(victims)
        self.destroy(lost)
        self.replace_drives(lost)
        self.rely_on_drives(victims)

    def lose_the_drives_of_the_holders(self):
        """Volumes are written to F+1 servers. F of those lose every drive as the absent return."""
        absent = self.pick(self.tolerated)
        self.do("kill", absent)
        time.sleep(MERGING_S)
        victims = self.pick(self.tolerated, sparing=absent)
        self.do("kill", victims)
        lost = self.all_drives_of(victims)
        self.destroy(lost)
        self.do("restart", absent)
        self.read_old_values(victims)
        self.do("restart", victims)
        self.replace_drives(lost)
        self.rely_on_drives(victims)

    def unmount_all_drives(self):
        """Every drive of every server vanishes, and F servers start without theirs. None is damaged, so nothing may be lost."""
        drives = self.all_drives_of(self.everyone)
        self.note_drives("unmounted", drives)
        note(self.directory, "no-drives-begin")
        contents = {drive: unmount(drive) for _, drive in drives}
        self.await_state(drives, "failed")
        restarted = self.pick(self.tolerated)
        self.do("kill", restarted)
        self.do("restart", restarted)
        time.sleep(MERGING_S)
        self.note_untouched(drives, {})
        for drive, unmounted in contents.items():
            shutil.rmtree(drive)
            os.rename(unmounted, drive)
        self.await_state(drives, "up")
        note(self.directory, "no-drives-end")
        self.await_recovery(self.everyone)
        self.rely_on_drives([])

    def swap_drives(self):
        """Every running server's drives change places. Then F servers start with a drive of another, which later goes back."""
        self.note_drives("swapped within a server", self.all_drives_of(self.everyone))
        for server in self.everyone:
            _rotate(self.all_drives_of([server]))
        time.sleep(3)
        self.await_state(self.all_drives_of(self.everyone), "up")
        self.await_recovery(self.everyone)
        victims = self.pick(self.tolerated)
        if len(victims) > 1:
            swapped = self.one_drive_of(victims)
            self.do("kill", victims)
            self.note_drives("swapped between servers", swapped)
            _rotate(swapped)
            before = {drive: _files(drive) for _, drive in swapped}
            self.do("restart", victims)
            self.await_state(swapped, "failed")
            time.sleep(3)
            self.note_untouched(swapped, before)
            _rotate(swapped[::-1])
            self.await_state(swapped, "up")
            self.await_recovery(victims)
        self.rely_on_drives(victims)

    def retire_drives(self):
        """Every server retires a drive, and F crash meanwhile. Retiring is no failure, so all those drives may then be destroyed."""
        drives = self.one_drive_of(self.everyone)
        self.note_drives("retired", drives)
        for server, drive in drives:
            self.cluster.drive("retire", server, drive)
        time.sleep(self.random.uniform(0.5, 1.5))
        crashed = self.pick(self.tolerated)
        self.do("kill", crashed)
        self.do("restart", crashed)
        retired = self.await_state(drives, "retired")
        for _, drive in retired:
            destroy(drive)
        self.rely_on_drives([])
        for server, drive in retired:
            self.cluster.add_drive(server, drive)
        self.await_state(retired, "up")
        self.await_recovery(self.everyone)

    def all_drives_of(self, servers):
        return [(server, drive) for server in servers for drive in self.cluster.nodes[server]["drives"]]

    def one_drive_of(self, servers):
        return [self.random.choice(self.all_drives_of([server])) for server in servers]

    def note_drives(self, fault, drives):
        print(f"{'':8}  {len(drives)} drives {fault}", flush=True)
        note(self.directory, "drives", fault=fault, count=len(drives), bytes=_bytes(drives))

    def note_untouched(self, drives, before):
        for server, drive in drives:
            changed = sorted(path for path, _ in _files(drive).items() ^ before.get(drive, {}).items())
            note(self.directory, "foreign-drive", server=server, drive=drive, changed=changed[:10])

    def destroy(self, drives):
        self.note_drives("lost", drives)
        self.unrepaired.update(server for server, _ in drives)
        for _, drive in drives:
            destroy(drive)

    def replace_drives(self, drives):
        """As the runbook says, once `status` shows them as failed."""
        self.await_state(drives, "failed")
        self.note_untouched(drives, {})
        for server, drive in drives:
            self.cluster.add_drive(server, drive)
        self.await_state(drives, "up")
        self.await_recovery(sorted({server for server, _ in drives}))

    def await_state(self, drives, wanted):
        """Asks each drive's own server. Returns the drives that reached the state."""
        began, states = time.monotonic(), dict.fromkeys(drives)
        while set(states.values()) - {wanted} and time.monotonic() < began + STATE_S:
            time.sleep(0.3)
            self.revive()
            for server in {server for (server, _), state in states.items() if state != wanted}:
                for path, state in self.drive_states(server).items():
                    if states.get((server, path), wanted) != wanted:
                        states[server, path] = state
        for (server, drive), state in states.items():
            facts = {"server": server, "drive": drive, "took_s": time.monotonic() - began}
            note(self.directory, "drive-state", wanted=wanted, state=state, **facts)
        return [drive for drive, state in states.items() if state == wanted]

    def drive_states(self, server):
        status = self.target.status(self.endpoint(server)) or {"nodes": []}
        own = next((node for node in status["nodes"] if node["id"] == server), {})
        return {facts["path"]: facts["state"] for facts in own.get("drives", [])}

    def rely_on_drives(self, servers):
        others = self.pick(self.tolerated, sparing=servers)
        self.do("kill", others)
        self.read_old_values(others)
        self.do("restart", others)
        self.await_recovery(others)

    def read_old_values(self, absent):
        """Only merged values are on drives, so this samples all the lasting ones, and not mostly the newest."""
        present = [self.endpoint(s) for s in self.everyone if s not in absent]
        reader = readback.Reader(self.target, self.directory, f"probe-drives-{time.monotonic_ns()}", present, STATE_S)
        lasting = [e for e in readback.live_entries(reader.log(reader.meta["first"])) if e.get("key", "").startswith("keep/")]
        reader.values(self.random.sample(lasting, min(SAMPLE, len(lasting))))
