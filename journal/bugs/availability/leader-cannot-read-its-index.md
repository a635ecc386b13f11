# A leader that could not read its index kept the lead, and nothing expired

**How it showed.** Reads of the leader's `index/` hung, while its Raft log worked. Writes and reads through the other servers went on, but no object expired in 40 s. With that server dead, one expires in 2 s.

**Cause.** A leader gave way only if it was slow, or [committed nothing](large-tail-without-detour.md). This one committed. But expiry, trimming and the removal of drained sets are the leader's work too,
and they wait for its index. Nobody timed the index's reads either.

**Fix.** A single read of a table that has taken 5 s means that the disk hangs, as a write does. A whole query is not timed, since it may be long for other reasons. A leader whose index hangs, or whose state lags
behind the others', hands over the lead, if F+1 others are sound.

At first any hanging write did that too. But when most voters' logs stall together, the election cannot finish, and the cluster has lost a leader that could still answer reads.

**Cost.** A lock for each read that misses the index's caches, and a change of leader when a read of the leader's index stalls for 5 s.

**Test.** `objects_expire_although_the_leader_cannot_read_its_index`.

**Tried against it.** Five servers on four busy cores took 12,800 requests a second for 20 s, and no leader handed over for lagging.
