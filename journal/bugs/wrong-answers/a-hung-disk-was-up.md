# A server whose data directory hung was `up`

**How it showed.** No sync of one server had returned for 30 s. `may-stop` allowed another of its set of three to be stopped, and no write succeeded after that.

**The cause.** Only drives had a watchdog, and pings need no disk.

**The fix.** Writes of shares and of the Raft log are timed (`runtime/src/disk_watch.rs`). While one has taken over 5 s, its server is `recovering`, and does not count towards the
majority that `health` needs. A voter that has no room for its log is `recovering` too. For the sake of an idle cluster, each server also syncs one unchanged file every 5 s.

**The cost.** That sync, a lock for each batch of writes, and a field in each ping.

**The tests.** `a_server_whose_disk_hangs_counts_as_a_failure` and `a_disk_that_hangs_is_noticed_although_nothing_is_written`.
