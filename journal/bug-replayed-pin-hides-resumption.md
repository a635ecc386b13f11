# A pin that is made again can hide that the voters were resumed

**This is open.**

**How it shows.** By reading, and then in a test of the state machine. All voters are snapshotted with their memory just as a mirror's request for [a pin](bug-mirror-resumed-source.md) has reached one. They take more writes, and answer it.
The mirror copies those writes, and stops before its next pin. The voters are resumed, none of them notices and restarts, and they take as many other writes before they carry out the same request.
The cluster then says that it has the mirror's last mark. If its log no longer has the mirror's last line either, the mirror takes the loss for a gap, and can delete or overwrite the only copies of the lost writes.

**Cause.** The request names the pin that it moves from, but the server chooses where it moves to. So both histories can move it equally far.

**What was considered.** None of these was built.

| way | what is wrong with it |
|---|---|
| A random number in the pin. | The servers' generators are resumed with the rest of their memory, and the mirror's is in the request. |
| Pin twice in each round. | The resumed history may have grown beyond both marks before it carries out the first request. |
| The mirror reads a mark, and then asks for that one to be pinned. | That closes this case. But voters that are resumed between the two requests would pin a mark of their other history. |
| A hash of the history in the pin. | This would do. It needs a hash over all entries in the replicated state, and new forms of the pin's row and of marks. |

**Cost.** None, since nothing has changed.

**Test.** `a_pin_that_is_made_again_after_a_resumption_vouches_for_no_lost_write`, an expected failure.
