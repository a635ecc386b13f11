# CPU for each request

**What holds now.** The index's memtable is one buffer with a hash table, and sorts its keys only for a scan or a flush. Entries
are applied [on the event loop while that is quick](../decisions/event-loops.md). Small values are cached by
[one owner each](../decisions/homes.md). The profiles here are of early versions.

## The problem

With 25 servers on 32 cores, 64 KiB writes on tmpfs and cached reads are limited by CPU alone. Profiles
here are from a busy machine, where rates varied threefold, so they are given as shares.

## The memtable

Every voter applies every write. The index took about a quarter of all CPU, much of it in a B-tree of
separately allocated keys: inserting, walking it for the flush, and 3.2% just to free it. The memtable
is now one buffer and a hash table, and sorts its keys only when something scans it. Writing to it went
from 4.3% to 2.4%, and freeing it left the profile. The total for a write did not move by more than the
noise: 1.60 ms before and 1.59 after, in one pair of runs. The price is that the first listing after many
writes sorts them while the writer waits.

## Reads on tmpfs

A holder serves a cached fragment in place by asking the kernel not to wait. On tmpfs reads went to
threads all the same, and a Zipf read cost 410 to 490 µs against 286 on ext4. Tmpfs is now read directly
(not measured again). That also showed that reads could take every thread that syncs need; they now get 32.

## Wake-ups: a wrong guess

A quarter of one profile of `live` was switching and waking threads. So we tried applying entries on the
task itself, and one worker thread a server in place of two. On a quiet 32-core machine, three runs of 3
or 4 s each:

| | writes a second, tmpfs | Zipf reads a second |
|---|---|---|
| as it is | 11,782 / 14,505 / 15,574 | 56,185 / 56,955 / 65,918 |
| applying on the task | 14,043 / 14,888 / 15,689 | |
| one worker | 11,823 / 11,512 / 13,652 | 57,218 / 59,486 / 60,927 |
| both | 12,411 / 14,006 / 12,891 | |

Applying on the task gains 1 to 3% but for one slow run, and lets a slow disk stop a worker. One worker
saves a sixth of the CPU of a read, and serves no more of them. Neither was kept.

## What does help

Larger packs. A pack costs 50 messages and 25 catalog entries whatever it holds, and with four times the
clients a write costs 1.3 ms in place of 1.7 to 2.1.

For reads, [a home server for each value](../decisions/homes.md), so that the 25 caches add up and a miss is one message.

## What keys, metrics and the rest cost a plain request

One noisy timing said that they had added 8 to 10%. So we counted instructions with callgrind: one server with one
worker, and 1,000 signed requests of each kind for 1 KiB, one after another. These are thousands for each request in
the connection's task, which is the front end and the first part of the service's work. Three runs agreed within 1%,
but for the last row's GET (74.6, 74.6, 76.2).

| | PUT | GET | DELETE |
|---|---|---|---|
| before those features | 82.5 | 88.1 | 61.2 |
| with them | 89.6 | 95.4 | 68.5 |
| now | 84.2 | 74.6 | 63.0 |

They had added 7,000 to each, which is 8 to 12% of that task and 4 to 6% of the whole server's instructions. Most came
back from one place: each of about twenty lookups of a header had its name parsed and hashed, and comparing names
instead took 8,800 down to 3,900 for a GET. A GET's further 13,600 is from the service: every download copied room for a
large future that few need, and no longer does. Callgrind overstates that copy, and SHA-256 too (24,200 of each figure),
which it runs without the processor's instructions for it. It cannot show contention for the locks on the keyring and
the buckets' configuration, which each request takes for reading; that was not measured.
