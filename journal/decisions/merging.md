# Merging old packs into volumes

**What holds now.** Packs that outlive `merge_after_ms` are rewritten into volumes of about 64 MiB, by the same conditional moves that compaction uses.
[The last section](../../docs/design/disk-space.md#a-merge) has the steps. The rules are in `core/src/maintenance/merging.rs`, and the queues in
`core/src/maintenance/candidates.rs`.

## The problem

Every server keeps an entry in memory for each pack of its set, and a segment of 0.5 MB often has a pack to itself. A year of them would take
hundreds of gigabytes on each server. A cold read of such a segment also asks 13 servers, since each holds a thirteenth of it.

## Choices

These were reasoned, and only the chosen option was built.

- **Finding the work.** Walking the pack table once a second would grow with all packs. The ledger instead keeps two sorted queues: sparse
  packs by emptiness, and packs that are not volumes by age. A full volume is in neither. A round reads at most 4,096 entries.
- **Dividing it.** The queues are split into 200 partitions. Each belongs to one server, and those of an absent server are spread over the
  others. A share by rank among the servers that are up, as before, would move nearly every pack to another server at each failure.
- **Runs of 1,024 packs.** If packs were dealt out singly, all 25 servers would fill a volume at the same slow rate, and each would be left
  with a partial one. With runs, one server fills whole volumes from values that were written together, and will probably die together.
- **Leftovers.** A slow writer never fills a volume within the wait. Leaving its packs alone would let them pile up, and adding each new pack
  to the last leftover would rewrite a value hundreds of times. So a leftover is merged only into a pack of twice its size, or into a volume.
- **Lifetimes before buckets.** A volume whose values expire together dies whole, and needs no compaction. So lifetimes that fall between
  different powers of two never share one. Buckets do share one when they are too small to fill their own, or 10,000 buckets would mean 10,000 leftovers.
- **Outages.** Volumes shrink with their shares' limit, to 8 MiB with 12 of 25 away. Those under two fifths of the full size are merged again
  afterwards. The half-size volumes of a zone's outage are not, so that they do not compete with its repair.
  Packs from before the outage are left alone if their shares would more than double: with 12 away they would take 13 times their size.
- **A nearly full set does not merge.** Copies would take the room that compaction needs, and such a set takes few new packs anyway. One full
  disk is not enough to stop it, since writes go on without that server.

The pack's row has grown by a birth time, the length of its values and one flag. That is 8 bytes of memory for each pack.

## Figures

These are from 25 servers on one shared machine, with two to four times as many runnable threads as cores. So the counts can be trusted, CPU time
roughly, and latency not at all. The raw runs are in `benchmarks/results/kept-writes.jsonl` and `merging-cost.jsonl`.

`benchmarks/kept-writes` merges after 10 s while servers crash, and verifies every value. Write amplification is all that went to files of shares, for each byte put.

| run | packs for each 64 MiB | settled disk | write amplification | cold reads of 300 that asked at most two servers |
|---|---|---|---|---|
| 0.5 MB, 1.3 GB in 2 minutes, volumes in the same files as young packs | 1.07 | 1.96x | 7.3 | 300 |
| 0.5 MB, 1.4 GB in 4 minutes | 1.07 | 1.94x | 4.4 | 297 |
| 64 KiB, 0.6 GB in 30 s | 1.34 | 2.00x | 6.3 | 297; the other three hedged |

Each value was moved once. Two writes at 1.92x make 3.85 the least possible amplification. In the second run, the median server's memory stayed
between 103 and 109 MiB from the 90th second on, and one that was writing a volume reached 294 MiB.

[A run of thirty minutes](../runs/scaling-runs.md#thirty-minutes-of-kept-writes) followed. Its first attempt was lost to a race in the launcher, which took a server that it
was itself killing for one that had crashed.

**The cost to `live`** at 100 MB/s, in CPU-seconds for each GB, was 40 to 55 with merging off, 36 to 70 with merging after 10 s, and 40 to 51 with merging
after 1 s. Four more runs, two of them with merging off, failed requests because the machine was swamped. So no difference shows above the noise. But `live` deletes
its segments after 6 s, and leaves little to merge.

**Merging itself** took 11 and 12 CPU-seconds for each GB in two runs on an otherwise idle cluster, and one server merged about 100 MB/s. So if every segment is kept,
merging adds about a quarter to the CPU that the main job takes. Its profile is flat: context switches, fresh pages, copies and checksums take 5 to 10% each.

## Wrong guesses

- **"Recorded traffic with overwrites tests the move's condition."** With the condition removed, that test still passed: its contended keys were overwritten again
  within milliseconds, which hid the damage. It now also overwrites 1,500 keys just once, during their merge, and failed both runs without the condition.

The steps of this mechanism are in [the design](../../docs/design/disk-space.md#a-merge).
