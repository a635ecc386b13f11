# Keeping what an overruled voter had logged

**What holds now.** When a restart goes on without a voter, the shares of the writes that were under way are kept until that voter returns. It saves each write that was dropped from its log as plain files, and reports it.

## The problem

One disk is an old snapshot of its block device, and the F other holders of its last writes boot over 5 s late. The rest go on, and [no rule that keeps promise 4 could do otherwise](../bugs/data-loss/copied-log-overrules-late-voters.md#what-no-rule-can-do).
If a late voter had recorded the commit, all halt when it returns. If the crash came sooner, Raft replaced its entries, the holders freed their shares, and nothing was left of an acknowledged write. The manual said that no setting could lose data.

## The options

| | why not |
|---|---|
| `wait_for_all_voters` by default | One dead voter would keep the cluster down after a power cut. |
| Halt when an overruled voter has other entries | That is also what a plain power cut leaves, if the leader boots late. |
| Apply its writes when it returns | A client that got no answer may have written the key since. |
| Keep every unclaimed share, as after `cluster recover` | After a restart that includes all dead shares that had not been freed yet, up to a quarter of the disk, for as long as a voter is dead. |
| Keep the shares, and add a command that reads or frees them | Two more requests and a state that waits for an operator after ordinary power cuts. |
| **Keep the undecided batches' shares, and have the voter save their values** | Chosen. |

A closed session used to be forgotten, so nothing told a batch that was cut off from one that had died. The leader's first record now names the voters that did not answer, and sessions that close after it are remembered.
That is in the replicated state, since the shares may lie in any set, and must outlast further restarts. No rule of voting has changed.

The first version forgot guest sessions, which close by another path. The scenario passed anyway, since its runs with two sets all ended in a halt. Only the planted flaw, which went unnoticed, showed that.

## The note comes first

At first another task saved the removed entries, while the log's writer went ahead, so a crash between the two forgot them. Now the writer saves the note itself before it truncates, which costs two syncs when a batch is replaced.
It could not wait for that task, which may be waiting for Raft. A snapshot reaches the index before either, so a start that finds the index ahead of the log keeps the log's tail too.

## Cost, and what is left

Nothing, until a restart overrules a voter. Then the shares that were in flight at the crash stay until it returns or is replaced. A plain power cut can raise the report too, since it cannot be told apart.

The write is still missing from the cluster until an operator repeats it, and its position has gone to another.
Voters that have no room even for a delete write no record, and one that has none for the note keeps the entries only in memory.

## Tests

`a_write_that_only_an_overruled_voter_has_logged_is_saved_and_reported`, and in the simulator `an_overruled_voter_that_crashes_as_its_log_is_truncated_still_saves_the_write`, `truncating_a_log_whose_tail_is_not_saved_is_caught`, `an_overruled_voter_saves_the_acknowledged_write_that_an_old_disk_has_lost` and `freeing_the_shares_of_an_overruled_voter_is_caught`.

A second look ran the first of these three times on a crowded machine, and read the paths of an append, a snapshot and a start, each of which saves before it truncates.
Three servers were also cut off and frozen in turn, twelve times, under `live`. No request failed or was wrong, but no batch was replaced either, so only the simulator has crashed a voter at that moment.
