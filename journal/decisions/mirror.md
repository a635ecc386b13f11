# The mirror

**What holds now.** [`shardwright mirror`](../../docs/mirror.md) takes the log as a list of changed keys, and copies what each key holds now. It is an
ordinary client: a source knows nothing of it, and keeps nothing for it.

## The problem

A cluster survives the loss of 12 servers, and not the loss of its site. Tools that compare listings take hours on a large bucket, and cannot say how much would be lost.

## What to copy for a line

| option | why not, or why |
|---|---|
| Replay the log, reading each value by its position. | An overwritten value answers 410. Skipping it leaves the key absent or old although the position has passed it, so that position would promise nothing. |
| Have the source keep values until the mirror has them. | That would give true snapshots. But a dead mirror would then fill the cluster's disks. |
| **Read the key, and put or delete the copy to match.** | Chosen. It can be repeated, never takes a key backwards, and copies a playlist once however often it changed meanwhile. A delete costs one more GET. |

The position that this allows is a lower bound for each key, and not a snapshot.

## Writes that arrive late

A PUT that timed out, or whose sender was killed, can take effect after the next PUT to its key.

| option | why not, or why |
|---|---|
| Conditional writes. | Many stores ignore or refuse them. They also miss a PUT that lands after its key was created and deleted again. |
| Leave the key alone for a while. | After a crash, nothing could be copied for that long, and short-lived segments would be missed. |
| **Go on, and copy the key again 30 s later.** | Chosen for other stores. The position waits for that, so a crash cannot lose it. It assumes that no store holds a request for longer. |
| **Write under a lease, and end that.** | Chosen for Shardwright, [since a frozen server does hold one for longer](../bugs/backups/mirror-late-write.md). |

## Comparing without a record

Writing the source's position into each copy's metadata would alter the objects, and fail for those at the limit of 2 KB. Instead, objects are copied in their
original parts, which keeps their ETags. A listing compares ETags, and then headers with a HEAD to each store. A destination whose ETags are not MD5s, as with some kinds of encryption,
gets every object again in a listing.

## Not deleting the only copy

A listing that deletes whatever the source lacks would empty the backup when it is pointed at a new cluster. After `cluster recover` it would delete the
very writes that were lost. So the mirror [stops](../bugs/backups/mirror-other-stores.md) in both cases, and only a listing that follows trimmed history deletes unasked. Counting the extra objects was given up, since under load a key that has just been deleted looks the same.

## What it costs at scale

Memory is bounded by 200,000 pending keys, and a listing holds one page of each store. The log is followed during a listing, which may therefore outlast the history.
One mirror is limited by its machine's link, and has to read every line of the log. Buckets can be divided among several mirrors; one bucket cannot yet.

## Figures

`benchmarks/mirror --duration 25`, three runs at each rate. One 32-core machine ran everything: the load, a source of 25 servers on one disk, the mirror, and
a destination of 3 servers in memory. So there was no distance between the sites. The lag was read from `progress.json`, which adds up to 0.25 s.
[The raw runs](../../benchmarks/results/mirror.jsonl) are kept.

| `live` | bytes copied | median lag | longest lag | the mirror's CPU, in 31 s of load | its memory | p99 of the source's puts |
|---|---|---|---|---|---|---|
| 200 MB/s | all | 0.23 to 0.29 s | 0.50 to 1.04 s | 17 to 19 s | 259 MiB | 104 to 185 ms |
| 350 MB/s | all | 0.41 to 1.15 s | 0.84 to 1.75 s | 30 to 31 s | 265 MiB | 159 to 276 ms |

The source missed its limit of 250 ms in one run at 350 MB/s. There was no run without the mirror, so these do not show what it costs the source: it is one more reader of every value.

The tests copy to another cluster and to moto. One run by hand copied `live` at 15 MB/s and objects of up to 150 MiB to MinIO, while first the mirror and then MinIO
was killed. All 265 keys that were left had the same ETags, bytes and headers. It has not been run against Amazon S3.

## What went wrong

The first version remembered the source by the last line that it had read. After a listing of an idle source there was no such line, and the mirror then called its copy
of a new and empty cluster complete. It now reads the line at the position where the listing began.

MinIO does not allow a key such as `a//b`, and refuses to delete it too. So deleting that key from the source did not release the mirror's position, as the guide said it would.

The steps of this mechanism are in [the design](../../docs/design/tools.md#what-stops-a-mirror).
