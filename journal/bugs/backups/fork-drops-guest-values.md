# After a fork, another set acknowledged values and dropped them

**Fixed.** It takes more than F failures, but for just that case we promise that all stop and keep both histories.

## How it showed

One voter was put back to an old disk while F others were away, so the voters wrote a second history. A second set had followed the first, which was longer.
The voters met that set and did not halt. They sent it new values, which it acknowledged and dropped a second later: 183 of 200 values were in neither history.

Voters that had all been formatted by mistake did the same. They served as an empty cluster beside a set that had the data, until their history had overtaken the real one.

## The causes

- A session is named by a Raft index. The set had followed its history beyond those of the second history's sessions, so it took them for closed, and their packs
  for orphans. A holder did not ask that question before it acknowledged a share.
- A relay compared histories only once it had caught up with its subscriber. If it could not, it just did not answer.

## The fix

- A holder refuses a share that its own view calls an orphan. A gateway whose session has been closed is therefore refused sooner than before, and opens a new one.
- A subscriber's polls, probes and lookups all name the history that it has followed, and the relay compares at once. Being ahead is no evidence, since the relay may lag.
  So the relay then makes a linearizable read. That has all that its own history has committed, and if the subscriber is still ahead, the relay halts.
- A server that has halted, or hears a voter that has, drops no share and frees no block.

A history is given up by removing `followed` from the servers that followed it, as [the runbook](../../../docs/runbooks/old-disks.md#the-history-has-diverged) says, or by `cluster recover`.
A server that was left out of that [is told so](given-up-history-halts-again.md).

## The cost

About 25 bytes in each probe and each batch of lookups, and one lock for each share that arrives.

## The tests

`voters_halt_on_meeting_a_set_that_followed_a_longer_history_and_lose_no_value_to_it` and `voters_that_were_formatted_by_mistake_halt_on_meeting_a_set_that_has_data`.
