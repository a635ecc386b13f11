"""Drills of disks and files: copies that are not as good as they look, and names that change their meaning."""

import contextlib
import math
import os
import shutil
import time
from pathlib import Path

import drives
from drill import Drill, plan, wait_for
from restarts import SERVICE_S
from values import MIN_BYTES, written_by

SMALL_VOLUMES = {"volume_share_bytes": 256 << 10, "segment_bytes": 128 << 10, "merge_after_ms": 1000}
UNSCRUBBED = {"scrub_bytes_per_s": 0}
"""On a real drive the scrub takes weeks to come round."""
BLOCK_BYTES = 4096


def _segments(directory):
    return sorted(Path(directory, "shares").rglob("*.segment"))


def _fill_drives(drill):
    drill.store(96, 100_000)
    filled = lambda: all(_segments(drive) for _, drive in drill.all_drives_of(drill.everyone))
    drill.felt("drives with shares", wait_for(filled, 30))
    time.sleep(3)


def _rot(path):
    content = bytearray(path.read_bytes())
    for offset in range(2048, len(content) - 2048, 20_000):
        content[offset] ^= 1
    path.write_bytes(content)


def _replace_by_a_copy(path):
    shutil.copy2(path, f"{path}~")
    os.rename(f"{path}~", path)


def _restart_all(drill):
    drill.do("kill", drill.everyone)
    drill.do("restart", drill.everyone)


@plan(drives=1, tuning={**SMALL_VOLUMES, **UNSCRUBBED})
def return_rotten_drives(drill):
    """F+1 servers in turn lose a drive and are repaired. The drives rot meanwhile, and each comes back at a reboot."""
    _fill_drives(drill)
    failed = drill.one_drive_of(drill.random.sample(drill.voters, drill.tolerated + 1))
    for server, drive in failed:
        spare = f"{drive}-spare"
        drill.cluster.nodes[server]["drives"].append(spare)
        drill.cluster.add_drive(server, spare)
        drill.await_state([(server, spare)], "up")
        away = drives.unmount(drive)
        drill.await_state([(server, drive)], "failed")
        drill.await_recovery([server])
        drill.felt("files rotted", len([_rot(path) for path in _segments(away)]))
        for number in range(5000):  # So that it is the last to open.
            Path(away, "shares", f"ballast-{number}").touch()
    for server, drive in failed:
        drill.do("kill", [server])
        os.rmdir(drive)
        os.rename(f"{drive}.unmounted", drive)
        drill.do("restart", [server])
        drill.await_recovery([server])
    _restart_all(drill)


@plan(nodes=3, drives=2, tuning=SMALL_VOLUMES)
def move_files_between_drives(drill):
    """On every server, one drive's files are copied to the other. The originals are removed some seconds later."""
    _fill_drives(drill)
    originals = []
    for server in drill.everyone:
        source, target = drill.cluster.nodes[server]["drives"]
        for path in _segments(source):
            copy = Path(target, path.relative_to(source))
            copy.parent.mkdir(exist_ok=True)
            with contextlib.suppress(FileNotFoundError):
                if not copy.exists():
                    shutil.copy2(path, copy)
                    originals.append(path)
    drill.felt("files moved", len(originals))
    time.sleep(10)
    for path in originals:
        path.unlink(missing_ok=True)
    time.sleep(3)
    _restart_all(drill)


@plan(nodes=3, drives=2, tuning=SMALL_VOLUMES)
def retire_unreadable_drives(drill):
    """Some files cannot be read at the start, and can later. Each drive is destroyed the moment that it is called `retired`."""
    _fill_drives(drill)
    retiring = drill.one_drive_of(drill.everyone)
    drill.do("kill", drill.everyone)
    forbidden = [path for _, drive in retiring for path in _segments(drive)[:3]]
    for path in forbidden:
        path.chmod(0)
    drill.felt("files forbidden", len(forbidden))
    drill.do("restart", drill.everyone)
    for server, drive in retiring:
        drill.cluster.drive("retire", server, drive)

    def destroy_the_retired():
        for server, drive in retiring[:]:
            if drill.drive_states(server).get(drive) == "retired":
                drives.destroy(drive)
                retiring.remove((server, drive))
        return not retiring

    wait_for(destroy_the_retired, 12)
    for path in filter(Path.exists, forbidden):
        path.chmod(0o600)
    drill.felt("drives retired", wait_for(destroy_the_retired, drives.STATE_S))
    _restart_all(drill)


@plan(drives=2, tuning={**SMALL_VOLUMES, "request_timeout_ms": 3000})
def hang_drives(drill):
    """A drive gives its label but hangs on its shares in each of F servers, which restart meanwhile. Once they are up, the drives return and F others are lost."""
    _fill_drives(drill)
    victims = drill.pick(drill.tolerated)
    hung = drill.one_drive_of(victims)
    for server, drive in hung:
        drill.cluster.hang(server, Path(drive, "shares"))
    drill.read_lasting(drill.others(victims))
    drill.await_state(hung, "failed")
    drill.do("kill", victims)
    drill.do("restart", victims)
    drill.demand_service("hung drives", victims)
    drill.await_recovery(victims)
    drill.felt("calls that hung", drill.cluster.cure())
    drill.destroy_disks_once_up(sparing=victims)


def _replace_files(drill, pattern):
    """The servers are paused meanwhile, so that each copy is exact."""
    drill.store(8, 100_000)
    drill.do("pause", drill.everyone)
    paths = [path for node in drill.cluster.nodes.values() for path in Path(node["data_dir"]).glob(pattern) if path.is_file()]
    drill.felt("files replaced", len([_replace_by_a_copy(path) for path in paths]))
    drill.harms.update(dict.fromkeys(drill.everyone, "replaced files"))
    drill.do("resume", drill.everyone)
    drill.store(24, 100_000, seconds=5)
    _restart_all(drill)


