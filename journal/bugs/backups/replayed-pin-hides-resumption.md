# A pin that was made again could hide that the voters were resumed

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** By reading, and then in a test. All voters are snapshotted with their memory just as a mirror's request for [a pin](mirror-resumed-source.md) has reached one. They take more writes, and answer it.
The mirror copies those writes, and stops. The voters are resumed, none of them notices and restarts, and they take as many other writes before they carry out the same request.
The cluster then said that it had the mirror's last mark. If its log no longer had the mirror's last line either, the mirror took the loss for a gap, and deleted or overwrote the only copies of the lost writes.

**Cause.** The request named the pin that it moved from, but the server chose where it moved to. So both histories could move it equally far.

**Fix.** The client reads a mark, and then asks for that one to be pinned (`client/src/log.rs`). A snapshot that holds the request therefore holds all that the mark covers, and no request in it reaches a later mark.
The server pins a mark only if its history continues from it, as far as its leaders show.

A request that is held up outside the voters, in a proxy for example, may be from after the snapshots and still reach the resumed servers. So the mirror relies only on a pin that was answered at its first attempt,
and that goes beyond every unanswered one. After a failure, and for the first pin of a run, it pins twice. A pin takes a Raft entry, so the second mark is a later one.

This protects whatever the mirror had begun to copy when the voters were resumed. A value that it has read just before, and pins just after, may be copied and later given up, as if it had not been read.

| other ways | what is wrong with them |
|---|---|
| A random number in the pin. | The servers' generators are resumed with the rest of their memory, and the mirror's is in the request. |
| Only pin twice. | The resumed history may have grown beyond both marks before it carries out the first request. |
| Count the pins. | A request whose answer was lost has the same count as the next one. |
| A hash of the history in the pin. | It needs a hash over all entries in the replicated state, and new forms of the pin's row and of marks. |

**Cost.** Each round of keys waits for one or two more reads in the source. The first round of a run, each round after a failure, and each pin of a restore or of a destination wait for a second write. An idle source is only read, once a round as before.
No stored format and no message between servers has changed. `POST /shardwright/history` has a new parameter, `to`. An older server refuses it, and is then asked in the old way, since a mirror that stops copying protects less. So the fix needs both the mirror and the servers to be upgraded.

**Test.** `a_pin_that_is_made_again_after_a_resumption_vouches_for_no_lost_write` sends a mirror's request again to a server that has gone back. `a_pin_that_both_histories_make_vouches_for_no_lost_write` has the two histories in the state machine.
`16c6663:a_mirror_pins_a_later_mark_than_any_request_that_went_unanswered` and `a_mark_of_another_history_is_not_pinned` show the rest.
