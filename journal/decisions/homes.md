# A home for each small value

**What holds now.** A value of up to 256 KiB that lies in three fragments or more has one *cache owner*, which this entry calls
its *home*. Other servers ask the owner on a miss, so the set's caches add up instead of all holding the same values. While the
owners' caches mostly miss too, a server asks them for only one value in eight.

## The problem

A pack is cut into 13 fragments however small it is. A 64 KiB value that shares its pack with a few others
lies in several of them, or in all, so a miss in the cache took up to 13 requests and 13 replies. And the
25 caches all held the same popular fifth of the keys. A read cost 0.3 ms of CPU under Zipf and 0.6 ms
when uniform.

## The design

A value of up to 256 KiB that lies in three fragments or more has a *home*: the holder of the first of
them. A miss is one request to the home, which gathers the value once and caches it for everybody. The
extra hop overlaps the two round trips of the read index. Both limits come from a message costing as much
as 17 KB; we did not search for better ones. Segments are larger, and new values come from their writer,
so `live` does not use homes.

- Other servers keep a copy only at their second miss within a short while. Otherwise values that are read
  once would push out those that the server is home to, and the caches would not add up.
- A home reads fragments, and never asks another home, so there are no loops.
- A home that is away or strained is not asked. One that is slow is raced against the fragments after the
  usual hedge. Waits for homes count towards that hedge, or a busy cluster would answer with 13 times the
  messages.
- The reader checks the value against the checksum in its own index.

A quiet 32-core machine, `scripts/one-machine reads` (in `80c4248`), alternating `22b6eda` with `18001c1`:

| | before | with homes |
|---|---|---|
| Zipf reads a second | 61,666 / 72,028 / 70,683 | 80,356 / 84,634 / 77,231 |
| servers' CPU for each, µs | 332 / 290 / 297 | 225 / 221 / 238 |
| uniform reads a second | 35,388 / 40,847 / 39,279 | 59,337 / 59,696 / 50,541 |
| servers' CPU for each, µs | 695 / 644 / 642 | 371 / 380 / 414 |

The uniform reads are over 4 GiB, which now just fits in the 25 caches together.

## Cold data

When nothing fits, a home moves every byte twice. So a reply says whether it came from the cache, and while
under a quarter do, a server asks homes for only one value in eight: enough to notice when they pay again.
Uniform reads of 1 GiB with caches of 4 MB, on a busy machine, in µs of the servers' CPU for a read:

| | without homes, alternately | with |
|---|---|---|
| always asking the home | 595 / 616 | 661 / 705 |
| asking while it pays | 522 / 559 / 557 | 545 / 580 / 514 |

## With packers

[Packers](packers.md) make larger packs, so we expected homes to have stopped paying. They have not, since a value that is written under light load still lies in many
fragments. These are alternating runs on a busy machine, in the servers' CPU-seconds for each GB read:

| | with homes | without |
|---|---|---|
| `get-64k` | 3.3 / 3.1 / 3.1 | 3.6 / 3.5 / 3.7 |
| uniform reads of 512 MiB that eight clients wrote | 4.3 / 4.9 / 4.6 | 6.2 / 7.1 / 6.6 |

## What else the profile showed

We expected to gain from huge pages, since page faults had been 17%. The allocator already asks for them,
and had them for nine tenths of a server's memory. Faults were 6% in this profile, and what shrank them was
caching less: zeroing new pages went from 5.9% to 0.8%.

About 2.5% was copying futures, which held room for a whole fetch even on a hit; that part is now boxed. And a
key was looked up twice, before and after the read index, for 3.6% in all; now the second is skipped if
nothing has been applied between. Neither was timed by itself.

What is left is flat. Connections between servers take 32%, for values and for the read index; writing
the answer to the client 14%; and sleeping and waking 12%.

With all of this (`724e95a`), Zipf reads were 82,151 / 86,536 / 87,431 a second at 207 to 215 µs, against
64,430 / 65,473 / 61,588 for `22b6eda` in turn. Four times the clients gave 73,200 / 83,814 / 89,560, with the
servers still at 18 cores and the generator at 6.4 to 6.9 of its 8 threads. More threads are not yet tried.
