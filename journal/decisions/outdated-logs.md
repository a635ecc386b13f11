# A bookmark that is ahead of its log

**What holds now.** A voter whose Raft log is behind [its bookmark](bookmarks.md) recovers only through a leader, or at `cluster go-on`. So no number of old disks begins a second history, unless their whole machines go back, or they boot and [have no other disk](#after-a-boot).

## The problem

We had said that voters on old data directories are as they would be after a power cut. [A model that attacked that argument](beyond-the-fault-bound.md) found that it needs a boot. Without one, each voter had the proof in its memory, and deleted it.
Three such voters then elected a leader, and answered 404 for an acknowledged key. That is beyond the fault bound, but one missing mount in a deployment does it.

## The options

| | verdict |
|---|---|
| Such a voter gives no answer that counts. | Needless. If it does not recover, no majority can consist of old disks and voters that missed a write. Its answer may still be the spare one for voters that have booted. |
| **It recovers only through a leader.** | Chosen. That is the rule for a voter that has resigned, which the model checker already has. No message changes. |
| Keep the bookmark as it is. | The old log grows by entering terms, and would come to fit it. |
| Replace the bookmark by one that no log reaches. | The right disk would then count as old too, and its return would need `cluster go-on`. |
| **Mark the bookmark, and keep it two commits ahead of the old log.** | Chosen. The right disk then counts as after a boot, unless the old log has grown to within two commits of it. |

The mark is the top bit of the progress, so `ef3e5266` finds a bookmark that does not match, and removes it as before.

## Cost, and what is left

Within the bound nothing waits longer, since the voter is one of the F. Putting all of a cluster's directories back on purpose now takes `cluster go-on`, unless `trust_disks_after_boot` is set.
[When a whole machine goes back](../bugs/data-loss/old-data-directories-empty-drives.md), nothing shows that its disk is old.

Tests that take a whole cluster back, to see what backups, mirrors and stamps then do, now remove the bookmarks first. That gives them the state that they had before.

## What a model found when it tested this

| case | what happened | now |
|---|---|---|
| The old directories are of a format before 12. | The migration removed the bookmarks, and newer keys got 404. | It marks them, so they vouch for nothing and still warn. |
| They are from before the first start. | `Origin::Formatted` hid the proof, and an empty cluster served. | The proof comes first. |
| The cluster has gone back to before a move of the voters, and makes it again. | The heirs' empty logs were behind their bookmarks, so nobody led. | An heir that the voters ask counts as after a boot. |
| A second clone runs at the addresses of the first. | Its voters waited. | `cluster clone` removes the bookmarks on its own machine. Others need `cluster go-on`. |
| Every voter has rejoined since its old directory was current. | Newer keys get 404. | Such a log [counts as outdated](#after-a-boot). |

Five tests that put a disk back had come to pass by the bookmark alone, whatever the mechanism that they were written for did. They remove it now.

## After a boot

We had rejected a record on another disk, since it cannot prove a log current. A model that attacked the known issues pointed out that it can prove one old.
So a thread copies the bookmark into `SHARDWRIGHT_MACHINE_DIR`, and a run that finds no bookmark takes that copy as a warning.

| choice | why |
|---|---|
| It is not synced. | A copy that is behind is still true. A power cut loses its last half minute, and any snapshot from before that is still noticed. |
| A thread writes it, at most ten times a second. | A write in the commit's path could wait for a busy or hung system disk. We did not measure a write for each commit. |
| It is not beside the configuration, as the other stubs are. | That directory is copied with a running cluster, and a copy of the note that is newer than the copy of its log would stop the voters. The data directory's parent is usually on the data's disk. |

A log of an earlier incarnation than the bookmark's now counts as outdated too. We had feared that its vote may be needed. But it already waited for F+2 answers, so it is needed only if F+1 voters are away or outdated, and `cluster go-on` covers that. An empty log is excepted, since heirs begin with one.

It costs a thread and 16 bytes. `cluster go-on` is now needed after putting all data disks back on purpose, even with a boot.

## Tests

`voters_that_boot_on_old_directories_deny_no_newer_key_and_can_be_told_to_go_on` and `voters_on_directories_of_earlier_incarnations_deny_no_newer_key` have real servers; the second was an expected failure, and so was the simulator's `two_old_disks_lose_no_write_after_a_boot`.
`no_power_cut_makes_a_current_disk_pass_for_an_old_one` crosses the note with rejoins.

`voters_that_are_all_on_old_directories_deny_no_newer_key` and `voters_go_back_to_old_directories_at_an_operators_word` have real servers. The model has `two_disks_that_are_known_to_be_old_elect_nobody_whoever_answers`.
The simulator has `two_old_disks_lose_no_write_however_late_the_other_holders_are`, which catches the flaw `TrustOutdatedLog`.
