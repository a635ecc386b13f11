# Finding a pack's values without reading the index

**What holds now.** A pack ends with a table of contents: the name and offset of each value. Compaction, draining and merging read that table and look
up each name, so a round's cost follows its packs and not the number of keys. The code is in `core/src/model/contents.rs` and
`node/src/maintenance/compactor/find.rs`.

The table is only a hint. The index alone says which values are live, and a move takes effect only if its value still lies in the old
place. If the values that are found do not add up to the pack's live bytes, the server searches the whole index for the rest. It reads
64 pages of 4,096 rows after each round, while other rounds go on. So a wrong or unreadable table delays one pack, and cannot lose a value
or keep a drain from ending.

## The problem

[Compaction](compaction.md) found a pack's values by reading every value's row, on every server, for every round. Merging would have
had to do so all the time.

## Options

| option | each write pays | each round pays |
|---|---|---|
| scan the index | nothing | every row |
| a reverse row for each value | a second row and its deletion, on every voter | a short scan for each pack |
| the names in the pack's row | its key a second time in every voter's index, written again whenever a neighbour dies | a lookup for each name |
| **the names in the pack** | **its key and about 7 bytes, coded like the value** | one small read for each pack, and a lookup for each name |

Only the first and the last were built. The voters' disks and their time to apply are the scarcest things in a large cluster, and the
last option uses neither. For a segment of 0.5 MB with a key of 40 bytes, the entry is a ten-thousandth of the value.

## Where a table does not work

Three kinds of value are named by the pack's row in the index instead.

- **An append** is named by its position, which the packer does not know. The row has the first position and the number of writes.
- **A large value's packs** are sent before its command is known. Each belongs to that value alone, so the row has one name.
- **A small value that is alone in its pack** is coded straight from the buffer that received it. Adding a table would mean copying it, so
  it is treated like a large one. A pack with several values is copied together anyway. So no write is copied more often than before.

A packer stops joining values 2 MiB short of the largest legal pack, to leave room for the table.

A large value that is deleted may wait for a sweep under another name. If bytes are missing while sweeps are queued, those few rows are read too.

## Figures

`benchmarks/compaction-round` compacts about 72 MB in a second set, and then drains 90 MB from it, beside three voters with generated keys.
The table gives the CPU-seconds of the voters together, which include their idle work. The machine was shared and overloaded. There was one run
with the scan and two with tables, and the raw runs are in `benchmarks/results/compaction-round*.jsonl`.

| keys | compaction, by scan | by tables | drain, by scan | by tables |
|---|---|---|---|---|
| 10^6 | 2.33 | 0.42, 0.40 | 1.29 | 0.49, 0.51 |
| 10^7 | 11.42 | 0.47, 0.39 | 8.10 | 0.49, 0.51 |
| 10^8 | not finished within the time allowed | 0.67, 0.51 | | 0.67, 0.55 |

[Later runs](../runs/scaling-runs.md#a-voter-with-a-billion-keys) found the same cost at 10^9 keys.

## Testing

With `--spoil-tables` the simulator empties every table, repeats an entry or swaps two names. Its runs must still end with every
drain over and every sparse pack compacted. Without that option it reaches the search too, when a table cannot be read during a fault.
