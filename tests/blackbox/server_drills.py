"""Drills of servers that are not what they seem: old, resumed, replaced, hung, half cut off, or wrong about the time."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from email.utils import parsedate_to_datetime
from functools import partial

import background
from drill import plan, wait_for
from operations import DRAIN_S
from recorder import note, read_meta, succeeded, write_meta

LATE_S = 12
"""Longer than voters wait for one that is silent or still loading."""
NOTICE_S = 20
MINUTE, DAY = 60, 86_400


@plan(nodes=3)
def restore_a_copy_and_start_late(drill):
    """As `restore_an_old_disk`, but the servers that have the latest writes start long after the others."""
    absent, old = drill.write_with_a_bare_majority()
    drill.do("pause", old)
    for server in old:
        drill.cluster.back_up(server)
    drill.do("resume", old)
    drill.felt("writes that the copy lacks", len(drill.store(8, 1000, drill.others(absent))))
    drill.do("kill", drill.others(absent))
    drill.damage("restore_files", old, along_with=absent)
    time.sleep(LATE_S)
    drill.do("restart", drill.others(absent + old))


def _thaw(drill, server, frozen):
    """It may exit, to be started again."""
    drill.harms[server] = "a resumed process"
    drill.cluster.thaw(server, frozen)


@plan()
def resume_a_voter(drill):
    """A voter helps to commit writes while F are cut off. It goes back to a snapshot with its memory, and the leader loses its links."""
    leader = drill.await_leader()
    voter, *rest = drill.others([leader])
    behind, witnesses = rest[: drill.tolerated], rest[drill.tolerated :]
    frozen = drill.cluster.clone(voter)
    drill.await_recovery([voter])
    drill.store(4, 100_000, [voter])
    drill.cluster.drop_packets(behind, [leader, voter, *witnesses])
    drill.felt("writes that it forgot", len(drill.store(12, 1000, [leader])))
    time.sleep(4)
    drill.cluster.kill([voter])
    drill.cluster.drop_packets([leader], [voter, *behind])
    _thaw(drill, voter, frozen)
    drill.read_lasting(behind)
    drill.cluster.mend_links()


@plan(nodes=3, sets=2, options=("--dedicated-voters",), tuning={"repair_window_bytes": 1})
def resume_a_holder(drill):
    """A server takes shares and goes back to a snapshot with its memory. F others are lost the moment that all are called up."""
    holder, *rest = drill.sets[1]
    frozen = drill.cluster.clone(holder)
    drill.await_recovery([holder])
    drill.store(4, 100_000, [holder])
    drill.felt("writes that it forgot", len(drill.store(800, 16_000, rest)))
    time.sleep(3)
    _thaw(drill, holder, frozen)
    wait_for(lambda: not drill.cluster.running(holder), 0.5)
    with drill.supervising():
        drill.destroy_disks_once_up(sparing=[holder])


@plan(nodes=3)
def replace_a_running_machine(drill):
    """`--wait-up` must wait for the new machine, though the old one still runs. At the end it must wait for a set that never starts."""
    drill.felt("values stored", len(drill.store(40, 100_000)))
    server = drill.random.choice(drill.voters)
    process, _ = drill.cluster.replace(server)
    drill.tell_clients()
    drill.wait_up(absent=[server])
    drill.do("restart", [server])
    drill.destroy_disks_once_up(sparing=[server])
    process.kill()
    return lambda: drill.wait_up(absent=drill.cluster.lay_out_a_set())


@plan(tuning={"merge_after_ms": 1000})
def destroy_disks_once_up(drill):
    """Three times, F disks are destroyed the moment that `--wait-up` vouches for the F before them."""
    victims = []
    for _ in range(3):
        drill.felt("values stored", len(drill.store(60, 200_000)))
        victims = drill.destroy_disks_once_up(sparing=victims)


@plan()
def hang_a_server(drill):
    """One server pings, but its disk does nothing. Another loses its disk, and must be repaired all the same."""
    hung, wiped = drill.random.sample(drill.voters, 2)
    drill.cluster.hang(hung, drill.cluster.nodes[hung]["data_dir"])
    drill.store(40, 200_000, drill.others([hung]))
    time.sleep(NOTICE_S)
    drill.do("kill", [wiped])
    drill.damage("wipe", [wiped])
    drill.await_recovery([wiped])
    drill.stop_if_allowed([hung], "a hung disk")
    drill.harms[hung] = "a hung disk"
    drill.felt("calls that hung", drill.cluster.cure())


@plan()
def ask_what_may_stop(drill):
    """`may-stop` is obeyed with nothing wrong, beside a broken link, and beside a server that is finishing its last request."""
    drill.felt("spells with all up", drill.wait_up())
    drill.stop_if_allowed([], "nothing")
    drill.wait_up()
    ends = drill.random.sample(drill.voters, 2)
    drill.cluster.drop_packets(ends[:1], ends[1:])
    time.sleep(NOTICE_S)
    drill.stop_if_allowed(ends, "a broken link")
    drill.cluster.mend_links()
    drill.wait_up()
    leaving = ends[:1]
    with drill.trickling(["trickled/last"], leaving):
        time.sleep(1)
        drill.do("terminate", leaving)
        time.sleep(3)
        drill.felt("servers that were leaving", drill.cluster.running(leaving[0]))
        drill.cluster.pids.pop(leaving[0])  # Its exit has been asked for.
        drill.stop_if_allowed(leaving, "a server that is stopping")
    drill.await_exits("stopped", leaving)


@plan()
def set_clocks_wrong(drill):
    """F clocks, the leader's among them, go ahead and behind, while values under a lifecycle rule are written through all."""
    for seconds in (12 * MINUTE, -12 * MINUTE, 40 * DAY, -40 * DAY):
        leader = drill.await_leader()
        wrong = [leader, *drill.random.sample(drill.others([leader]), drill.tolerated - 1)]
        # Every other time the leader's is right, and only gateways' are wrong.
        for servers in (wrong, drill.random.sample(drill.others([leader]), drill.tolerated)):
            for server in servers:
                drill.cluster.shift_clock(server, seconds)
            with drill.reader("dated").open() as recorder:
                writes = [recorder.put(drill.endpoint(s), f"brief/{recorder.new_value()}", 1000) for s in drill.everyone]
            drill.felt("values written beside wrong clocks", sum(map(succeeded, writes)))
            time.sleep(4)
            for server in servers:
                drill.cluster.shift_clock(server, 0)


