# A server that pinged but moved nothing kept its part of compaction and merging

**How it showed.** In the simulator, one server of five got nothing through on its lane for background work. It knew of no fault. A fifth of the sparse packs were never compacted,
and the packs that were its to merge were never merged. With that server dead, the others did both.

**The cause.** The packs are divided among the servers that ping and know of no fault. Only in a drain did anybody look at another's part.

**The fix.** A server whose compactor has had work for a minute, and has moved nothing, says so in its pings. The others then divide its part as they would a dead server's.
It takes part again when it moves something, or after ten minutes if its round has ended. If half of the servers say so, nobody is left out, since the work is then hard for anybody.

**The cost.** One more flag in a ping. A volume that takes one server over a minute may be written twice.

**The tests.** `compaction_goes_on_beside_a_server_that_moves_nothing` and `merging_goes_on_beside_a_server_that_moves_nothing`.

**Tried against it.** On real servers, one of five had hanging reads of its shares, or a link of 2 Mbit/s. Merging ended within a minute.
