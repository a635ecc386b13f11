# A voter that had missed the raise to level 14 kept no backlog

**Found by** a model, as a tester, on real servers. It is fixed.

**How it showed.** One server of three missed 14 million writes, and then `cluster upgrade --ignore-down`. A second died as the first was started. Nothing was served for 28 s, [as before level 14](returned-voter-stalls-the-majority.md).

**Cause.** A voter archives a backlog only once its directory is stamped with level 14. It stamped that when it applied the raise, which lay behind all that it had missed.

**Fix.** A voter whose leader reports a higher level, and that cannot get a current state within half a second, stamps the leader's level (`node/src/startup/level.rs`).

**Not chosen.** Stamping the level of any frame. A recovery may lose a raise and leave its stamp, which would then spread to every server.

**Cost.** None that we know of. The release before was already stopped by the first frame of the new level, so it could not have gone on with that directory.

**Test.** `a_voter_that_has_missed_the_raise_to_level_14_makes_a_majority_in_time`.
