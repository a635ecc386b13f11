# An outvoted voter's writes were freed before the runbook could save them

**Found by** a model that tested [the comparison of voters](../availability/voters-are-never-compared.md), on `aa6ef53e`.

**How it showed.** A bit of a quota flipped in one voter, which then acknowledged puts that the others refused. It was outvoted within 6 s, but a recovery from it found the earlier half of those values lost.

**Cause.** Freeing stopped only once a voter was outvoted. A refused write's shares went after one second. A tie did not stop the freeing at all.

**Fix.** The leader tells every server the index of each comparison in which nobody differed. A share whose pack was never seen alive stays until there has been one since its batch was decided. Nothing is freed in a tie.
A model that tested this found that a server whose link to the leader was cut then freed nothing that had died before its start. So each server passes the word on to one peer.
A voter that gives no digest is not waited for, since a dead one would then stop all freeing.

**Cost.** Shares of refused and abandoned writes stay about five seconds longer. Each server gets about two small messages for each comparison.

**Tests.** `a_server_that_cannot_hear_the_leader_frees_what_was_deleted_while_it_was_down`, and `a_refused_writes_share_stays_until_the_voters_are_found_to_agree_on_that`.
