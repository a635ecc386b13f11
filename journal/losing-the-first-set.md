# Going on after the first set is lost

**What holds now.** `cluster recover` founds the first set anew from one stopped voter's index and Raft log. The cluster enters a new
*generation*, and servers of different generations do not hear each other. Raft indexes, positions and upload ids skip ahead by more than
10^12, and the log says so. Shares are kept, and old voters' logs and indexes are renamed, never removed.
[The runbook](../docs/runbooks/disaster.md#the-first-set-is-lost) has the steps. Since this was written, [uncommitted writes are replayed](bug-recovery-reuses-positions.md), [access is suspended](bug-recovery-revives-keys.md),
and [the lost history's packs are kept](bug-recovery-frees-lost-history.md).

## The problem

With 13 of the 25 voters' disks lost, the cluster stopped for good, although each of the other 12 had the whole index and the other sets
had all their values. The hard part is not the survivor. It is everything that has seen more than the survivor did: the other sets, which
have followed the lost history and pruned by it; clients, which hold its positions; and old voters' disks, which may turn up at any time.

## How the new set gets its first majority

| option | what is wrong with it |
|---|---|
| The survivor becomes the only voter, and the others join it one by one, as with etcd's `--force-new-cluster`. | Writes would be acknowledged on one disk until the others had joined. Start-up and elections would need a second set of rules, for a set that is smaller than N. |
| Copy the survivor's files to F other voters. | Every file names its owner, and on real machines the operator would move terabytes by hand. Snapshots already do that. |
| Empty voters make themselves founders when they hear of the recovery. | A voter that lost its disk again would do so twice, and forget its votes. |
| **Report on each host, plan in one place, and apply on each host,** as with CockroachDB's `debug recover`. | The operator visits every host twice, and must not apply an old plan to a new disk. `format` has the same rule. |

All N are voters from the first moment, so Raft itself acknowledges nothing until F+1 have copied the index. The founders get a new
incarnation, which an empty index does not list as a voter, so only the source can stand for election. No rule of elections has changed.

The source applies its whole Raft log, committed or not, because it cannot know which entries were acknowledged. The best log is chosen as
in an election, by term and then by length.

## The fence

| option | what is wrong with it |
|---|---|
| New incarnations alone | F+1 old voters are still a majority of their own membership, and the other sets would follow them. |
| The hash of the history | It tells that two histories differ, but not which one the operator chose, so it would halt both. |
| A new cluster id | Every share's name and checksums include the id, so all shares would become foreign. |
| New certificates, with higher tenures | An old disk that is put back into a machine uses that machine's new certificate. |
| **A generation in every frame, in each disk's identity, and in the configuration** | Old voters that have their old configuration, and reach no recovered server, can still serve each other's clients. Nothing can reach them to say otherwise. |

A server that is behind is told so by the first peer that it talks to, and notes that on its disk before it restarts. The frame costs one more byte.

## The other sets

We looked for ways in which a server of another set could carry on in place, and found a special case for each of: a ledger that is
ahead of the new pack table, floors that seem to rise, serials that are given out again, sessions that no longer exist, and an incarnation that the
recovered history has never admitted. So such a server simply restarts and rejoins with its shares, as after a lost identity. It needs no operator.

- Floors in the recovered state are at or above those that the servers pruned to. Those servers are short of the floor for a moment, and their
  marks then lower it. All marks are cleared, since a server may have lost its disk after making them.
- Sessions are named by Raft indexes, and packs by sessions. The new indexes are above any of the lost history, so no pack id is used twice.
  The lost history's packs belong to closed sessions, and are dropped as orphans.
- A set that enlisted in the lost history enlists again when its servers ask to rejoin.

## Positions

Giving out the lost positions again would keep the log free of gaps. But a follower that had read up to 150 of the lost history would carry on
from 151 of the new one, and never learn that 101 to 150 are now other writes. So positions skip, a `recover` line says which are lost, and a reader
that asks for one beyond the first gets 410, as after a trim. Nobody knows how far the lost history went, so the skip is simply large: seven months of writes at 50,000 a second.

## How it was tested

Eight tests use real processes, among them one with 24 of 25 voters' disks lost beside a second set of 25. In the simulator, 3,000 seeds were made to end
with a recovery, and 1,988 of them were sound enough to reach it. None failed. They had 1,850 crashes inside the command, fenced 1,551 old voters, and read
back 26,378 values. Each of six planted mistakes was caught within the first seven seeds: no fence, no skip of positions, no renaming of old
indexes, keeping what was witnessed before, not syncing the source's checkpoint, and not applying its Raft log.

We expected a value that the lost history had deleted to be gone. A small one was read back whole: the store leaves a few dead shares in their
segments, and finds them again at the next start.

## Limits

- The lost history may have deleted or moved older values, and freed their shares. Their keys come back without their bytes. If a value was
  merged, its bytes are in a volume whose table of contents names it, but that volume is dropped as an orphan. Salvaging those is not built.
- A disk that turns up after the recovery gives back its shares, but its longer history cannot be joined to the new one.
- A report reads the whole index, to find damage before anything relies on it. Its time on a large index has not been measured.

## How it works now

Paths are under `crates/`.

### A recovery

After more than F of the voters' disks are lost, `cluster recover` founds their set anew (`core/src/recovery/disaster.rs`).

1. Each stopped voter's disk is described, with its whole Raft log applied in memory. The most complete history is chosen as in an election.
2. That voter's index gets a checkpoint that begins the next *generation* (`core/src/state/machine/disaster.rs`). All sessions are closed, every voter
   has a new incarnation, and Raft indexes, positions, upload ids and tokens' serial numbers skip far ahead, so that none that the lost voters gave out is used again.
   All access but the operator's is suspended (`core/src/state/machine/suspension.rs`).
3. The other voters get empty logs, and keep their shares (`node/src/startup/refounding.rs`). They elect the survivor, and copy its index as a snapshot.
4. Every frame names its sender's generation (`runtime/src/rpc/peers/fence.rs`). A server of an earlier one, in any set, is told so and is otherwise not heard.
   It notes that, restarts, and rejoins with its shares (`node/src/startup/generation.rs`).
5. That history ends at the survivor's commit index. The entries after it are only rehearsed, and each write that took effect waits as a *replay* (`core/src/state/machine/tail.rs`). The leader asks the sets
   whether its bytes can be read, and then has it carried out at a new position, or dropped (`node/src/maintenance/replays.rs`). Until then, whatever depends on it is refused.
6. Shares from before the recovery that are not in the pack table are kept, until an operator gives them up.
7. The lost history may have moved values into those packs, and freed the ones that the index names. So if any pack cannot be rebuilt, the leader has each set read its kept packs (`node/src/read/kept.rs`), and
   moves every lost value whose bytes it finds there, by their hashes, or for old values by their ETags and the tables of contents (`node/src/maintenance/rescue`). Dropping a replay and giving up the shares both wait for that search.

### Details that the manual leaves out

- The key in `cluster.json` stays in force where it can be proved that it was never revoked. A server whose data directory lies beside its `node-ID.toml`, as with `cluster up`, writes each key's id to `revocations/ID` there before it revokes the key, and answers 503 if it cannot. The proof is that every server of the cluster has such a list in that directory, and none names the key. A list that was deleted proves nothing from then on.
- After a recovery, new keys and tokens work at once, and those tokens have a new signing key. No token's serial number is used again.
- `cluster recover` counts the voters that gave no report, or whose report is that of an empty replacement. If those are a majority, it names them and stops.
- Values that were merged, compacted or drained since the survivor last heard are among the kept shares. The leader finds them and writes them again, into the first set unless that is drained, which takes room.
- `give-up` is refused until the search has ended, and none of the survivor's last writes is given up.
- If a set was drained and removed in the lost history, the survivor still knows it, and its values are restored like any that were moved.
