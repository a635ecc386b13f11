# One large new record deposes leader after leader on slow links

**Found by** a model that tried [sending records in parts](large-record-holds-up-pings.md) on real servers.

**How it shows.** Nine servers had links of 20 Mbit/s, and none failed. One DeleteObjects of 1,000 random keys of 1,000 bytes was followed by 10 elections, and got 503 after 8 s. Other writes took up to 2 s.
Four more runs killed or froze the leader meanwhile. They had 8 to 10 elections, each got 503, and other writes took up to 5.6 s. `5e84dde6`, which has no parts, had 3 to 8 elections, and one of its five deletes succeeded.
Among 25 servers the delete took 4.5 s and 6 elections at 100 Mbit/s, and 0.4 s and none at 1 Gbit/s. Those are one run each.

**Cause.** Only inherited and old entries are rationed, so a new record goes to all followers at once and whole. Heartbeats wait behind it. Once that takes longer than the election timeout, the followers elect another leader.
None of them has the record yet, so its gateway proposes it again, and the next leader does the same. That ends when the request times out.

**Fix.** A new entry is rationed too if the paced link needs over half an election timeout for all its copies, or if it has over 128 KiB and the link's rate is unknown. Until it commits, the leader feeds a quorum first, and does not give way to clients' bytes, since every write waits for it.
At first the windows grew to 3 MB with their first flights, because a follower must gain on what has entered the log since. The entry itself no longer counts as that.

**Cost.** The first such record of a term takes a few more round trips, while the windows grow. Writes still wait for as long as the link needs to carry it to a quorum. At level 12 nothing goes in parts.

**Test.** `a_large_new_record_on_slow_links_deposes_no_leader`.
