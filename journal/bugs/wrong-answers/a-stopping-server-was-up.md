# A server that was stopping was `up`

**How it showed.** Servers that had got SIGTERM, and were finishing a download, stayed `up` for 10 s. Meanwhile `may-stop` allowed others to be stopped.

**The cause.** Their pings said that they were leaving, but the count of failures did not look at that.

**The fix.** They are `recovering` from their first such ping (`runtime/src/set_report.rs`). That costs nothing.

**The test.** `a_server_that_is_stopping_counts_as_a_failure`.
