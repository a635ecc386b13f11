# Many drives in one server

**What holds now.** A drive is one more share store, with a label. The server sees its stores as one, and a failed drive as damage to every share on it. So
repair, retraction and taking shares back are the mechanisms that existed already. The log, the index and the other servers know nothing of drives, except for one server's room.
[The last section](../../docs/design/drives.md#drives) has the rules.

## The problem

A server had one directory. Sixty petabytes live on hard drives, a few dozen to a machine, and a write that waits for a hard drive misses the limits on latency.
One process for each drive would need 1,440 sets, and would give a machine's failure the weight of 36. One file system over all the drives would make each drive's failure that of the whole server.

## The choices

| question | chosen | not chosen, and why |
|---|---|---|
| Where is it recorded which drive has a share? | Nowhere. Each store's index is asked. | A table would be a third entry in memory for every pack. A hash of the pack's id would have to be overridden whenever a drive is full, slow or new. |
| What does a lost drive mean? | Each of its shares is damaged. The failed store's index is still in memory, and says which they are. | A rejoin would repair 36 drives for one, and change the Raft membership. |
| Which drive takes a share? | Smooth weighted round robin, by free space. | The emptiest drive would take everything after a replacement, so that one drive would set the pace of merging. |
| How is flash emptied? | By merging earlier. | Moving packs as they are would put millions of small shares on the drives, and each would be merged from there later, with a seek. |
| What room does a server advertise? | That of its roomiest drive. | A sum promises room that no single drive has, so a sender and a receiver could disagree. |
| How is a running server told of a change? | It reads its configuration and the labels every second. | A request over the network would need a right of its own, and the change would still have to reach the file. |
| What if no drive works? | The server behaves as one without drives, and moves the volumes later. | Refusing shares would keep it `recovering` until somebody came. |

Second copies need one rule, which serves three cases: a drive that returns after repair, a drive that is retired, and volumes that leave flash. The copy with the highest level is kept, [once it has been verified](../bugs/data-loss/rotten-drive-displaces-repair.md), and [unless an operator made one of the two](../bugs/data-loss/copied-files-deleted.md).

## The trap

A share can be acknowledged, lost with its drive, and committed afterwards. Repair cannot find it, because its pack is not in the table yet. If the server then called itself `up`, the pack would commit with a cover that is one short, and
no failure would be counted for that. A damaged share of an uncommitted pack already makes the server [retract](retractions.md), so the loss of a drive needed no new rule. The flaw `ForgetOpenBatches` leaves that out.
The window is a few milliseconds, so the simulator aims at it: it pauses a volume's gateway when a drive has just stored its share, and destroys that drive.

## What went wrong on the way

- **Two stores on one directory.** Files are opened by path. When two drives were exchanged under a running server, each store worked on the other's files until the next look at its label. A store adopts
  files that appear, and drops second copies, so it could have removed the only one. Now every call checks that the path still leads to the directory that was opened.
- **One drive in use twice.** The simulator found the same loss by another way, in 2 of 1,000 seeds. A drive was opened at its new path while its old store still waited for a call that hung. The new store dropped its "second" copies, which were the only
  ones. A real file system's lock prevents that, unless the drive comes back as another device. Now a label is in use at one path at most.
- **The fullness of flash cannot be that of its file system.** A disk that is three quarters full of the index, or of other programs' files, would have every write delayed. The measure is shares over shares plus usable free space.

## Figures

[`benchmarks/drives`](../../benchmarks/drives) ran 25 servers with four drives each on one quiet machine of 32 cores, with all files in memory ([raw runs](../../benchmarks/results/drives.jsonl)). No real hard drive was used.
[A preloaded library](../../benchmarks/slow-drives.c) gave each drive one queue, in which a read that needs a seek takes 1/150 s, a sync takes the same, and bytes move at 200 MB/s. It has no page cache, and opening a file is free.

| aim | measured | verdict |
|---|---|---|
| With every segment kept and merged, `live` holds 80% of its rate on flash alone. | With drives and without, it met its limits at 350 MB/s and missed them at 500. | The drives made no difference that these steps can show. But the steps prove only 70%. |
| A cold read of a segment takes at most two seeks on average. | 2.11, over 200 segments of 500 kB. 174 took two, 24 took three, and 2 took one. | Missed narrowly. |
| A lost drive is refilled at 100 MB/s. | 24 to 26 MB/s, for three drives of 200 MB, including the time to notice. With `repair_window_bytes` raised to 128 MiB, 26 to 35. | **Missed by a factor of four.** |
| 36 drives add under 256 MiB to a server. | 41 MiB when empty, and 230 MiB at the peak after merging 2,000 MiB. This was one run of three servers, on a busy machine, with the drives not slowed. | Met, narrowly. |

Each line below is three single runs of 24 s, with packs merged after 3 s. A cell gives the cores that the servers used, and the p99 of a put.

| `live`, all kept | flash, merging off | flash, merging on | drives, merging on | merged, on flash and on drives |
|---|---|---|---|---|
| 200 MB/s | 17.7 cores, 54 ms | 18.9, 76 ms | 19.8, 64 ms | 204 and 213 MB/s |
| 350 MB/s | 19.1 cores, 80 ms | 21.9, 120 ms | 22.6, 121 ms | 359 and 336 MB/s |
| 500 MB/s | 22.0 cores, 153 ms | 27.2, 582 ms | 26.9, 253 ms | 331 and 392 MB/s |

So merging every segment added 7% to the CPU at 200 MB/s and 15% at 350. At 500 it added 24% and fell behind, and the limits were missed that are met without it. The drives were never more than 8% busy, so the cores set the rate here.

Repair reads 13.3 bytes for each byte that it yields, in 80 seeks for each MB. So 100 MB/s would need 8,000 seeks a second, over half of what all the set's drives can do. A wider window helped little.
Reading a volume in larger pieces is the likely remedy, and has not been tried. At 25 MB/s, a drive of 20 TB would take nine days (a projection), during which its server counts as one of the F failures.

## What it costs, and what is left

- Asking each store makes a lookup of a pack's level take one search for each drive. Loading a table of 2 × 10^7 packs on 36 drives does about 1.4 × 10^9 of them. That is a projection, and has not been timed.
- Memory for shares in flight does not grow with the drives: they share the volumes' budget of 144 MiB, and at most eight scrub or copy at once.
- A drive that is unmounted says nothing of its packs. So while a server has one out of use, `lost` counts every share that it lacks as unreachable, and not as gone. That ends with `drive remove` or `drive add`.
- Shares are not rebalanced when a drive is added.

The steps of this mechanism are in [the design](../../docs/design/drives.md#drives).
