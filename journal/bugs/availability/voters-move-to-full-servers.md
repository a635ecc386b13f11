# The voters moved to full servers

**Found by** a model that tested the operator's tools. Every write then got 507, and a move cannot be undone.

**Cause.** An heir said that it was ready without looking at its room.

**Fix.** It is ready only if it would take new keys as a voter, with its ballast and its Raft log.

**Cost.** A move waits until every new server has room.

**Test.** `the_voters_do_not_move_until_the_new_servers_have_room`.
