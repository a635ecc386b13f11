# Backups of any size

**What holds now.** Every backup command keeps what grows with the values in temporary files, sorted, and reads those side by side. The stored format has not changed.

## The problem

`restore`, `verify`, `prune` and the first `run` held every value's entry in memory, and a restore held it several times over. A cluster that keeps a year of video could not make a backup.

## Options

| option | verdict |
|---|---|
| Write pages in key order, and merge them as they are read. | It needs no local disk. But a snapshot lists dead values after live ones, an incremental head comes in the log's order, and earlier backups have unsorted pages. And each command needs a second order: by age to copy, by object to verify, prune and restore. |
| Export a voter's tables. | It would be quickest for the index. But it would tie a backup to one release's rows, and serve only `cluster recover`. |
| An embedded database in `TMPDIR`. | Every lookup would be a random read. |
| **Sort in temporary files.** | Chosen. One merge sort of 200 lines serves all orders, and old backups need nothing of their own. Its blocks have digests, since a wrong name in one could make a prune delete what is needed. |

## The restore

Its rules had taken some forty bugs to get right, so they were moved and not rewritten. Nearly all concern one key. So everything that is known of a key, from the listing, the log, the lost values and the first survey, becomes a *fact* in one sorted file, and the old code sees a part of 8,192 facts as if it were the cluster.
The buckets depend on all keys, and a closed bucket changes what its keys get. So the planned parts are kept in a file, and gone through again once the buckets are decided. Appends are matched by ETag, which is one more sort.

Writing each part as it comes would read the backup's objects again and again, since those hold values by age. So the writes are sorted by object first. Keys with versions are sorted by the object of their first one.

**The check** used to send a HEAD for every value that had been written. It still compares every value's headers, but asks for 128 in one request. A server of an earlier release refuses that, and gets the HEADs.

## Only some buckets

The cluster remembers which head was restored into it, and a later run continues that head's branch. After a restore of one bucket, a prune could then have deleted the only head with the others.
So such a restore goes by a point of its own, which hashes the head's with the buckets' names. To every later run and restore it was a restore of some other head, for which there were rules already.

Adding the head's keys was rejected: one may name other buckets too, and a token's number may be taken. Revocations are made, since they are right at any time.

## What has been measured

Little. `benchmarks/backup-sizes` was cut off at its time limits: after 200 s at 10^6 values and 440 s at 10^7, with no step finished. At 2 × 10^5, neither this build nor `ef3e5266` got beyond the idle run in 100 s. The cause is not known.
So the memory at those sizes is bounded by design, and not yet by measurement. One run of 22,365 values on two busy cores took 166 MiB at most; writing them took 5 s, `run` 11 s and `restore` 10 s, beside the other commands.

The backup tests were also run with parts of one key, and with sorts that spill after 1,000 bytes. 152 of 155 passed. Two then exceeded their time, and one expects two keys' old versions to be written together.

## What is left

- A manifest lists its pages, at 150 bytes for 10,000 values, and several manifests are in memory at once. Near 10^10 values that list needs pages of its own.
- All the versions of one key are in memory together, and so are the values that a head lacks.
- A restore lists the whole cluster and reads the whole index, even for one bucket.