@plan(nodes=3)
def replace_segments(drill):
    """Every file of shares gives way to a copy of itself, as under rsync. Writes follow, and then a crash of all."""
    _replace_files(drill, "shares/**/*.segment")


@plan(nodes=3)
def replace_raft_logs(drill):
    """The same, for the Raft logs."""
    _replace_files(drill, "raft/*")


@plan(nodes=3)
def mount_shares_late(drill):
    """All start before `shares/` is mounted, and are sent values. The mount then hides whatever they have put there."""
    drill.felt("values stored", len(drill.store(8, 100_000)))
    drill.do("kill", drill.everyone)
    for server in drill.everyone:
        drill.cluster.set_aside(server, "shares")
        Path(drill.cluster.nodes[server]["data_dir"], "shares").mkdir()
    drill.do("restart", drill.everyone)
    drill.store(24, 100_000, seconds=12)
    drill.cluster.kill(drill.everyone)
    for server in drill.everyone:
        drill.cluster.put_back(server, "shares")
    drill.do("restart", drill.everyone)


def _first_fragments(drill, server, writes):
    """Where the server holds the start of a value as it was written: the key, the file, the offset and the length."""
    for path in _segments(drill.cluster.nodes[server]["data_dir"]):
        with contextlib.suppress(FileNotFoundError):
            content = path.read_bytes()
            for write in writes:
                body = written_by(write)
                if (offset := content.find(body[:MIN_BYTES])) >= 0:
                    length = len(os.path.commonprefix([content[offset : offset + len(body)], body]))
                    if length >= len(body) // (drill.tolerated + 1):
                        yield write["key"], path, offset, length


def crc_change(flipped):
    """A CRC is linear: flipping these bits at the end of any text flips the returned bits of its CRC-32C."""
    change = 0
    for byte in flipped:
        change ^= byte
        for _ in range(8):
            change = change >> 1 ^ 0x82F63B78 * (change & 1)
    return change


def _miscode(path, offset, length):
    """Flips the fragment's first bit, and mends its checksum. One for each block lies just before the fragment."""
    change = crc_change((1).to_bytes(BLOCK_BYTES, "little"))
    with open(path, "r+b") as file:
        for place, size, bits in ((offset, 1, 1), (offset - 4 * math.ceil(length / BLOCK_BYTES), 4, change)):
            old = int.from_bytes(os.pread(file.fileno(), size, place), "little")
            os.pwrite(file.fileno(), (old ^ bits).to_bytes(size, "little"), place)


@plan(tuning=UNSCRUBBED)
def miscode_shares(drill):
    """One server's shares are changed so that their checksums still fit. The values are read by ranges, copied and read whole."""
    writes = drill.store(40, 1_000_000)
    time.sleep(3)
    found = {server: list(_first_fragments(drill, server, writes)) for server in drill.everyone}
    victim = max(found, key=lambda server: len(found[server]))
    for _, *place in found[victim]:
        _miscode(*place)
    keys = sorted({key for key, *_ in found[victim]})
    before = drill.counts("miscoded_reads_total", drill.everyone)
    reader = drill.reader("probe")
    with reader.open() as recorder:
        for key in keys[1::2]:
            line, source = {"op": "put", "key": f"{key}-copy", "source": key}, {"x-amz-copy-source": f"/{recorder.bucket}/{key}"}
            recorder.send(line, drill.endpoint(victim), "PUT", f"/{recorder.bucket}/{key}-copy", headers=source)
        for key in keys:
            for server in drill.everyone:
                reader.insist(recorder.get, key, [0, 99], endpoint=drill.endpoint(server))
            reader.insist(recorder.get, key)
    drill.felt("reads that met a miscoded share", drill.rise("miscoded_reads_total", before))
    time.sleep(2)
    drill.destroy_disks_once_up(sparing=[victim])


@plan(has_own_disks=True, tuning={"merge_after_ms": 1000})
def cut_the_power(drill):
    """All lose what they have not synced, again and again, and only F+1 start at first. The last time, syncs fail beforehand."""
    for syncs_fail in (False, False, False, True):
        drill.store(16, 300_000)
        time.sleep(drill.random.uniform(0, 2))
        drill.note_exits()
        if syncs_fail:
            drill.cluster.fail_syncs(drill.everyone)
            time.sleep(1)
        drill.do("cut_power", drill.everyone)
        if syncs_fail:
            drill.felt("syncs failed", drill.cluster.cure())
        late = drill.random.sample(drill.everyone, drill.tolerated)
        drill.do("restart", drill.others(late))
        with drill.operator():
            drill.demand_service("a power cut", drill.others(late))
        drill.do("restart", late)
        drill.await_recovery(late)


@plan(has_own_disks=True, tuning={"merge_after_ms": 1000})
def cut_the_power_and_go_on(drill: Drill) -> None:
    """F+2 voters serve after a power cut. F+1 answer nothing, until they are told to go on."""
    for absent in (drill.tolerated - 1, drill.tolerated):
        drill.felt("values stored", len(drill.store(16, 300_000)))
        drill.do("cut_power", drill.everyone)
        late = drill.random.sample(drill.everyone, absent)
        drill.do("restart", drill.others(late))
        if absent == drill.tolerated:
            with drill.window("no-majority"), drill.asking(drill.others(late)):
                time.sleep(SERVICE_S)
            for server in drill.others(late):
                drill.go_on(server)
        drill.demand_service("a power cut", drill.others(late))
        drill.do("restart", late)
        drill.await_recovery(late)
