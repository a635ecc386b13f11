# A resumed leader that was killed at once kept entries that it should not have made

**How it showed.** A leader was resumed from a snapshot with its memory, appended an entry, and was killed before it had heard a peer or given up the lead. After its restart it applied that entry where the others had
committed another, and nothing halted. The same happened with no kill if a follower was resumed along with it, or if it went back by less than a ping, so that nobody noticed.

**Cause.** It is [the same](resumed-leader-rewrites-its-term.md) as for a leader that lives on: Raft takes two entries with one term and index for the same. Our first fix had a deposed leader take such entries back. A restarted one could not, since the commit index
on its disk lags, and a follower never did.

**Fix.** The second entry is never made. A leader first settles a round's entries, then has a majority confirm that it still leads, as for a read, and only then appends them (`core/src/voting/confirmation.rs`).
A resumed leader gets no such majority, so it can append only what was settled before the snapshot, as its later self did too. The taking back of entries is gone.

Each round is also marked with a hash of its entries, its time and the mark before. A follower that has heard the later self goes on echoing that self's mark, which confirms nothing and makes the leader restart. That needs no ping and no clock.
[One case was left](brief-resumption-forks.md), in which F followers have heard nothing of it. [Wider quorums](../../decisions/quorums.md) close that.

| other ways | what is wrong with them |
|---|---|
| Compare entries by their contents, and repair the uncommitted one. | Neither may be known to be committed. If the resumed leader's log is the longer, it wins the election, and the acknowledged entry is the one that is repaired. |
| The leader alone waits with its write. | A follower that was resumed with it would keep the entry. |

**Cost.** Every write takes one more round trip from the leader to a majority, which needs no disk. With 25 voters a round has 76 messages instead of 48, unless reads were being confirmed anyway. Each message is 8 bytes longer. No stored format has changed.

**Test.** `a_resumed_leader_that_is_killed_at_once_contradicts_nothing`, `a_leader_and_a_follower_that_are_resumed_together_contradict_nothing` and `a_leader_that_is_resumed_without_a_break_contradicts_nothing`.
The model has `a_resumed_leader_that_takes_another_write` and `a_resumed_leader_neither_contradicts_its_later_self_nor_serves_a_stale_read`, which catch the flaws `AppendUnconfirmed` and `TrustUnmarkedEchoes`.

Tests that need a minority with longer logs used to cut it off. They now hang the others' Raft logs, since a leader that is alone appends nothing.

**Tried against it.** Sets of three and five took 59,000 writes while leaders and followers were stopped, killed, paused, cut off, wiped or caught in a crash loop, or their logs hung. Leaders were also stopped and paused in the middle of a change of membership.
Nothing was lost, no sound server failed a request, and within the bound writes stood still for 1.5 s at most. A lone voter went through kills, pauses and a hung log too.
