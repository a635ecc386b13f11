# Going on after the first set is lost

**What holds now.** `cluster recover` founds the first set anew from one stopped voter's index and Raft log. The cluster enters a new
*generation*, and servers of different generations do not hear each other. Raft indexes, positions and upload ids skip ahead by more than
10^12, and the log says so. Shares are kept, and old voters' logs and indexes are renamed, never removed.
[The runbook](../../docs/runbooks/disaster.md#the-first-set-is-lost) has the steps. Since this was written, [uncommitted writes are replayed](../bugs/backups/recovery-reuses-positions.md), [access is suspended](../bugs/backups/recovery-revives-keys.md),
and [the lost history's packs are kept](../bugs/backups/recovery-frees-lost-history.md).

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

The steps of this mechanism are in [the design](../../docs/design/catching-up.md#a-recovery).
