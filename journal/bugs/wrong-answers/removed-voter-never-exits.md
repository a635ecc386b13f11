# An old voter that was down until its set had been removed never exited

**How it showed.** It waited for its peers for ever, and served nothing.

**Cause.** It took its own set for the voters, and its peers were gone. The new voters tell every server in the catalog where they are, and a removed set is not in it.

**Fix.** Once it hears of the new voters, it retires and is told that it has been removed. It hears in two ways, with no new message.

- A server that is cut off shows its seat to one server of a later set every 2 s. One that knows a newer seat answers with that.
- It may know no other set. So a voter goes on telling the servers that have left its catalog, after a sixteenth of the time since then, for a week. Their addresses may be strangers' by then.

The voters keep those addresses on disk, so their restarts change nothing.

**What remains.** One that returns after that week must be stopped by hand, if it knows no address of a later set: because it was down before that was added, or is no voter, or has had its disk replaced and so doubts its own catalog.

**Tests.** The two scenarios `a_voter_that_was_down_until_its_set_was_removed_exits_…`, one for each way. `a_removed_server_that_knows_no_later_set_exits_although_the_voters_have_restarted` covers the restart.
