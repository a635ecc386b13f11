# A test's fault struck a note instead of the Raft log

**How it showed.** `a_commit_whose_sync_failed_is_not_built_on_after_a_kill` failed once while its server was being paused at random. The file whose write the shim had lost was gone when the test cut the power.

**Cause.** The shim matches paths by prefix. A fault that was armed for `raft` also applied to the draft of `raft-births`, which a voter saves every two seconds.
A voter can do without that note, so a failed sync of it would not have stopped the server either, as two other tests expect.

**Fix.** A fault that strikes once applies only to the files inside its directory. The servers are unchanged.

**Cost.** None.

**Test.** That one, `one_failed_sync_stops_a_server_and_the_others_go_on` and `a_write_whose_sync_fails_is_not_acknowledged`.
