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

`benchmarks/backup-sizes` at first timed out at 10^6 values. Nothing was quadratic: [each request waited 50 ms at the server](../bugs/backups/every-request-waits-50-ms.md), in `ef3e5266` too.

These are single runs, with values of 100 bytes and one server. Each cell has the seconds, and the command's peak memory in MiB. `base` is a run after a trim, which copies nothing.

| values | build; cores | writing | `run` | idle `run` | `restore` | `verify` | `base` | `prune` |
|---|---|---|---|---|---|---|---|---|
| 10^6 | `f2a1a64e`; 4 busy | 51 | 470; 204 | 0.06; 26 | 254; 126 | 7; 100 | 74; 121 | 28; 172 |
| 10^6 | `dfce10af`; 8 idle | 35 | 32; 149 | 0.01; 26 | 66; 158 | 4; 133 | 19; 163 | 20; 153 |
| 3 × 10^6 | `dfce10af`; 11 idle | | 83; 160 | under 0.05; 25 | cut off in its check | 11; 168 | 65; 197 | 64; 158 |
| 10^7 | with the fix; 4 busy | 571 | 1,239; 127 | 0.2; 26 | stopped after 4.4 million; 137 until then | 96; 168 | 530; 195 | 304; 161 |

The last two had 512 writers, and their restores ran beside the later commands. Those were stopped for lack of time, so **no restore of more than 10^6 values has ended.**
All stay far under the aim of 512 MiB. `verify` and `base` take a quarter or a fifth more than at 10^6, and nothing more from 3 × 10^6 to 10^7. The restore of 10^7 had 1.9 GB in `TMPDIR` while it wrote.

**Each change by itself,** on four busy cores. The old `run` copied 1,800 values a second from the old server, and 5,800 to 7,700 from the new.
A task for each read then took 36,000 values in 4.4, 4.6 and 5.6 s, against 4.7, 5.5 and 6.2 in alternation. The same for a restore's writes took 7.9 s against 6.8, in one run, and was left out.

**A restore still takes longer than writing:** 1.9 times above, and 1.45 times with 256,000 values on three servers. The aim of no longer is missed.
It makes the same PUT for each value, and before and after that it reads the index, plans, lists and checks. At 3 × 10^6 the first two took 32 s, the PUTs 80, the listing 16, and the check over 27.
Its own processor time is 110 µs a value. To meet the aim, one request would have to write many values, each with its own condition and write id. That was not tried.

The backup tests were also run with parts of one key, and with sorts that spill after 1,000 bytes. 152 of 155 passed. Two then exceeded their time, and one expects two keys' old versions to be written together.

### Versions and heads

`backup-sizes --playlists N` and `--buckets N` give the main job's shapes. These are single runs of the tests' build, with one server. All shared three busy cores, so the times are upper bounds.

| shape | `run` | `restore` | `verify` | `base` | `prune` |
|---|---|---|---|---|---|
| 100 playlists of 2,000 versions | 40; 128 | 93; 125 | 1.8; 94 | 10; 113 | 9; 149 |
| one of 13,000 | 1.7; 92 | 97; 83 | 0.2; 54 | 1; 73 | 1; 76 |
| one of 130,000 | 19; 127 | stopped after 15 minutes | | | |
| 200 heads of 3,000 buckets | 0.3; 52 | 6; 97 | 6; 85 | 3; 121 | 4; 87 |

The aim is under 512 MiB at 100 playlists of 20,000, one of 130,000, and 2,000 heads, in under fifteen times the time of a tenth. **That has not been shown:** those runs were stopped for lack of time.
One key's versions are written in turn, here at 135 a second. A hundred keys got 2,200 a second, so they do move together.

## What is left

- A manifest lists its pages, at 150 bytes for 10,000 values, and several manifests are in memory at once. Near 10^10 values that list needs pages of its own.
- All the versions of one key are in memory together, and so are the values that a head lacks.
- A restore lists the whole cluster and reads the whole index, even for one bucket.
