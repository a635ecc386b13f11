# A busy cluster's objects were never compared, and a restart forgot a tie

**Found by** a model that tested [the comparison of voters](voters-are-never-compared.md), on `aa6ef53e`.

| how it showed | cause | fix |
|---|---|---|
| At 4,000 writes a second, a voter with a flipped key answered 404 for three minutes, and `status` named no problem. | Slices had one size, and the log's tables sort before the objects. Above about 400 KB/s the cursor chased the log's end for ever. | A slice has three times the bytes that were logged since the last, and a busy leader does not pause between slices. |
| Two of three voters were tied. After a restart of the leader both served for 5 s, and gave 42 positions to two writes each. | A tie was only in memory, and lapsed unless it was repeated within 5 s. | Each voter saves the tie with its slice. Only a leader that has since seen a majority agree ends it. |

A cursor for each table would not have done: keys that ascend make any prefix of the objects such an end.

**Cost.** Each voter reads and hashes three bytes of rows for each byte of its Raft log.

**Tests.** `a_comparison_ends_while_the_log_grows`, and the restart in `writes_stop_if_no_majority_agrees`.
