# A log that was restored by copying files overruled a voter that started late

**How it showed.** Of three voters, two took a write. All were killed, and one of the two was restored with `cp -a`. The other started 7 s after the rest, and the write was gone. If the kill had followed it at once, nothing ever reported that.

**Cause.** The voters could not tell a restored log from a restart, so they gave up on the silent voter after 5 s.

**Fix.** The note `raft-births` lists when the log's files were created, and when the note itself was. No copying tool can set those times. Inode numbers would not do, since some file systems change them, and nor would ctime, which `chown` changes.
A voter whose times differ recovers only through a leader, or with an answer from every voter. That lasts until its log has durably caught up, or an operator removes the note. `wait_for_all_voters` gives every restart that rule.
A voter that does go on without some peer logs `voters_overruled`.

The note is replaced every 2 s while the log grows, so a copy that is written into the existing files is recognised too, unless it is younger than that. A file system that keeps no such times gives no evidence, and nor does a directory that has no note yet.

**Cost.** A copied voter [may wait for ever, although its copy is current](../availability/current-copy-of-a-log-waits.md). Each voter writes and syncs a small file every 2 s.

**Test.** `a_directory_that_was_copied_back_waits_for_the_holder_until_it_has_caught_up`, `a_raft_log_that_was_copied_back_by_itself_waits_for_the_holder`, `a_copied_log_says_why_it_waits_and_goes_on_at_an_operators_word` and
`voters_that_are_set_to_wait_for_all_lose_nothing_to_an_old_snapshot`. The other tests of old disks remove the note from their copies, and so cover the kind that cannot be recognised.

**Tried against it.** A whole directory that was put back in place by `cp` or `tar` was recognised, also after a second restart. [The log alone was not](log-copied-into-its-files.md).

## What no rule can do

Take two runs. In the first, F+1 voters restart on current disks, and the other F are dead. Promise 4 says that they serve within 20 s. In the second, the F have committed a write with one of the F+1, which has then gone back to a
snapshot of its block device, and the F are slow to start. To serve is then to lose the write. But the F+1 have the same bytes on their disks in both runs, and hear the same messages. Whatever rule they follow, they do the same in both.

`no_rule_can_tell_an_old_snapshot_beside_a_silent_holder_from_a_plain_restart` plays the two in the model, and finds the servers' states equal at every tick. With a deadline the write is lost in the second, and without one
nothing is served in the first. The second has F+1 failures, so the default keeps promise 4.

If the late voter had recorded the write as committed, the histories' hashes differ and all halt. If it had not, its log looks like that of any voter with an entry that never committed, so it [saves and reports such entries](../../decisions/overruled-voters.md).
