# A follower that had missed nothing got 410

**How it showed.** A key for one quiet bucket followed the log, while other buckets were written and the log was trimmed. When it resumed after its last line, it was told that it had fallen behind.

**Fix.** Trimming notes the last position that it has removed of each bucket, and of the appends. A reader whose own lines all lie before its position skips the trimmed part. A recovery or a restore in between is still a gap.

The position of each bucket's last write would have been cheaper to keep. But it fails as soon as the bucket is written again, which is just when its follower has something to read.

**Cost.** Trimming now decodes every row of history that it removes. We have not measured that. What was trimmed before format 11 still counts as missed. A deleted bucket's row stays if a key could read its lines.

**Test.** `a_trim_is_a_gap_only_for_the_followers_whose_lines_it_removed`.
