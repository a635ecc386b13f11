# Huge pages that no loop waits for

**What holds now.** Servers use no huge pages for their heap. This design is only [a patch](../patches/huge-pages.patch), since [it gains at most 1%](#what-it-gains).
With it, a [thrifty](calm-loops.md) server that has memory to spare gathers its heap into huge pages, on a thread that takes at most a sixteenth of a core (`sys/src/huge_pages.rs`).
It needs Linux 6.1, and does nothing where huge pages are set to `never`.

## The problem

[Huge pages were turned off](cold-memory.md#huge-pages-are-off), since on a virtual machine the first touch of one can stop a loop for 25 ms, and a young heap took twice the memory. But servers mostly wait for memory, and [with them a GB cost 7 to 12% less](cost-in-the-bursts.md#the-tail-of-large-reads-was-the-clients).

## The design

The kernel can copy 2 MiB that are in use into a huge page (`MADV_COLLAPSE`), but threads that touch them wait meanwhile, and that includes the new page's first touch.
So the thread first touches a huge page of its own and frees it, and the kernel hands the same one out again. A small program tried that 100 times, on a machine that gives free memory back to its host:

| | ms to touch it first | ms of CPU to collapse | collapses over 4 ms |
|---|---|---|---|
| without that touch | | 4.8 | 79 |
| **with it** | 4.3 | 1.7 | 0 |
| and pinned to one processor | 4.5 | 1.8 | 0 |

- **Only the first 128 MiB are copied.** They have most of the small blocks. Our first form took every span, and under a heap that grew with kept values it never got to the first ones.
- **Beyond those it works ahead of the heap's end,** where there is nothing to copy, and 512 faults are spared.
- **It fills gaps,** since a span counts from an eighth on. In one server's heap of 300 MiB, the first 20 spans were 15 to 94% in memory, and most others over 70%. So it stops at three quarters of `memory_bytes`, and when the machine is short.
- **It waits for thrift.** Our first form began once a server used a third of a core. So 200 stalled downloads grew one by 16 MB, which a test of their memory caught.
- `khugepaged` was not tried, since it takes eight spans in ten seconds.
- Where huge pages are set to `always`, another thread's fault may take one during the moments in which they are allowed. We did not measure that.

## What it gains

The 24 followers of one cluster were divided into four groups, so that all had the same load and the same host. That was `mix` at 7,000 writes a second, twice, on 32 idle processors.
Cells are a group's CPU as a part of the first one's: before it began to gather, and from 6 to 14 s afterwards.

| gathered | first run | second run | MiB resident; in huge pages |
|---|---|---|---|
| nothing | | | 423; 0 |
| as above | 1.003, 1.016 | 0.986, 0.993 | 487; 204 |
| only the first 128 MiB | 0.996, 0.987 | 0.989, 0.989 | 470; 127 |
| only the first 48 MiB | 0.997, 0.986 | 0.991, 0.994 | 450; 48 |

**So it saves at most 1%, and takes 6 to 15% more memory.** One run of `live` collapsed on cold memory before any group had begun, and says nothing.
The 7 to 12% were of huge pages from the first touch, for the whole heap and in the generator too. We guess that they come from the buffers of values and from spared faults, which a sixteenth of a core cannot keep ahead of.
On a machine that owns its memory, `MIMALLOC_ALLOW_THP=2` still gives those.
