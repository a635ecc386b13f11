# Upgrading a voter while F others are down stops the cluster

**Found by** the model that added [the bookmarks](bookmarks.md). It is open.

**How it shows.** Of three voters one is dead, and another is restarted with this release for the first time. No leader is elected until the third returns, or an operator runs `cluster go-on`, as `status` says.

**Cause.** The last release keeps no bookmark, so that start counts as a boot.

**Why it stays.** Trusting the disk would bring back [a lost write](bug-old-snapshot-and-late-voter.md), and [no other evidence is safe](bookmarks.md#the-first-start-after-an-upgrade). Nothing was built. `may-stop` refuses such a stop.

**Test.** `a_voter_is_upgraded_while_another_is_dead` is expected to fail, and checks that the command ends the wait.
