# A server that lost its disk never recovered once the others had moved

**How it showed.** Two of three voters had been replaced. The third was started on an empty disk, rejoined, and stayed `recovering`. A subscriber in the same position never found a voter.

**The cause.** It had only its old configuration. The others dialled it, but it could not dial them for the snapshot that had their addresses.

**The fix.** Twice a second a server tells those of its set that are not `up` of the moves that it knows, its own included. A voter that has moved also tells its counterpart in each other set.
A server takes that message while it is still starting (`runtime/src/rpc/peers/moves.rs`).

**The cost.** A new message, to servers that are not `up`.

**The test.** `servers_that_lose_their_disks_find_peers_and_voters_that_have_all_moved`.
