# `status --wait-up` passed although a whole set had never started

**How it showed.** With six servers in `cluster.json`, and the three of set 1 never started, it said `3 of 3 up` and exited with 0.

**The cause.** A set exists for the cluster only once one of its servers has reached a voter, and the command asked only the cluster.

**The fix.** The commands add the sets of `cluster.json` that the cluster has never had, with all their servers down (`cli/src/client/machines.rs`).

**The cost.** `may-stop` too says no while such a set is listed.

**The test.** `the_wait_for_all_servers_includes_a_set_that_has_never_started`.
