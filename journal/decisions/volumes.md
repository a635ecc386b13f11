# Packs of 64 MiB on every path

**What holds now.** A volume is an ordinary pack, and [the last section](../../docs/design/disk-space.md#a-volume) says how it is written, read and repaired.
No share is much over 8 MiB, a reader fetches only its value's columns, and a helper has at most two volumes in memory.

## The problem

Raising the limit on a pack's length lets volumes be stored, but several paths assumed 8 MiB. We found these by reading the code:

- With 12 of 25 away a share is as large as its pack, and a frame holds 32 MiB.
- With fewer than K holders, or after a failed checksum, a reader fetched and decoded the whole pack for one value.
- A helper asked for 13 fragments of 5 MiB at once, with a hedge of 20 ms, and coded on a thread that serves clients.
- 25 shares of volumes are more than the 96 MiB that a holder queues, so clients' shares could have been refused.

## Writing

A volume is at most K−L times 8 MiB with L servers away. If more fail while it is written it is abandoned, and the next is smaller.
At first only a success made volumes grow again. If every pack was large enough to be kept for a full volume, none was tried, and merging stopped for good. So they also grow when such packs are all that waits.
The alternative was to send a share in several frames, but then each holder would need to stage partial shares, and repair would too.
A slow volume needed nothing new to keep its session: a resident is fenced only when its pings stop, and a guest renews its own.

Holders give large shares a queue and a writer of their own. We switched that off and on by turns, with
`benchmarks/kept-writes --minutes 0.5 --rate 25 --merge-after-ms 3000` on 25 servers and one disk, which other builds and benchmarks shared
([the runs](../../benchmarks/results/volume-writer.jsonl)):

| | bytes written for each live byte | write p99, ms |
|---|---|---|
| one writer for all shares | 7.69, 6.11, 7.48 | 167, 82, 98 |
| a writer for volumes | 4.77, 5.00, 5.01 | 224, 119, 223 |

We built it for latency, and **it showed no gain there**: each of its runs was slower than the next one without it. With 25 servers on one busy disk we
cannot say whether that is noise or its extra sync, so this needs measuring on separate disks. It stays for the bytes. With one writer, shares of volumes lie
between young packs, and are copied again when those die.

A second writer endangers the count of appends by which peers recognise an old disk. If it took its number before writing, a later append could overtake it,
and a copy of the disk could have the higher count without its share. So it takes the number after its sync, and saves it with a rename.

## Reading

Each column of each layer is a codeword. To decode some columns of layer 0, a reader needs the same columns from each stand-in, and those lie in certain
columns of the layer that codes the stand-in. The exact set can double with each level, so we fetch one range for each layer that contains it.
For 0.5 MB that is nearly all of the upper layers, since those of a volume have only 0.4 to 0.9 MiB each. By calculation a read then moves 11 MiB at
level 1, and about 29 MiB at level 5, the highest that a full volume is planned for. Whole shares were measured at 66 MiB.

`benchmarks/volumes --mib 128 640` made 100 reads of 500,000 bytes of each kind, one at a time, on 25 servers with their data in memory. The machine
was shared, so only the counts mean much ([the runs](../../benchmarks/results/volumes.jsonl)). With 640 MiB in 11 packs:

| | reads that asked 1 server | 2 | 13 or more | bytes read for each byte |
|---|---|---|---|---|
| all up | 90 | 10 | 0 | 1.01 |
| through another set | 91 | 9 | 0 | 1.01 |
| one server down | 83 | 12 | 5 | 1.71 |
| 12 down | 57 | 1 | 42 | 5.89 |

With 128 MiB in three packs, three reads asked three servers while all were up. One of those packs was a small leftover, which is the likely reason.
A read that is late still hedges, and so asks 13 more: one in each run asked 22.

## Repair

A helper reads a volume in steps of 4 MiB into one buffer, so that it can verify the pack's checksum before it codes anything. A wiped server got
49 MiB in 5.7 s, for which its peers read 14.3 times as much, where 13 is the least. No server's peak memory was over 322 MiB in either run.

## A miscoded share

A share that was wrong before its checksums were made passes every check but that of a whole extent. [Its own entry](../bugs/data-loss/miscoded-share.md) says how it is read around and replaced.

## What went wrong

The first commit changed `fitting`, which sized the compactor's packs, to allow a volume. The packer called it too, so a burst of
clients' writes could make a pack of over 8 MiB, and stop the server. A burst of ten 1 MB values caught that, as in `an_import_of_small_values_yields_too`.

The steps of this mechanism are in [the design](../../docs/design/disk-space.md#a-volume).
