# With 4 of 25 down, a few overwrites took the disk over 2.5 times

**How it showed.** With four servers down, 2,500 values of 64 KiB with keys of 300 bytes settled at 2.488 times in shares and index. After 0.7% of them had been overwritten they settled at 2.510, and after more at up to 2.56.

**Cause.** Compaction always tolerated 2% of dead bytes. At 21/9 that is 0.047 times, more than such values leave.

**Fix.** While the bound is [tight](overhead-with-four-down.md), it tolerates 0.5%, as in a set that refuses writes. The same schedule then settled at under 2.49 after each of four rounds of overwrites.
That 0.5% can still add 0.012 times, which counts towards [the limit on keys](long-keys-with-four-down.md), and `compaction_slack_bytes` comes on top.

**Cost.** Only with exactly four of 25 absent, or the like in other sets: under scattered deletes, compaction copies up to four times as much.

**Test.** `the_allowance_shrinks_while_it_can_still_keep_the_promise_and_when_a_disk_is_full`. The schedule above takes minutes and has a margin of a hundredth, so it is not in the suite.