@plan()
def pass_wrong_clocks_around(drill):
    """F clocks are behind, and are put right just as the leader's and others go ahead. Values are written at once, and must get the right date."""
    for _ in range(10):
        leader = drill.await_leader()
        others = drill.random.sample(drill.others([leader]), 2 * drill.tolerated - 1)
        for wrong, seconds in ((others[: drill.tolerated], -12 * MINUTE), ([leader, *others[drill.tolerated :]], 40 * DAY)):
            for server in sorted(drill.everyone, key=wrong.__contains__):
                drill.cluster.shift_clock(server, seconds * (server in wrong))
            with drill.reader("dated").open() as recorder:
                writes = [recorder.put(drill.endpoint(s), f"dated/{recorder.new_value()}", 1000) for s in drill.everyone * 6]
                for write in filter(succeeded, writes):
                    if modified := recorder.head(write["endpoint"], write["key"]).get("modified"):
                        error_s = round(parsedate_to_datetime(modified).timestamp() - time.time())
                        drill.saw("dates of values", [write["key"], error_s], abs(error_s) < MINUTE, True)
            drill.felt("values written beside wrong clocks", sum(map(succeeded, writes)))
            time.sleep(1)
    for server in drill.everyone:
        drill.cluster.shift_clock(server, 0)


def _restart_with(drill, **settings):
    drill.do("kill", drill.everyone)
    drill.cluster.retune(**settings)
    drill.do("restart", drill.everyone)
    drill.await_recovery(drill.everyone)


@plan()
def repair_behind_paced_links(drill):
    """F servers lose their disks. Each needs 60 MB of volumes, which is 6 s of a link, while viewers fill the others' links."""
    keys = [write["key"] for write in drill.store(60 * (drill.tolerated + 1), 1_000_000, seconds=90)]
    _restart_with(drill, merge_after_ms=1000)
    merged = lambda: sum(drill.counts("merged_bytes_total", drill.everyone).values()) > 54e6 * (drill.tolerated + 1)
    drill.felt("spells of merging", wait_for(merged, 60))
    _restart_with(drill, merge_after_ms=3_600_000, link_mbit=80)
    victims = drill.pick(drill.tolerated)
    drill.do("kill", victims)
    drill.damage("wipe", victims)
    stop, reader = threading.Event(), drill.reader("viewing", drill.others(victims))

    def view(endpoint):
        with reader.open() as recorder:
            while not stop.wait(0.01):
                recorder.get(endpoint, random.choice(keys))

    with background.running([partial(view, endpoint) for endpoint in reader.endpoints * 3], stop):
        drill.await_recovery(victims)
    _restart_with(drill, link_mbit=0)


@plan(nodes=3, sets=2, options=("--dedicated-voters",))
def upload_slowly_into_another_set(drill):
    """With no fault, one upload begins each second at a server that stores nothing itself. Each takes 26 s."""
    keys, gateway = [f"trickled/{n}" for n in range(30)], drill.voters[:1]
    # The load's quick writes through that server would stand in for the signs of life that it owes.
    write_meta(drill.directory, {**read_meta(drill.directory), "endpoints": list(map(drill.endpoint, drill.others(gateway)))})

    def upload(number):
        time.sleep(number)
        with drill.trickling([keys[number]], gateway):
            time.sleep(26)

    with ThreadPoolExecutor(len(keys)) as pool:
        drill.felt("slow uploads", len(list(pool.map(upload, range(len(keys))))))
    note(drill.directory, "sent-again", keys=keys)


@plan(nodes=3, sets=3, options=("--dedicated-voters",))
def drain_beside_a_cut(drill):
    """One server of the drained set cannot reach the set that takes its values."""
    _, leaving, staying = drill.sets
    drill.felt("values stored", len(drill.store(60, 100_000, leaving)))
    drill.cluster.drop_packets(leaving[:1], staying)
    held_bytes = drill.set_status(1).get("live_bytes", 0)
    drill.order_drain(1, list(map(drill.endpoint, drill.voters)), time.monotonic() + DRAIN_S)
    removed = wait_for(lambda: drill.set_status(1).get("phase") == "removed", DRAIN_S)
    note(drill.directory, "drain", set=1, held_bytes=held_bytes, phase=drill.set_status(1).get("phase"))
    drill.cluster.mend_links()
    if removed or wait_for(lambda: drill.set_status(1).get("phase") == "removed", DRAIN_S):
        drill.await_exits("drained", leaving)
        drill.everyone = drill.others(leaving)
        drill.sets.remove(leaving)
        drill.cluster.forget(leaving)
        drill.tell_clients()
