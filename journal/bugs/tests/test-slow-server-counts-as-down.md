# Tests assumed that no server is slow for a second

**How it showed.** Three tests could fail on a busy machine, where a server that is silent for a second counts as down, and a leader may be replaced.

**Cause.** One took the first complaint of a minority for the count of twelve. One needed a bare majority to answer 6,000 reads at the first attempt.
One took the leader from before a snapshot began for the leader when its source was chosen.

**Fix.** The first waits for the same words. The second begins its reads again after a refusal, and must still get every answer in a row. The third asks again who leads, if the source seems to be the leader. The servers are unchanged.

**Cost.** None.

**Test.** `with_thirteen_down_nothing_is_answered_until_one_returns`, `servers_far_behind_catch_up_by_snapshot_while_writes_go_on` and `one_copy_is_enough_though_its_leader_its_receiver_and_its_source_are_killed`.
