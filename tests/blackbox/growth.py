"""Replaces a cluster's only set with a larger one, by the steps of docs/growing.md, while servers fail."""

import time
from collections.abc import Callable

import readback
import video
from cluster import exit_status
from faults import Faults
from operations import DRAIN_S
from recorder import note


def grow(faults: Faults, size: int) -> None:
    cluster, old = faults.cluster, faults.voters
    cluster.size = size
    new = cluster.add_set()
    old_set, new_set = (cluster.nodes[members[0]]["set"] for members in (old, new))
    print(f"growing from {len(old)} servers to {size}", flush=True)
    faults.everyone, faults.sets = old + new, [old, new]
    faults.tell_clients()
    told = time.monotonic()
    faults.await_recovery(new)
    readback.write_through(faults.target, faults.directory, list(map(faults.endpoint, new)), list(map(faults.endpoint, old)), phase="added")

    def crash() -> None:
        """Kills F of each set with the leader among them, or else all."""
        time.sleep(faults.random.uniform(0.2, 1.5))
        leader = faults.leader()
        victims = [s for members in faults.sets for s in sorted(faults.random.sample(members, len(members)), key=leader.__ne__)[: len(members) // 2]]
        victims = [s for s in (faults.everyone if faults.random.random() < 0.3 else victims) if cluster.running(s)]
        print(f"{'':8}  crash {sorted(victims)}", flush=True)
        note(faults.directory, "kill", servers=victims)
        cluster.kill(victims)
        time.sleep(faults.random.uniform(0.5, 3))
        faults.do("restart", victims)

    _carry_out(faults, crash, "move-voters", "--to-set", new_set)
    faults.voters, faults.tolerated = new, size // 2
    faults.heal()
    note(faults.directory, "outcome", what="leaders after a move", case=size, got=faults.leader(), documented=new)

    # Clients must have the new addresses before the drain, and a round of video keeps those that it began with.
    time.sleep(max(0, told + video.ROUND_S - time.monotonic()))
    began, held_bytes = time.monotonic(), faults.set_status(old_set).get("live_bytes", 0)
    _carry_out(faults, crash, "drain", old_set)
    faults.await_exits("drained", old)
    phase = faults.set_status(old_set).get("phase")
    note(faults.directory, "drain", set=old_set, held_bytes=held_bytes, phase=phase, took_s=time.monotonic() - began)
    faults.everyone, faults.sets = new, [new]
    cluster.forget(old)
    faults.tell_clients()
    faults.heal()


def _carry_out(faults: Faults, crash: Callable[[], None], *words: object) -> None:
    """A command that gave up in the outage is run once more, as the documents advise."""
    began = time.monotonic()
    arguments = ["cluster", *words, "--dir", faults.cluster.directory]
    command = faults.cluster.spawn("cluster", *arguments)
    crash()
    if status := exit_status(command, began + DRAIN_S):
        status = exit_status(faults.cluster.spawn("cluster", *arguments), began + DRAIN_S)
    print(f"{'':8}  {words[0]} ended with {status} after {time.monotonic() - began:.0f} s", flush=True)
    note(faults.directory, "outcome", what="commands of growth", case=words, got=status, documented=[0], took_s=time.monotonic() - began)
    if status != 0:
        raise SystemExit(f"{words} did not succeed; see {faults.cluster.logs}")
