# A record that takes seconds on the link can stretch a failover past 20 s

**Found by** trying [tails in pieces](../../decisions/tails-in-pieces.md) on real servers. It broke the 20 s of promise 4, and lost nothing. It is fixed from level 13.

**How it shows.** One DeleteObjects of 1,000 keys of 1,000 bytes is one record of 1 MB. Some followers of nine lack it when the leader dies, and the links are slower than about 8 Mbit/s.
In the simulator, at 3.2 Mbit/s, 7 of 12 seeds took no write for 20 s, where three copies need 7.5. On real servers at 4 Mbit/s, voters lost contact in one run of four, which took 19 s.

**Cause.** A leader's ration cannot split an entry. So an append of that record is one frame, on the connection that also carries the pings to that follower. If it takes 2 s, the follower sees a break in contact.
In the simulator a server's link has one queue, so all its peers see one.

The leader also presumes such an append lost after 1 s, and sends the next follower its copy. All copies then share the link, and all followers miss their pings.

**What was tried.** We multiplied that second by the ratio of the entry to the ration, which is 4 for such a record. The figures above are with that. Without it, three real runs at 4 Mbit/s took 18.5 to 24.7 s.
It was not kept, since the ration has room for only one such append. Each faulty follower with a slow link of its own could then hold up the sound ones for 4 s, and eleven of those are too many for promise 4.
That is by reading. In a scenario of 25 it did not show, probably since the sound follower was the first to answer, and so was fed first.

**The fix.** An append that is larger than the ration goes in parts of half the ration, one at a time, and the follower joins them (`consensus/src/voter/parts.rs`). Each part takes its turn like any other append, so a follower with a slow link goes last.
The leader sends that follower no other append meanwhile, or a refusal would have it send the record again.

Parts alone made it worse: all 8 seeds failed. A part of 128 KB still delays the leader's pings by 0.3 s on such a link. So it declared itself slow and handed over, and its successor began again, 17 times. A leader that has parts to send now stays.

**What it leaves.** A record that is new goes to all followers at once and whole, as before, and [that is a bug too](large-record-deposes-leaders.md). The fix has run only in the simulator.

**Test.** `a_record_that_takes_seconds_on_the_link_holds_up_no_failover` was expected to fail, and now passes.
