# Versions and locks

**Now:** a key's current value stays in the table of objects. Its other values and its markers are in a second table, newest first, and each has the
positions of its two neighbours (`core/src/model/versions.rs`). [The manual](../../docs/versions.md) has the behaviour.

## The problem

The store survived twelve dead servers, but not one mistaken `rm -r`. Versions had to cost other buckets nothing, slow no read of a current value, and
fit the [lanes](../../docs/architecture.md), in which a rule may look rows up but not scan. The options below were weighed on paper; only the chosen ones were built.

## Where versions live

| option | against it |
|---|---|
| All in one table, newest first | A listing passes every marker, and seeks once for each key. A read becomes a scan. |
| A second table, scanned when the latest version is removed | A scan leaves the lanes, and passes the tombstones of all versions that were removed before it, on the thread that every write waits for. |
| **A second table, with links** | Removing a version rewrites two more rows. A third table must anchor the null version and the latest marker, which are asked for without a position. |

## Ids

An outcome is one number, the position, and we kept it so. A delete by id must say whether it removed a marker, so the id says that itself:
`58.deleted`. Only `null` needs a lookup. Whether a put got an id follows from its bucket's state. A subscriber could hear of an outcome before it
heard that versioning was on, so its relay now tells it when the catalog last changed, and it catches up if it is behind.

Such ids can be guessed, so unsigned reads may not use them. A recovery gives its tail new positions, and the old ids are followed to those. Each replay
remembers its bucket's versioning, since changes of configuration are made at once: two puts and then a suspension would otherwise have kept one value.

## Compaction

A pack's table of contents names a value by its key, since the position is not known when the pack is written. Scanning that key's versions could read a
million rows, and an index by pack would cost a row for each extent. Instead the pack's row has the range of positions that its batch took, as it
already did for appends. A value from before versioning is the null version, which has an anchor. Once moved, a version is listed by its position.

## Figures

The machine was crowded, so these are counts, or times taken in turn.

| | before | after |
|---|---|---|
| `apply-load --mutations 600000 --streams 3000` without versions, all instructions by Cachegrind, one run | 36.86 billion | 37.46 billion: 1.6% more, of applying and indexing alone |
| an object's row | | 2 bytes more |
| ceph/s3-tests, of 883, before tags, on two sets of one server | 311 | 403, with none lost; 417 with tags |

| median of 2,000, one server | beside a key with no old version | with a million markers |
|---|---|---|
| GET of that key | 283 µs | 284 µs |
| ListObjectsV2 across it | 205 µs | 205 µs |
| the first three of ListObjectVersions | 364 µs | 362 µs |

The test *test_delete_object_current_if_match* still fails: it wants 204 for `If-Match` on a missing key, where we answer 404 so that one of several racing deletes
wins. The suite's tests of expiring versions need Ceph's ten-second day.

## The simulator

Ordinary random runs can send most of their requests to a locked bucket, so that the audits of durability and space cover versions under every fault.
The log does not show locks, so a value's seed decides its lock. Retentions there never end; their dates are tested on the state machine alone.
Both planted flaws fail the first seed. Seed 34 found that a backup's snapshot changed when an old version became current, since it listed only current values.

A wrong turn: a rule that expires objects also removes lone markers, as in S3, and at first searched for them once per lifetime. With a lifetime of a minute
that reads all old versions every minute. It now searches once a day.

## Tried against it

On two sets of three servers, 103 locked versions kept their bytes through expiry, a trim of the whole log, and a drain. They included a null version, which was also copied onto itself, and an upload
begun before the bucket had locks. Suspension, deletes with a bypass, weaker modes and DeleteBucket were refused. Rival encoders under a redundant, streamed prefix removed no locked version.
With the leader's clock 40 days behind, and then ahead, no retention of a day ended.
A key that may only put could not overwrite by a completion or a copy, nor change tags.

That found four bugs: in [tokens](../bugs/security/token-reads-deleted-version.md), [`lost`](../bugs/wrong-answers/lost-blames-a-sound-object.md), [copies](../bugs/wrong-answers/refused-copy-gets-503.md) and [lost versions that are locked](../bugs/wrong-answers/lost-locked-version-stays.md).
Nor could a value from before versioning be copied onto its key by its id while it was current, since its row does not say that its bucket has versions. Such a copy now asks the bucket.
If versioning is suspended the copy replaces its source, so it is guarded like any copy onto itself.

## Earlier readers of the log

The `log tail` of `16c6663` stalls at a `delete_version` or a `change_version` line. That release's manual listed the kinds of line, and said nothing of others; but it promised positions without gaps.
So hiding the new lines would break every follower that checks for gaps, and calling them puts would tell it of writes that never were. They stay as they are, and the changelog says to upgrade readers first.
Only a cluster that uses versions, tags or locks has them. So that this does not recur, the manual now says what to do with an unknown line, and the client library does that.
