# A cluster that started on old data directories deleted the newer shares on its drives

**What holds now.** [Stamps in the batches](../../decisions/history-stamps.md) have replaced the note. Voters whose machines have not booted [know that their disks are old](../../decisions/outdated-logs.md), and elect nobody. So do those that [have a disk of their own](../../decisions/outdated-logs.md#after-a-boot), and those on directories from before they rejoined. Whole machines that go back are open.

**How it showed.** The voters' data directories were copied to new disks, which were mounted over the originals. At a later start those mounts were missing, but the drives were there.
Within seconds the servers had deleted every volume that was written since the copy. When the right directories were mounted again, those values were gone. Restoring every `data_dir` from a backup does the same.

**Cause.** That is more than F old disks, so the history forks, and nothing in the directories shows it. To the old state every newer volume was an orphan. A server of another set
[notes which history it has followed](../../decisions/divergence.md#what-else-could-mix-the-histories), but it does so in its data directory, and a drive noted nothing.

**Fix.** A drive has a note, `history`, which is written before shares are, whenever the leader has changed or a second has passed. Nothing on the drive is pruned until the server has seen a committed state that continues the note.
If the current state does not, the drive is still used, but stays unpruned, and `status` says why. A history that an operator has given up, by a recovery or by choosing a side, does not count.

At first the old history was still served beside such shares, as a model that gathered the journal's admissions pointed out: newer keys got 404, and writes were acknowledged and then lost.
Now a server takes no request until its stores have been judged, and answers 503 while one of them has a stamp that the history lacks. Only `status` and `cluster reopen` pass.

| way | verdict |
|---|---|
| The voters halt, or a whole set refuses, at one server's word. | One stray disk would stop the cluster, even after `cluster reopen` had given that history up. |
| A server that refuses still passes its health check. | Tried, since `cluster reopen` and `cluster up` wait for health. A model that tested it found that HAProxy kept such a server, and `--wait-up` exited with 0. Now the check fails, and those two commands do without it. |
| Each server goes by its own stores. | Chosen. Every store that has had a share keeps its mark current, so nearly all servers know. |

A server that was away during `cluster reopen` needs the command again. An old copy of a drive could not save that word, so it makes no server refuse. The test is `servers_with_newer_shares_serve_an_old_history_only_at_an_operators_word`.

**What is left.** This only limits the harm of more than F failures. A server with no newer stamp still serves the old history, and what it acknowledges is lost when the right directories return.
`shares/` has [a note of its own](restored-around-shares.md). A backup that is newer than a drive's note goes unnoticed, which puts the last second of that drive's writes at risk.
If no newer share is in sight, no fix is possible: every server is as it would be after a power cut at the time of the copy.
`voters_whose_whole_machines_go_back_deny_no_newer_key` is expected to fail.

**Cost.** A new note on each drive; a drive that has none is trusted. Two syncs a second on a drive that is being written to. After a start, a drive is pruned only once its server has seen a state that continues the note, and its index is walked twice.

The note is now [also saved on a drive that takes no shares](old-history-compacts-quiet-drives.md).

**Tests.** `a_cluster_that_starts_on_old_data_directories_frees_nothing_on_its_drives` and `a_point_is_lacked_by_every_other_history_until_it_is_given_up`.

**Tried against it.** No drive in two sets was wrongly doubted after a restart of all servers, the loss of a data directory, a remount, or `cluster recover`.
Retiring a drive that was in doubt moved its shares to a disk that was not, where they were pruned. It now waits until the doubt has ended, which the first test checks too.
