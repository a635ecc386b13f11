# A leader that goes back for a moment can fork the history

**This is open.** It now halts the voters, where it used to go unnoticed.

**How it shows.** A leader commits a write with F followers, and the other F get none of its messages. It is then resumed from a snapshot of just before that, with its memory. It reaches only the other F, and commits another write in the same place.
All of this must happen within 2 s, or those followers [notice the silence](bug-resumed-server-trusted.md), and the connections to them must survive it. Restoring a virtual machine takes longer, but a standby that is kept in step with it does not.

A follower that goes back as briefly forgets an acknowledgement in the same way. That loses a write if its leader dies at that moment, and the other holders miss the election.

**Cause.** The two majorities have only the resumed server in common. What the second one sees is exactly what it would see if nobody had been resumed, and the first F had lost power a moment ago.

**What was tried.** [Marking the leader's rounds](bug-resumed-leader-killed-at-once.md) closes every case in which the resumed leader hears one follower that has heard its later self, or needs one.
For the rest, the only remedy is to wait for the silent voters before going on without them, as XPaxos does at each change of its quorum. Every failure of a follower would then stop all writes for seconds, so we have not done that.

The fork is loud, though. An append carries the checksums of the four entries before it, and a follower also compares the entries that it is sent again. If they differ under one term and index, the voters halt as for [any other fork](divergence.md).
They do not repair the one that is uncommitted, since it may have been acknowledged.

**Cost.** An append is up to 21 bytes longer, and both ends take those checksums.

**Test.** `a_leader_that_goes_back_for_a_moment_unheard_by_half_of_its_followers_loses_nothing`, which is expected to fail, and `two_entries_with_one_term_and_index_halt_the_voters`.
