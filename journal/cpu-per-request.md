# CPU for each request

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

For reads, [a home server for each value](homes.md), so that the 25 caches add up and a miss is one message.
