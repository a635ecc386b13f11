# A record that takes seconds on the link can stretch a failover past 20 s

**Found by** trying [tails in pieces](../../decisions/tails-in-pieces.md) on real servers. It is open, breaks the 20 s of promise 4, and loses nothing.

**How it shows.** One DeleteObjects of 1,000 keys of 1,000 bytes is one record of 1 MB. Some followers of nine lack it when the leader dies, and the links are slower than about 8 Mbit/s.
In the simulator, at 3.2 Mbit/s, 7 of 12 seeds took no write for 20 s, where three copies need 7.5. On real servers at 4 Mbit/s, voters lost contact in one run of four, which took 19 s.

**Cause.** A leader's ration cannot split an entry. So an append of that record is one frame, on the connection that also carries the pings to that follower. If it takes 2 s, the follower sees a break in contact.
In the simulator a server's link has one queue, so all its peers see one.

**What was done.** The leader presumed such an append lost after 1 s, and sent the next follower its copy. All copies then shared the link, and all followers missed their pings. It now allows time in proportion to the entry.

**What would fix it.** The leader could send such an append in parts, paced like the rest of its ration, for the follower to join. Meanwhile it must send that follower no other append, or a refusal would have it send the record again. That was not built.

**Test.** `a_record_that_takes_seconds_on_the_link_holds_up_no_failover` is expected to fail.
