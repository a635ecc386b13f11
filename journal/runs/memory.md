# Where a server's memory went

**What holds now.** Servers use mimalloc with its default purging. Each connection's read buffer is limited, and the cache of
values has 192 MiB by default. The limit on connections that the last section describes was not enough, so connections and their
memory are now [shared fairly and evicted](../decisions/exhaustion.md).

## The problem

On 4-core machines each server reached 1.0 to 1.2 GiB, both at 30,000 writes a second of 64 KiB and
under `live`. The limit is 1 GiB at twice the sustainable load. We suspected the allocator.

## How we looked

Five servers with four threads each, on ten cores of a busy machine, so that each server moved as
many bytes as it would on a machine of its own. A temporary allocator counted live bytes by size.
One run each.

| `live --rate 200` | largest RSS, MiB | most live, MiB | cores a server |
|---|---|---|---|
| mimalloc | 611 | 417 | 0.88 |
| mimalloc, purging after 25 ms, no huge pages | 524 | 392 | 1.00 |
| jemalloc | 577 | 396 | 0.88 |

So two thirds was live data, and a server had 12 to 16 threads: no large pool with a heap for each.
The allocator stays as it was. Eager purging trades memory for page faults, and jemalloc needs
`make` to build.

## Connections

What grew without a budget was buffers of 128 to 256 KiB. Hyper's read buffer grows to its limit,
is often held twice, and stays until the connection closes. A client that falls behind in open loop
opens thousands of connections.

| read buffer | largest RSS with 1,600 connections a server, MiB | MB/s of 1 MiB writes, on 8.5 to 8.7 cores |
|---|---|---|
| 256 KiB | 1,325 | 1,576 |
| 64 KiB | 729 | 1,453 |
| **32 KiB** | 655 | 1,536 |

We expected the extra reads to cost CPU, and could not see it. The value cache also went from 256 to
192 MiB.

## What is left

`live --rate 900`, which is twice what those five servers sustain:

| clients | largest RSS, MiB |
|---|---|
| give up at `SlowDown` | 625 |
| retry, with about 4,000 connections to each server | 1,089 to 1,124 |
| the same, with a purge delay of 100 ms, no huge pages, both, or jemalloc | 963 to 1,012 |
| the same with mimalloc's defaults, once [uploads leave each other room](../decisions/overload.md) | 880 and 922 |

A connection that had carried a value still cost about 60 KiB, and a server accepts 16,384. It now
[keeps those buffers only during a request](../bugs/security/memory-at-the-connection-limit.md).
