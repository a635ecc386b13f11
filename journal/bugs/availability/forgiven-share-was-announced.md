# A full server could be `up` without a share that the others counted on

**How it showed.** By reading, and then in the planner's tests. Four servers of five vouched for a pack. The fifth, which was full, announced its share too, and lost it before it had seen that announcement applied.
It was [forgiven](full-server-never-up.md) the share, and called `up`. Then the announcement lowered the floor, and the others pruned. Two failures would have lost the pack, though no server counted as one.

**Cause.** Forgiving took the server's watermarks in its copy of the state for all that it had ever claimed. That copy lags, and an announcement may be on its way for long, even one from before a restart.

**Fix.** There are two parts (`core/src/prune/planner`).

- A share that was lost while the server ran is never forgiven.
- A server cannot know what an earlier run has announced. So when a forgiven pack's floor falls, the server owes it again, until the watermarks make a cover at the new floor too.
  Until it sees that floor it is still `up`, as is a server that has not found its damage yet.

**Cost.** A full server that has lost a share stays `recovering` until it has room or is restarted, even if the others can do without that share.
One that has been forgiven is `recovering` for a round of repair whenever other servers repair the packs that it lacks.

**Tests.** `a_full_server_is_forgiven_a_share_that_it_missed_but_not_one_that_it_may_have_announced` and `a_forgiven_share_is_owed_again_if_its_floor_falls_on_the_word_of_an_earlier_run`.
