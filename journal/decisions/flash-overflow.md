# Each server empties its own flash

**The problem.** Writes need room on flash, and only merging made any. Merging is a decision of the whole set, and has several good reasons to wait.
[Full drives](../bugs/availability/full-drives-stop-a-set.md) and [an outage](../bugs/availability/flash-fills-during-an-outage.md) each made it wait for good, while a separate rule told clients that it would soon make room.

| option | verdict |
|---|---|
| Merge whatever the cost while flash is low | Not built. Shares may grow thirteenfold, and the small volumes of an outage would be merged again and again, since a pack does not say who wrote it. |
| A server with full drives refuses clients' shares | Not built. It removes only one of the reasons to wait. |
| **A server moves unmerged shares to its own drives** | Chosen. It needs no other server, and the verified move existed already, for retiring drives. |

Shares overflow once they take 65% of the flash that they could have: after merging has been hurried, at 50%, and before writes are delayed, at 75%. Such packs are merged later, like any others.

One judgement, `Headroom::can_empty_flash`, now says whether a full flash is a delay or makes the server full. It decides the move, the hurry, the delay, and whether a client gets `SlowDown` or 507.

**Costs.** Until they are merged, such shares are small, so reading and repairing them takes more seeks. They are written to a drive once more. We have not measured the rate of the move on real drives.
