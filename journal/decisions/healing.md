# Healing fast

**What holds now.** A server that lacks shares asks its peers in turn to decode those packs and send it finished shares. The packs
that would survive the fewest further failures go first. At most 32 MiB of packs are under repair at once, or a quarter of that
while clients write. Later changes made repair [scale to 20 million packs](pack-ledger.md), and
[wait for young packs](hedge-budget.md).

## The problem

A server that has lost its disk counts as one of the 12 failures until it holds its share of every pack.
Each byte of a share takes 13 to rebuild, so the goal of 50 MB/s of shares means decoding 650 MB/s of
packs, beside the clients.

## The options

Only the second was built; the others' costs are arithmetic.

| who decodes | into the server's link | in all |
|---|---|---|
| the server itself | 13 bytes a byte, and all the decoding on its cores | 13 |
| **a random peer for each pack, which sends the finished share** | **1** | 14 |
| one peer for all the servers that lack the pack | 1 | 13/n + 1, for n of them |

The third would help when many return together, but they would have to agree on a peer and a moment.
With the second each server pulls by itself, from its own ledger, and a crash loses no state.

- **Order.** The marks say how many living servers hold each pack's floor. Those packs that would survive
  the fewest further failures go first, and among equals the oldest, which lie together on the disks.
- **Only what will be kept.** A server asks for no higher level than the number of servers still away.
  Servers that return together never fetch layers only to prune them.
- **A window of bytes**, 32 MiB of packs, in place of a count of repairs: a count suits either 64 KB
  packs or 4 MB ones. While clients write it is a quarter of that. The traffic has its own connections.
- **Progress.** `status` shows the bytes left, and the time at the recent rate.

## Figures

25 servers on a quiet 32-core machine, ext4, 10 GB live, one run each of `benchmarks/disk wipe-1m wipe-64k`.
The time runs from starting the empty server until it votes again. The load is `live` at 100 MB/s. The
whole cluster's shares fit in the page cache, so cold disks would be slower.

| values | idle | under load | put p99, alone | put p99, beside the repair | get p99, alone and beside |
|---|---|---|---|---|---|
| 1 MiB | 173 MB/s, 4.4 s | 60 MB/s, 13.6 s | 93 ms | 86 ms | 26 and 22 ms |
| 64 KiB | 155 MB/s, 4.9 s | 56 MB/s, 14.6 s | 58 ms | 151 ms | 9 and 14 ms |

Servers that were away for all the writing had their shares, and the others had pruned, in 9, 12, 14 and
21 s for one, two, three and four of them. That grows with their number, as the table above predicts.

## Wrong guesses

A first run with 0.5 GB on a crowded machine gave 11 MB/s, and looked like a bottleneck. Over a second of
any such run is the rejoin and the wait for stragglers' shares, whatever the size. Nothing was tuned
between that run and the figures above.

## Limits

- The throttle knows only whether clients write, not how they fare. It was not tried at the highest rate
  that the cluster can take.
- For a moment during the change of voters, `status` shows sound servers as `recovering` too.
