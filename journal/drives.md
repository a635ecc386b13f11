# Many drives in one server

**What holds now.** A drive is one more share store, with a label. The server sees its stores as one, and a failed drive as damage to every share on it. So
repair, retraction and taking shares back are the mechanisms that existed already. The log, the index and the other servers know nothing of drives, except for one server's room.
[The architecture](../docs/architecture.md#drives) has the rules.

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

Second copies need one rule, which serves three cases: a drive that returns after repair, a drive that is retired, and volumes that leave flash. The copy with the highest level is kept. Of equal ones, that on a drive which has been working is.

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

## What it costs, and what is left

- Asking each store makes a lookup of a pack's level take one search for each drive. Loading a table of 2 × 10^7 packs on 36 drives does about 1.4 × 10^9 of them. That is a projection, and has not been timed.
- Memory for shares in flight does not grow with the drives: they share the volumes' budget of 144 MiB, and at most eight scrub or copy at once.
- A drive that is unmounted says nothing of its packs. So while a server has one out of use, `lost` counts every share that it lacks as unreachable, and not as gone. That ends with `drive remove` or `drive add`.
- Shares are not rebalanced when a drive is added.
