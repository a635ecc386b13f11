# A fair comparison with SeaweedFS, and with the roofline

**What holds now.** `benchmarks/main-job --weed` runs SeaweedFS 4.18 with one master, one filer, three copies, and as many volume servers as we have servers.
On disk it runs twice: with each copy synced, and as it comes. It survives two failures, where 25 of our servers survive twelve. Its filer's index has one copy, and we do not sync that.

## It took no load

The launcher waited for one write of 64 KiB, which succeeded after 5 s. But a new master makes no volumes for 15 s, and every segment failed meanwhile.
The launcher now waits until all servers have joined, a write of 1 MiB has succeeded, and all 72 copies of the volumes exist.

## It did not sync

We had configured `fs.configure -fsync`, checked that the filer showed it, and called the result "three synced copies". Then we traced all its processes through two PUTs of 500 KB.
They made twelve calls of `pwrite`, and none of `fsync` or `fdatasync`. So through S3, this version ignores that setting.

| option | verdict |
|---|---|
| Compare with it as it comes | Kept, as `SeaweedFS-unsynced`. A short run then measures the page cache, and a power cut loses what was acknowledged. |
| Sync every file of a volume server | That is two syncs in turn for each copy: of the volume, and of its index, which can be rebuilt. |
| **`chattr +S` on the volumes' directory, with their indexes elsewhere** | Chosen. Each copy is one write, which the file system syncs. It needs no privilege. |

## A search would fill the disk

SeaweedFS frees deleted bytes only when it compacts a volume, minutes later. Five trials of 16 s at 300 MB/s would leave 72 GB.
So each trial gets a new cluster. That favours it: it never pays for compaction, and never starts a trial with the backlog of the last.

## The roofline's cipher

The first roofline gave AES-GCM 5.0 of its 10.7 core-seconds a GB, though [the servers' profile](cost-of-a-byte.md#where-the-time-goes) shows under 2.
Debian's OpenSSL 3.0 does 2.8 GB/s on that processor, and OpenSSL 4.0 does 11.1. With an old OpenSSL, the roofline now leaves the cipher out and says so.
It also leaves out the erasure code, BLAKE3 and CRC-32C, so it is a lower bound that no build can reach.
