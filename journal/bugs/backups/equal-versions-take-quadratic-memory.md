# A restore's memory grew with the square of a key's equal versions

**Found by** a model, as a tester of `f2a1a64e`.

**How it showed.** 10,000 equal versions, of 170 kB in all, took 890 MiB.

**Cause.** Each version had its own list of all the equal ones.

**Fix.** They share [one group](many-versions-stop-a-restore.md), with one entry for each content.

**Cost.** None.

**Test.** `thousands_of_equal_versions_of_a_key_are_compared_in_little_memory`, which took 379 MiB before.
