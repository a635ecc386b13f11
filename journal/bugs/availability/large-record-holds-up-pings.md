# A record that takes seconds on the link can stretch a failover past 20 s

**Found by** trying [tails in pieces](../../decisions/tails-in-pieces.md) on real servers. It is open, breaks the 20 s of promise 4, and loses nothing.

**How it shows.** One DeleteObjects of 1,000 keys of 1,000 bytes is one record of 1 MB. Some followers of nine lack it when the leader dies, and the links are slower than about 8 Mbit/s.
In the simulator, at 3.2 Mbit/s, 7 of 12 seeds took no write for 20 s, where three copies need 7.5. On real servers at 4 Mbit/s, voters lost contact in one run of four, which took 19 s.

**Cause.** A leader's ration cannot split an entry. So an append of that record is one frame, on the connection that also carries the pings to that follower. If it takes 2 s, the follower sees a break in contact.
In the simulator a server's link has one queue, so all its peers see one.

The leader also presumes such an append lost after 1 s, and sends the next follower its copy. All copies then share the link, and all followers miss their pings.

**What was tried.** We multiplied that second by the ratio of the entry to the ration, which is 4 for such a record. The figures above are with that. Without it, three real runs at 4 Mbit/s took 18.5 to 24.7 s.
It was not kept, since the ration has room for only one such append. Each faulty follower with a slow link of its own could then hold up the sound ones for 4 s, and eleven of those are too many for promise 4.
That is by reading. In a scenario of 25 it did not show, probably since the sound follower was the first to answer, and so was fed first.

**What would fix it.** The leader could send such an append in parts, paced like the rest of its ration, for the follower to join. Meanwhile it must send that follower no other append, or a refusal would have it send the record again. That was not built.

**Test.** `a_record_that_takes_seconds_on_the_link_holds_up_no_failover` is expected to fail.
