# Backups that never overwrite

**What holds now.** [`shardwright backup`](../../docs/backups.md) stores true snapshots as immutable objects. The cluster names each state of its history by a running hash, and keeps a snapshot's values while they are copied.
The mirror is only a copy to serve from.

## The problem

The mirror was also the backup. It overwrote old values, and kept their provenance in a state directory. So its restore had to guess which side was newer, from notes, epochs, ETags and dates.
Some twenty bugs came from those guesses, and four could not be closed: [a late write](../bugs/backups/mirror-complete-before-late-write.md), [resumed voters](../bugs/backups/restore-misses-a-resumed-source.md),
[an old state directory](../bugs/backups/mirror-old-state-hides-a-write.md) and [wrong clocks](../bugs/backups/restore-trusts-clocks.md). Nothing saved appends, configuration or revocations.

## Options

None of the rejected ones was built.

**How a head becomes a snapshot.** Live video overwrites each playlist every few seconds.

| option | verdict |
|---|---|
| Copy what is still there, and list the rest as lacking. | Every head of a live cluster would lack its playlists. |
| Chase the log until a position comes at which all has been copied. | With thousands of streams, no such position comes. |
| Keep every dead value until the next head. | A nightly backup would keep a day of video. |
| **Keep the values that lived at the snapshot, while it is being copied.** | Chosen. It is bounded by the data at that moment, and after the first head by what is new. |

A kept value is a row with a name of its own, so compaction and drains move it like any other. Holding whole packs instead would have stopped a drain. A listing reads the live rows first and the kept ones last, so it needs no frozen view, and any voter can serve any page.
The leader ends a snapshot that is not renewed for a minute, by counting its own ticks.

**How ancestry is shown.**

| option | verdict |
|---|---|
| Epochs and pins, as the mirror has. | They say that a cluster lacks a head, but not where it parted from it. |
| A hash of the lines, which the backup recomputes. | Each line would need its value's hash, and changes that take no position would be missed. |
| **The cluster records its hash after each entry that changes something, and the backup copies those *points*.** | Chosen. The hash stays private to the server, and covers keys and configuration. |

The hash begins at a cluster's first snapshot, from that snapshot's random id. So a cluster without backups pays nothing, and voters that were upgraded at different entries agree. Points are trimmed with history.
The log is not held for a backup: the cluster remembers the last head of up to 64 backups, so a gap costs one listing, and neither a copy nor the branch.

A recovery makes its source's last writes again at new positions, so they lie beyond the last shared point. Taking all such writes for old would overwrite an acknowledged one, if the voters had gone back just before.
Taking none for old would make every playlist a conflict. So a head also keeps 8 bytes of digest for each line, and a replay is old only if the head's history had that very line.

**Appends.** Readers go by positions, so a new cluster skips to the head's position, as if those lines had passed the cap on history, and appends are placed where they were, in parallel.
Appending them again would renumber them, and takes a round trip each. A recovered cluster has promised that its lost positions stay unused, so there they are appended again.

**Credentials** merge without any ancestry: the union of the keys, less the union of the revocations. For that a cluster with backups keeps a row for each revoked key. Encrypting the secrets with the
cluster's own key was rejected, since that is lost with the cluster. The price is that an admin can now read all secrets, which the audit trail records.

