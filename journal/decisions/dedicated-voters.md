# Voters that hold no values, and their room for the index

**What holds now.** `cluster drain 0` empties the first set and leaves its servers as voters, and `--dedicated-voters` does that from the cluster's birth.
`status`, the page and the metrics show the size of the index, the room for it and how long that lasts. An alert fires 30 days ahead.
[The manual](../../docs/growing.md#dedicated-voters) has the commands.

## The problem

Every voter stores every key, which by calculation is 8 TB a year at 0.5 MB a value. The same disks also held a set's share of the values, so
values could take the index's room. The only warning came when keys were already being refused, and replacing 25 voters one at a time takes weeks.

## The options

These were compared by reasoning, not measured.

| option | why or why not |
|---|---|
| A setting on each voter that refuses shares | The servers of a set could disagree, and nothing would move the values that are there. |
| A new phase in the catalog, entered once the set is empty | A pack that is on its way could commit after that, and would stay for ever. |
| Leave the first set `Draining` for good, and never remove it | Chosen. Placement already avoids such a set, and the compactor already moves whatever arrives. Only `status` calls it `voting`. |

At birth, the second set's enlistment starts the drain, so some set always takes values. For the same reason the last such set cannot be drained.

The outlook is the slope of a line fitted to at most 128 readings of the last day, since an index rises and falls as it compacts. An alert on
a percentage would come too late for a fast writer and years early for a slow one. The archive of the Raft log counts as free room, because it gives way.

## What failed

- A drained first set never counted as settled: a draining server took no census of sparse packs, which had not mattered while every such set was
  about to leave. 18 of the first 94 simulator seeds showed it, as did both tests with real servers.
- A gateway whose own set had lost its majority looked only at active sets, and refused writes that the voters could have taken (6 of 600 seeds).
  The first set is now the last resort. The cost is that values go to the voters' disks, down to the reserve, while every other set is full.
