# Interleaving

**What holds now.** From level 13 on, in sets of nine or more, a pack of several values is dealt out to its plain rows in units of 4 KiB. So is a volume, unless its set has drives.
With five of 25 down, a 64 KB value then takes 1.5 times its bytes to read, and not 3.5. [The design](../../docs/design/writes-and-reads.md#interleaving) says which packs.

## The problem

[Memory and the choice of rows](reads-in-an-outage.md) do nothing for a value that is older than both the outage and its gateway's memory. In a trial on separate machines the collapse came back once such values were read.
A lost byte takes its whole column, so a value that lies in *w* rows costs 13/*w* times its bytes if any of those holders is down. With five down, that averages 3.4 for one row, 1.7 for seven, and 1.0 for thirteen, before rounding to blocks.

## Three layouts

`benchmarks/failures shared`, with 25 servers on a crowded machine, values of 64 to 66 KB, and nothing in memory. Each figure is one run. The five lie evenly apart.

| | one run of the pack for each row | units of 8 KiB: 8 or 9 rows | **units of 4 KiB: 13 rows** |
|---|---|---|---|
| bytes for each, none down | 1.06 | 1.06 | 1.06 |
| bytes for each, five down | 3.57 | 2.04 | **1.52** |
| the same, if the five are neighbours | 3.48 | 1.56 | 1.32 |
| on simulated hard drives: seeks for a read, none down | **2.2** | not run | 35.8 |
| the same, five down | **7.6** | not run | 24.5 |

The first column's 3.57 is of volumes, and its 3.48 of packs with `ef3e5266`. The bytes are those that holders read. One read in eight also goes through [a cache owner](homes.md), which sends the value once more.

We wanted seven rows, and expected 1.7 of them. But a holder sends whole blocks, and a value begins anywhere in a band, so even eight or nine rows miss that. Fewer were not run.

On drives a row costs two seeks, for its checksums and its bytes, and the healthy reads were slow enough to be hedged too. Interleaving takes more seeks even with five down. So volumes for drives stay as they were, and **the target of 1.7 is not met for them.**

## Why a healthy read costs more, and whether it must

It is the messages. Before this change, values that were alone in their packs took 12.9 requests and 2,113 µs of the servers' CPU for a read, and values in full packs 1.9 and 1,330 µs. That is 70 µs for a request, on a crowded machine whose idle servers are in both figures. An earlier measurement had a factor of four.
The profile is flat: switching threads and waking them take 14%, and no other function 4%. One small part could go. BLAKE3 hashed pieces of 5 KB mostly block by block, and an interleaved value is now joined first.

Any K fragments rebuild a pack, so nothing short of another code lets a value lie in few rows and be rebuilt from few bytes. And at 3,000 such reads a second, a link carries one request in 15 ms, so there is nothing to batch. The cost is therefore avoided where it buys nothing: in packs of one value or of small ones, and in sets of up to seven.
New values are read from memory, so `live` and `mix` pay only a copy of the pack when it is coded.

## On an idle machine

These are three runs of `578a7889`, in turn with `ef3e5266`, on 32 processors of Zen 3 and tmpfs. The commands were `failures shared --duration 2 --read-rate 8000` and `bursts --duration 6 mix:7000 live:650`. The build has all the other changes of this release too, and no profile.

| | `ef3e5266` | now |
|---|---|---|
| bytes for each, five down, written before | 3.59, 3.67, 3.60 | 1.60, 1.60, 1.59 |
| the same, written since | 3.60, 3.67, 3.62 | 1.06, 1.06, 1.06 |
| the servers' µs for a read from shares: healthy | 1,061, 1,085, 1,095 | 2,052, 1,992, 2,002 |
| five down | 1,586, 1,671, 1,642 | 2,034, 1,979, 1,980 |
| `mix` at 7,000: core-seconds a GB; held | 63.3, 50.8, 51.8; 2 of 3 | 47.0, 46.0, 45.3; 3 of 3 |
| `live` at 650: likewise | 39.6, 30.8, 31.0; 0 of 3 | 28.8, 28.3, 28.7; 3 of 3 |

The first run of `ef3e5266` was also the machine's first. So a healthy read from shares costs 1.85 times the processor time, and `live` and `mix` hold no less.

## Where the order is known

| option | |
|---|---|
| cut each value into 13 equal parts | It would reach 1.0, but nobody could read a whole pack without knowing where its values begin, and the table of contents is only a hint. |
| permute the pack as it is joined | That saves a copy. But an extent would then mean one order for a value and another for a whole pack, and every reader of either could mistake them. |
| **permute between the pack and the code** | Offsets, checksums, hash trees, tables, fan-out and backups see no change. |

Two checks had relied on the plain fragments being the pack end to end: that of a move's shares where they lie, and the search among miscoded shares. A CRC is linear, so a holder now sums its units at their distances in the pack, and both are as strong as they were. With one band that is the checksum that it always sent.

The unit is in the pack's id, since a share that is found after a recovery has nothing else. The layout depends only on the fragment's length, which such a share does give.

## Rebuilding only what is missing

A read had asked each holder for its piece, and then again for all the stripe's columns if any was missing. By arithmetic that would be 2.8 here, and 1.8 without the second request. Now it rebuilds only the columns of the pieces that are missing, asks for them with the first request if it knows, and counts what it already has.

## What it costs

- Beyond the bound, less can be saved. With 13 shares lost, about half of a pack's values used to lie wholly in those that were left. Now only small ones do.
- Volumes that were written before a set got its drives keep their 13 rows there, until they are compacted.
- Repair and merging copy an interleaved pack twice more.

`interleave_bytes = 8192` and `0` are the other two layouts, so no patch is kept.

**Tests.** `crates/sim/src/scenarios/interleaving.rs`, with the flaw `IgnoreLayout`. Three random runs in four interleave, by units of 2 or 16 bytes.
