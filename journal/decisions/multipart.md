# Multipart uploads and copies

**What holds now.** Each part is a value with a row of its own for as long as its object lives, so compaction and draining move it
like any other. Completing an upload writes only the list of its parts, and unwanted parts are freed in the background. A copy
reads the bytes and writes them again.

The AWS CLI and boto3 send any file over 8 MiB in parts, so without this their default settings failed.

## Where the parts of a completed object live

| option | what it comes to for 10,000 parts |
|---|---|
| Gather the parts' extents into the object's row | At about 22 bytes for each 4 MiB, a projected 29 MB row for 5 TiB. Every HEAD and ranged GET would decode it, a relay would send it, and each move would write it again. Completing and deleting would each touch every part in one record. Not built. |
| **Leave each part in its own row, and give the object a layout** | The layout is runs of equal parts, nearly always two. At worst it has 10,000 runs, a projected 90 KB. A read costs one more lookup. |

With the second, a part is a value with a name (`Name::Part`), so the compactor, the drain and the reader's search
for a moved extent needed no change beyond a third range of rows to scan. The limit of 5 TiB is S3's. Nothing here
grows with an object's size: the largest row is that of a 5 GiB part, as it was of a 5 GiB PUT.

The price: a download asks for 256 parts at a time, and each time needs a majority. That of a whole value needs none
once it has begun.

## Keeping every record quick

**Completing.** The state machine does not read the parts. The server that took the request lists them, checks tags,
sizes and checksums, and proposes the layout with the count of parts that had been *replaced* when it began. If the
count has moved, the record is refused and the server lists again. A new part cannot falsify a listing, so it is not
counted, and a client that goes on sending spare parts cannot starve its own completion.

**Freeing.** Aborting, deleting and completing without some parts put one row in a queue. The leader's `Tidy` records
work it off, about 1,024 extents each. So live bytes fall up to half a second later.

The state machine on the real index, with 10,000 parts and no bytes behind them. One run, on a 32-core machine with a
load average of 36 to 60:

| | parts of 8 MiB (84 GB) | parts of 512 MiB (5.4 TB) |
|---|---|---|
| listing all the parts, outside the state machine | 3.1 ms | 28 ms |
| the completion's record, and applying it | 49 bytes, 61 µs | 50 bytes, 58 µs |
| finding the extents of the last bytes | 24 µs | 51 µs |
| applying the delete | 5 µs | 9 µs |
| `Tidy` records to free it: count, median, worst | 20, 2.1 ms, 6.6 ms | 1,250, 2.5 ms, 39 ms |

No real upload of 10,000 parts has been run: it takes 52 GB before coding.

**Deleting a bucket** aborts its uploads in the same record, and is refused if they are more than 1,024. A queue
would have needed buckets to have generations, so that a new one of the same name does not show the old uploads.

## A retried completion

The upload is gone by then, and the object may be too. So the completion leaves its position and ETag in the table of
idempotency keys, which is bounded and tidied already. The ETag follows from the request alone, so a retry can be
recognised without the parts.

## Copies

Sharing extents would make a copy free, but a pack's live bytes would need counts of references, and a move would have
to find every owner. So a copy is a read and a write. The source is looked up once more before the write is ordered,
and a copy onto itself is also conditional on [the source's position](../bugs/data-loss/copy-onto-itself-undoes-write.md), so that it cannot undo an overwrite.

Authorisation and the copy take the source from one function (`copy::source`). At first each parsed the header for
itself, and any difference between the two would have been a way to read what one may not.

## Memory

Five servers with default settings on that machine, at a load average of 36 to 140; one run, in this order, with every
download compared with the file. Peaks are `VmHWM`, so each row includes those above it.

| | time | peak of a server that took requests | of the others |
|---|---|---|---|
| idle | | | 40–46 MiB |
| `aws s3 cp` of 512 MiB, at its defaults | 5.1 s | 282 MiB | 72–74 MiB |
| `aws s3 cp` of 6 GiB | 27 s | 336 MiB | 98–107 MiB |
| `shardwright get` of it | 9.4 s | 336 MiB | 97–107 MiB |
| `shardwright put` of 6 GiB, through another server | 20 s | 293 MiB | 100–113 MiB |
| `aws s3 cp` of that to standard output | 24 s | 336 MiB | 100–111 MiB |
| UploadPartCopy of 3 GiB, with a read timeout of 7 s | 39 s | 336 MiB | 100–111 MiB |

`shardwright put` uses parts above 128 MiB: four are on their way at once, and a failed server costs only those.

## The cost to plain requests

An object's row has two more bytes, and its line in the log one. Server CPU for 1 KB requests on three servers, before
and after each of the two commits, alternately, three runs each. The load average was 175 to 280, and the spread is
wider than any difference, so this rules out only a large one.

| µs for each request | PUT before | after | GET before | after |
|---|---|---|---|---|
| the state machine and the reader | 79, 91, 106 | 79, 91, 106 | 31, 36, 42 | 34, 41, 49 |
| the front end | 72, 83, 110 | 78, 93, 105 | 39, 48, 49 | 39, 46, 50 |

## In the simulator

One put in seven is made in parts, each through any server, among parts that are replaced or left out. Only its
completion enters the history, as a put, so the model did not change. The first 1,500 seeds completed 5,273 uploads,
left 2,441 behind to be aborted, and moved 97 parts of completed objects. None failed.

The steps of this mechanism are in [the design](../../docs/design/writes-and-reads.md#an-upload-in-parts).