**A missing manifest** looks like a run that was killed, and a restore would silently take the head before. So an empty receipt follows each manifest. If both are lost, [it can only warn](#five-suspects).

**Pruning** takes no lock and reads no date. [`prune.rs`](../../crates/backup/src/prune.rs) has the argument.

## Figures

`benchmarks/backup`, in seconds: three alternating runs of the tests' build, from 3 servers to 1, in tmpfs. All shared 3 cores of a busy machine, so the runs are noisy.

| | `mirror --once` | `backup run` | `mirror --fill` | `backup restore` |
|---|---|---|---|---|
| 600 values of 500 KiB | 3.9, 3.3, 3.1 | 2.7, 3.2, 2.9 | 2.6, 2.8, 3.2 | 2.0, 3.4, 4.1 |
| 10,000 of 4 KiB | 4.9, 4.2, 5.2 | 4.6, 4.5, 4.7 | 4.3, 4.4, 3.6 | 3.2, 4.7, 4.4 |

So a backup is about as fast as the mirror here, with twice its memory: 420 MiB at most. A distant store, where writing 1,000 small values as one object should matter, has not been measured.

## What went wrong

The skip first raised the position inside a batch. That broke the assertion that each position has a line, and stopped the server in every test with an empty cluster. It now takes effect at the entry's end.

Reading the secrets is an audited change, and at first it entered the running hash too. So every run changed the cluster, and an idle one got a new head each time.

## A second look

It found losses in [expiry](../bugs/backups/restore-takes-expiry-for-a-write.md), [pruning](../bugs/backups/prune-deletes-the-only-copy.md), [appends](../bugs/backups/restore-passes-over-appends.md) and [a restore into the store](../bugs/backups/restore-deletes-the-backup.md).

Two loops of runs and two of prunes raced in moto for 50 s, under writes with odd keys, and 58 of 298 commands were killed. The backup verified, and a restore that was killed three times ended equal to the source.
But 15 prunes failed for a missing page. A test gave the same error with a hidden full head whose pages had been pruned, which is now passed over.

## Five suspects

Each was found by reading, and then shown by a test.

| what happened | fix | test |
|---|---|---|
| A slow prune wrote its floor after a later prune had deleted that floor's pages. A head that built on a hidden one could then not be restored. | A prune keeps the floors, and their pages, of every head that it needs. Ignoring a damaged floor would not do: the slow prune may have gone by it, and deleted the manifests behind it. | `a_slow_prunes_late_floor_breaks_no_head_that_builds_on_a_hidden_one` |
| A resumed restore sent its renumbered appends again, and relied on idempotency keys, which are capped. Worse, it *lost* one if an equal value had landed on its old position. | The cluster records where the restore's writes begin, and the plan counts the appends from there. | `a_resumed_restore_sends_just_the_renumbered_appends_that_are_missing` |
| With a new passphrase, a run on an idle cluster said that nothing had changed. | It first opens the last head's secrets. | `a_new_passphrase_encrypts_the_secrets_of_an_idle_cluster_again` |
| Without the newest manifest and its receipt, a restore took the head before in silence. | It warns. It cannot refuse: the store then has exactly the objects that a run leaves if it is killed before its manifest, as the disaster itself may do. More receipts would only raise the number that must vanish. | `a_head_that_vanishes_with_its_receipt_is_not_passed_over_in_silence` |
| Deletes freed nothing in a full cluster while a run lasted. | The leader ends the oldest snapshot that keeps values, once no set takes writes. A fixed cap, or ending it when room is only tight, could keep a busy cluster from ever getting its first head. | `deletes_make_room_in_a_full_cluster_although_a_run_needs_their_values` |

## What the mirror lost

Its restore, its ledger and trail, its computing of ETags, and the second pin after an unanswered one. So it no longer notices a pin that reaches resumed voters late. A state directory that has gone back is [noticed in another way](../bugs/backups/mirror-trusts-old-state.md#the-second-fix).
After a late pin its copy follows the source, which is right for a copy to serve from. Entries about those mechanisms stay in this journal, and name their tests as of `16c6663`.

## Versions

A backup has one slot for each id of a version, so a null version replaces the one before it as a plain object does. When a bucket gains versioning its values move to other slots, and the next head is a base.

| how to restore them | |
|---|---|
| At their old positions, as appends are. | It would keep their ids, but works only in a cluster that has not used those positions, and uploads in parts would need a path of their own. |
| **By ordinary writes, oldest first.** | Chosen. The rules for conflicts see only current values, and so are unchanged. |

Two settings get in the way of ordinary writes. A suspended bucket would keep only the last, and a default retention would lock versions that had none. So a bucket has neither until its versions are written.
An interrupted restore leaves an old version on top, which the next attempt would take for the cluster's own write. It therefore ignores what it may have written itself when it looks for conflicts.

The mirror needed less, since any line makes it read its key again. But its samples took a value's position for the time of its key's last change. Removing a marker would show an old value that the copy lacked, and stop the mirror.
It now looks in the log before it blames the copy.

Random puts, removals, tags and holds in plain, versioned, suspended and locked buckets came back alike after four heads and a prune, and after a restore that was killed twice. A mirror kept up with them.
[A deleted bucket](../bugs/backups/backup-keeps-a-deleted-buckets-versions.md) and [versions with the same bytes](../bugs/backups/restore-confuses-twins.md) were restored wrongly.

The steps of this mechanism are in [the design](../../docs/design/tools.md#backups-in-detail).
