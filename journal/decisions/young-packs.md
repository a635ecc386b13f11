# Hash tables for young packs

**What holds now.** The share index and the planner's pack table keep their newest 14,000 packs in hash tables. A pack enters [the sorted maps](pack-ledger.md) only if it
outlives that many others, or when something reads them in order. That saves about 2% of the CPU under `mix-64k`, for up to about 6 MB a server (computed).

## The problem

Every server looks each pack up about 35 times between its arrival and its death. The sorted maps were built for millions of packs in little memory, and each search of them misses the processor's cache several times.

## Options

One thread replayed those calls for 25 servers in turn, with 25 gateways and 6,000 live packs. Two runs on a busy machine, in µs for each pack and server:

| | |
|---|---|
| sorted chunks of 64, with binary search | 10.2 / 9.0 |
| the same, with a table of where each key was last found ([the patch](../patches/young-packs-hints.patch)) | 10.9 / 10.8 |
| a scan from the chunk's end, for the binary search | 6.7 / 6.9 |
| hash tables | 1.0 / 1.7 |

We had expected the hints to save two thirds, with no change to any caller. They gained nothing, probably because checking one misses the cache as often as a search does. We took the last two rows.

25 servers on five cores, on tmpfs, `mix-64k` at 400 writes a second, in turn. The second build also had some unrelated changes.

| | before | after |
|---|---|---|
| the share of the profile in the store, the intake, the planner and all maps | 7.5% / 6.7% | 5.0% / 4.8% |
| CPU-seconds for each GB | 179 / 177 | 178 / 176 |

The cores were nearly full, and batches shrink as time is freed, so the total hardly shows it.

## Costs

Loading the pack table after a start passes each row through the hash table. We have not timed that. Builds with debug assertions have only 8 places, so that the simulator's packs grow old.

## Not tried

- The planner's other maps, by serial and by age, and that of unclaimed shares. They are read in order several times a second.
- Under a light load, writing zeros ahead in segments and keeping upper layers in layer 0's file. By [the figures for appends](cold-memory.md#ways-to-append), each might take 1 to 2 ms off a write when 25 servers share one disk. Each would write every byte twice.
