# Applying in lanes

**The problem.** 1,000 machines bring 90,000 mutations a second, and the order should carry 300,000. One thread applied 100,000 of `bench order`'s, but only 21,000 of the main job's.

**The load.** `apply-load` feeds one state machine and index the records of 1,000 gateways in 40 sets, with one to five writes each. 60,000 streams put a segment, overwrite a playlist and delete an old segment, with real keys, headers and packs.
Every write has a token and a balancer's id. A tenth of the segments expire instead, and there are watermarks and trims. There is no Raft. `--hurry` speeds the records' clock, so that ids are forgotten within a short run.

## Figures

These are single runs on tmpfs, on a machine of 32 cores with a load average of 50 to 200, with `--window 5`. Processor time is in µs a mutation. It is inflated by the crowding, and the rates say little.

| | mutations/s | applying | of that, on the first thread | flush | compaction |
|---|---|---|---|---|---|
| before | 21,000 | 43 | 43 | 7 | 21 |
| one lane | 37,000 | 22 | 22 | 3 | 10 |
| 12 lanes on 16 shared cores, with caches for 8 GiB and checkpoints of 64 MiB, before ids are forgotten | 110,000 to 130,000 | 23 | 4 | 5 | 6 |

On an otherwise idle machine, whose host took a fifth of its time, ten lanes on 16 cores began at 205,000 a second and fell to 135,000–170,000, beside 50,000 lookups a second. That was before sessions were settled beside the lanes.
With that done (`ffcd6d6f`), on a quiet host, `apply-load --lanes 12 --memory-gib 8 --hurry 4 --lookups 50000` gave these thousands a second, for each two million positions from the second such stretch on:
339, 298, 280, 276, 236; then 344, 307, 290, 266, 227; then 348, 294, 287, 292, 248. The lanes' time grew from 14 to 21 µs a mutation as the index reached 1.2 GB.
**So 300,000 has not been sustained,** and neither ten minutes nor 10⁹ keys have been tried. At some 33 µs in all, 16 cores could do 480,000. What stands between is a round's serial part of about 2 µs, and the waits at its joins.

Without write ids, with 3,000 streams and rounds of 4 KiB, applying fell only from 12–13 µs to 9–11.

## What was tried

**One deciding thread, with lanes that decode and read ahead for it.** It needs no rule to know of lanes, and was expected to leave 3 µs on that thread. It left 6 to 12, and reached 81,000 to 142,000 a second in ten lanes.
The profile was flat: each field that another core had written cost a cache miss. It remains for the entries that cannot go into lanes.

**Lanes by key. Chosen.** Splitting every rule into a part that decides and a part that writes would have touched them all, and every later one. Instead each lane is a whole `Machine`, which runs the unchanged code on its own keys.

- Rows hold positions, and those depend on other lanes' verdicts. The lanes guess that no write is refused, and start again if one is. So a round with refusals, as under a redundant prefix, is decided twice. That cost has not been measured.
- Freed extents, usage, ids and the count of tombstones are collected in the lane, and added up afterwards.
- A lane that scans, touches another table, or changes any other metadata fails, and its run is applied serially. That covers values that a backup's snapshot holds, objects in parts and damaged extents, and will cover a rule that is added later.
  It also hid a mistake: one lane left its position changed, so every run fell back, and all answers were right. The benchmark and the test now count the writes that were decided in lanes.
- Sessions are settled beside the lanes, on the guess that every batch is admitted.

**For one thread too.** These were measured only together, in the row for one lane above.

- The write buffer is one array of bytes, which is not sorted, and a key is hashed once on its way into the memtable.
- A scan sorts only the memtable's keys with its first byte, so a trim no longer sorts the objects.
- A trim skims a row of history for its bucket, and notes that once for consecutive rows.
- Young tables have a filter of all their keys in memory, which answers from one word.
- [Write ids are in pages](write-id-pages.md).

## Constants

- The default cap on history grows to the last hour's lines, up to 1/8 of the disk. Each voter estimates that from its own samples, so a new leader knows it.
- A checkpoint is due once its entries have taken 2 s to apply.
- Caches grow with `memory_bytes`. So do checkpoints, open files and the rate of snapshots, up to four times. The runs in lanes above had checkpoints twice as large as that.
- Expiry has since got [rounds of several records](expiry-rounds.md).

The steps of this mechanism are in [the design](../../docs/design/load.md#rounds-and-lanes).
