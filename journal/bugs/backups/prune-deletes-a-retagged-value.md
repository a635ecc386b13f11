# A prune deleted the only copy of a lost value whose tags or lock had changed

A model that tested backups found this.

**How it showed.** The next head lacked the value, although the backup had its bytes. `prune --keep 1` then deleted those.

**Cause.** Copies were known by a fingerprint that covers tags and locks, and only a full run looked for them.

**Fix.** Every run that lacks a value searches its ancestors for a sound copy with the same key and position. A prune stops at the last head with a sound copy of what a kept head lacks, which also covers a value that was lost just after a restore.

**Cost.** While a value is lacking, each run lists the whole cluster, and reads the pages since that value was written.

**Test.** `a_lost_version_stays_in_the_backup_when_its_tags_and_its_lock_change`, `a_prune_stops_at_the_last_head_with_a_value_that_a_later_one_lacks`.
