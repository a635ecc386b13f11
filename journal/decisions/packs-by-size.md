# Packs that follow their size and the processors' use

A value's weight in a batch grows with the square of its size. On full processors a batch waits for up to six times as many writes.

**Two further rules are [a patch](../patches/packs-by-size.patch), and [not in the servers](#what-is-left-out).** With the *bound*, a batch waits no longer than an order takes, for each batch in flight.
The *price* of further layers is in proportion to a pack's size, so small packs allow for more stragglers, and large ones for fewer.

## The problem

With [batches that follow what is in flight](packs-in-flight.md), a PUT at 400 MB/s took 26 ms, of which 15 came before its order. Starved, a cover took twice as long. Near the peak there were 1.4 times as many packs as at `f2a1a64e`.
On separate machines that were half idle, a PUT spent 15 of its 56 ms on its body and its wait for a pack, and packs went to higher levels than before.

**All figures here are from 16 processors of a busy machine,** whose other threads were compiling. They gave about two thirds of an idle machine's work, and two runs differ by more than most of these changes.
So [a patch](../patches/packs-by-size-tried.patch) has all servers switch between variants every 250 ms of one run, and times each stage at the gateway. Data was on tmpfs. Nothing here ran on separate machines.

## Where the time goes

| the median, 25 servers 2 ms apart, ms | body | wait for a pack; its mean | coding | the whole cover | order | all |
|---|---|---|---|---|---|---|
| 256 KiB, in an idle set | 0.9 | 0.1 | 0.5 | 4.4 | 8.1 | 14.0 |
| `live` at 160 MB/s, which takes 11 of the 16: under 190 kB | 0.3 | 0.3; 6.6 | 0.2 | 7.5 | 13.0 | 27.6 |
| 190 to 750 kB | 0.9 | 0.2; 1.9 | 0.4 | 8.2 | 13.0 | 24.8 |
| about 1 MiB | 2.5 | 0.1; 0.3 | 1.3 | 11.1 | 13.0 | 26.6 |
| 4 MiB, with the cover of its last pack | 18.7 | | | 17.2 | 13.0 | 53.3 |

Clients saw about 2 ms more. In an idle set, a capture of the packets shows 1 ms from the first share to the last, at 40 µs for each `send`. With coding and two trips, that is nearly all of the 4.4.
**So no timer or hand-over hides in a cover.** Under load it grows by the queues for processors at 24 holders, of which it waits for the worst but one. We had expected 7 ms of body and waiting, but the median segment has 1.

## Tried for the waits

Cells are the median and the mean of a PUT in ms. *Starved* is `--fault starve`.

| `live` at 190 MB/s, 13 servers | the mean wait for a pack | PUT | packs for each put | the same, starved | | |
|---|---|---|---|---|---|---|
| 128 KiB count as a further write | 2.2 | 20.1; 24.3 | 0.80 | 4.2 | 36.9; 41.3 | 0.71 |
| weights by the square | 1.5 | 19.4; 24.2 | 0.82 | 2.7 | 35.5; 40.0 | 0.72 |
| and at most 1.5 orders' time | 1.4 | 19.2; 24.0 | 0.84 | 2.6 | 36.5; 40.9 | 0.75 |
| or 0.75 | 1.1 | 19.9; 24.6 | 0.91 | 1.7 | 35.6; 40.5 | 0.86 |

- The square takes a third off the wait for 2% more packs. At 64 KiB it changes nothing, so `mix` makes no more packs. **On shared processors, most of what the wait loses the cover gains.** It is meant for separate machines, where that wait is five times as long.
- The bound fixes [a bug](../bugs/availability/small-puts-wait-for-slow-batches.md). It was measured as a constant 1.5 orders. It is one for each batch in flight, or an election would meet a batch every few milliseconds.
- **A bound by the holders' delay** beyond their distance was dropped. It cannot tell slow machines from full ones, and a gateway that only deletes has none.
- **Yielding after each 64 KiB of a body** was to keep a gateway from being a deaf holder while it hashes. One pair of runs showed 3 ms of gain. Within one run there was none: 25.2 against 26.0 ms at 120 MB/s, and 19.9 against 20.0 at 60. A body of 4 MiB took 3 to 7 ms longer.
- **Proposing before the cover was not tried.** It would save the shorter of cover and order. But a record that may lack its pack needs a second one to say that it has it, which takes the same rounds, or a leader that gathers the holders' answers, and the leader's packets are what runs out first.
  Sending plain shares before the check, or hashing beside the cover, could save 0.3 ms of the median.

## The price by size

25 servers were starved, each behind a link of 2 Gbit/s that is first in, first out, as the tunnels of separate machines are. `live` ran at 130 MB/s for 62 s. Cells are the median and the mean in ms.

| the price is in full at | PUT | playlist | under 190 kB | 1 MiB | 4 MiB | the mean level | shares for each byte |
|---|---|---|---|---|---|---|---|
| any size | 33.4; 41.4 | 29.5; 36.9 | 30.2; 38.2 | 40.2; 46.6 | 91; 98 | 2.0 | 2.29 |
| 384 KiB, and up to three times that | 32.6; 39.7 | 21.1; 29.9 | 24.5; 34.3 | 40.9; 47.8 | 85; 92 | 3.3 | 2.21 |
| 1 MiB and above | 29.7; 36.8 | 18.8; 28.5 | 22.6; 30.9 | 39.2; 45.9 | 93; 97 | 4.7 | 2.41 |
| 3 MiB and above | 28.9; 37.8 | 18.6; 28.8 | 22.1; 31.5 | 39.1; 46.8 | 96; 104 | 6.2 | 2.85 |
| another run: the old rules | 30.6; 38.4 | 27.0; 34.6 | 27.2; 35.2 | 35.8; 43.0 | 83; 92 | 2.1 | 2.28 |
| 640 KiB, up to three times, with the square and the bound | 28.8; 35.8 | 17.1; 25.1 | 20.9; 28.6 | 39.5; 46.4 | 89; 93 | 4.1 | 2.28 |

**No price moves the largest segments:** what they save in waiting for holders, their further bytes take on the link. So 640 KiB was chosen, which sends no more bytes in all. The last row has a tenth more packs.
With no limit on the links, the price of 384 KiB made a starved PUT of 1 MiB 6 ms slower, and small ones 2 ms quicker. With no fault, the last row's rules changed nothing: 19.4 against 19.2 ms.
**A pack pays at least half the price.** Without that floor, or with a quarter, packs of 16 KiB bought layers against the simulated disks' jitter of 4 ms, and `packs_stop_waiting_for_late_holders_and_shrink_again_once_those_are_prompt` failed.
The floor came after these runs, so values under 256 KiB gain less than the table says. That was not measured.
The mean level now says little of the bytes. A layer also costs each holder an entry and a prune, so on full processors a small pack pays the old price.

## What a pack costs

Under `mix`, the runs below put it at about 1.1 ms of processor time, or 45 µs for each holder. A profile shows nothing in it to remove: the largest parts of our own are lookups in the holders' tables that miss the cache, with under 1% each.

| writes wanted for each batch in flight | cores | median PUT; GET, ms | the worst p99 | packs a second |
|---|---|---|---|---|
| `mix` at 3,500, near these processors' peak: 1 | 13.3 | 88; 34 | 201 | 1,381 |
| 3 | 13.0 | 61; 20 | 135 | 1,158 |
| 10 | 12.7 | 55; 15 | 146 | 859 |
| `f2a1a64e` | 11.0 | 61; 22 | 177 | 744 |
| the same load, with rounds 6 ms apart: 3 | 13.9, 13.7 | 395; 249 and 70; 26 | 868, 387 | 762, 1,120 |
| 18 | 13.3, 12.9 | 69; 20 and 37; 12 | 198, 142 | 819, 1,123 |
| `live` at 340, likewise: 3 | 12.4, 11.9 | 38; 11 and 42; 12 | 289, 383 | 918, 953 |
| 18, with the old weights | 12.0, 12.3 | 47; 12 and 39; 11 | 266, 256 | 833, 851 |
| `mix` at 2,400, below the peak: 3 | 13.7 | 30; 9 | 99 | 1,423 |
| 12, or 24 | 13.7, 13.6 | 37; 10 and 38; 10 | 121, 122 | 1,065, 1,091 |

- **Packs explain about a fifth of the growth** in processor time since `f2a1a64e`. Larger ones help at the peak, and cost 7 ms below it. So they follow the square of the machine's crowding, and only in a large set with many writes.
- Beyond 12, a gateway has one batch in flight, as at `f2a1a64e`. It still makes more packs than then, because each is ordered sooner.
- A pause after the last batch has ended would make fewer yet. It was not tried: clients that wait for their answers would then be slowed until the processors were no longer full.

## What is left out

Two scenarios failed with all four rules. One [watched the wrong counters](../bugs/tests/test-read-covers-in-hash-order.md). The other is `a_crowd_is_served_again_soon_after_all_disks_have_stalled`:

| rules | seeds on which too little was stored after the stall |
|---|---|
| none | 0 of the first 20, and 2 of the next 50 |
| the crowding and the square, which change nothing for its values of 64 KiB | 0 of 20 |
| and the price | 0 of 20 |
| and the bound | 3 of 20 |

So the bound stays out. But that collapse [is there without it](../bugs/availability/standing-queue-passes-for-a-slow-disk.md), and these seeds are too few to show that the bound makes it likelier.
It might: when only the disks are slow, orders can stay quick, and so packs get smaller just when they should grow.
