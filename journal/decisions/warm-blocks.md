# Reusing the block that was freed last

**What holds now.** `crates/sys/src/alloc` keeps, for each thread, a stack of its last freed blocks of each size up to 16 KiB, in front of mimalloc. A thread keeps under 1 MiB, and gives that back when it ends. That crate has all of the product's `unsafe` code.

## The problem

mimalloc took 6% of the servers' CPU under `live` and 8.5% under `mix`, half of it in its shortest path. A server works in turns of under a millisecond, and mimalloc hands out the rest of a page before a block that has just been freed.
So we take that time to be misses of the cache; these machines have no counters for them. A first such stack [was dropped](event-loops.md#what-did-not-pay) at a gain of 2 to 3%.

## Options

These are the servers' cores, with three clusters at the same time on eight cores of a crowded machine, twice.

| | nine servers, `live` at 40 MB/s | largest RSS, MiB | five, `mix` at 700/s |
|---|---|---|---|
| mimalloc | 1.83, 1.76 | 129, 132 | 2.16, 2.14 |
| stacks of 16 KiB, for blocks of up to 1 KiB | 1.73, 1.67 | 131, 120 | 2.05, 2.03 |
| and two blocks of each size up to 1 MiB | 1.75, 1.65 | 175, 163 | 2.00, 2.02 |

Large blocks cost memory and page faults, and gain nothing. We stop at 16 KiB, which covers the futures of a request.

The first stack was a list through the blocks, and its own function still took 2.9%. An array of addresses reads no block, and needs less `unsafe` code. It was at most 1% cheaper, where we had hoped for 2.

**The gain is smaller where each server has a core to itself.** With 25 servers on an idle machine of 32 cores, in turn:

| | cores, without and with | median PUT, ms |
|---|---|---|
| `live`, 500 MB/s | 18.6, 18.4 | 33, 33 |
| `live`, 850 MB/s | 26.7, 27.2 | 172, 176 |
| `mix`, 6,000/s, twice | 25.0, 24.3; 24.6, 24.3 | 42, 34; 35, 33 |
| `mix`, offered 721 MB/s | 615 and 634 MB/s stored | 823, 516 |

## Soundness

A second reading found no fault in alignment, resizing between classes, zeroing, or blocks that are freed after a thread's stacks have gone. The stacks have a destructor, whose registration must not call the allocator. With glibc it does not; we have built for nothing else.
