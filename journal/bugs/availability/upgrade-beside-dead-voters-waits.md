# Upgrading a voter while F others are down stops the cluster

**Ended,** since [the servers run only at levels 12 and 13](../../decisions/two-levels.md), and the last release keeps bookmarks. `a_voter_is_upgraded_while_another_is_dead` passes. From older levels all servers stop, and that start counts as a boot. The rest of this entry is from before that.

**Found by** the model that added [the bookmarks](../../decisions/bookmarks.md).

**How it shows.** Of three voters one is dead, and another is restarted with this release for the first time. No leader is elected until the third returns, or an operator runs `cluster go-on`, as `status` says.

**Cause.** The last release keeps no bookmark, so that start counts as a boot.

**Why it stays.** Trusting the disk would bring back [a lost write](../backups/old-snapshot-and-late-voter.md), and [no other evidence is safe](../../decisions/bookmarks.md#the-first-start-after-an-upgrade). Nothing was built. `may-stop` refuses such a stop.

**Test.** `a_voter_is_upgraded_while_another_is_dead` was expected to fail, and checked that the command ends the wait.
