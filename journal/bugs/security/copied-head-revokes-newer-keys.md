# With a copy of an earlier release's head, `--overwrite` revokes newer keys

**Found by** a model, as a tester. It is open.

**How it shows.** A cluster runs on disks from before its first backup, and has got a new key since. The backup has been copied after that. A restore lists the key as a conflict, and `--overwrite` revokes it, and says so.

**Cause.** [A key that is older than the head, and not in it, has been revoked](revocations-before-the-first-backup.md). A head of `f2a1a64e` does not say when it was made, so the store's date stands in, and a copy has a later one.

**Why it stays.** Take a key that was made, revoked and then backed up. Take another that was made on the old disks, before the backup was copied. In both cases the cluster has the key, the head lacks it, and the store's date is later. The head has no other date that must follow the key's.
Whatever spares the second key revives the first, which may have leaked, while a revoked key can be made again. The servers' uptime would tell most cases apart, but a machine that is resumed from a snapshot defeats that on the dangerous side.

**Test.** The last check of `a_key_that_was_revoked_before_the_first_head_below_level_14_is_a_conflict` is expected to fail.
