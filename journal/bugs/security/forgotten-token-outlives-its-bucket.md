# A token that old disks had forgotten outlived its bucket

A model that tested the fixes to restores found this.

**How it showed.** All voters went back to old disks, and a bucket's name then passed on. A token from the lost history read and wrote the new bucket, even after `restore --keep`.

**Cause.** A token passes on its signature, unless its number is revoked. Deleting a bucket revokes only the numbers that the cluster has listed for it. Both histories had one signing key, which was good for every number.

**Fix.** Voters that come back from old disks must elect a leader. So from level 12, a leader's first record limits the signing key to the numbers that have been given out, and the next token brings a new key.
A token of a lost history then has the wrong key for its number, until a restore brings both back. Recoveries and restores already kept a key for each range of numbers, so no stored form and no token's text has changed.

The rule holds only for keys that begin with `term-`, so the logs of earlier builds replay as they ran. The first new token ends an earlier release's key. Beyond 64 keys, those that have no token left are dropped, and remembered as revoked. At first a cluster with no backup forgot them, and a model that tested the fix had a restore miss a revocation that way.

That left the tokens of a key from below level 12: until the raise to 13 [ends that key](../../decisions/two-levels.md#the-forgotten-token), and for good if the old disks had already given their number to another token.
We had rejected looking each token up, since it costs a query, and cannot tell two with the same terms apart. A model that reviewed the known issues answered that deleting their bucket revokes both. So a server now asks the voters once for each token of such a key, and below level 13 for every token, and compares the terms (`s3/src/auth/lasting.rs`). That changes nothing that is stored or sent.
Numbers taken from the clock would not have ended a forgotten token.

**What remains.** `ef3e5266` names its keys `term-` even while it runs a cluster at level 11, where no election ends them. We had missed that, and the test showed it. From level 13 nothing tells such a key from a sound one, so a token of it still passes if old disks have given its number to another.
Looking up every token would end that too. But then each encoder's first write to each server would wait for a leader, which is a likelier harm than this.

A lone voter that is resumed with its memory holds no election. That is [beyond what one server survives](../../decisions/beyond-the-fault-bound.md).

**Cost.** About 50 bytes on every server for each leader that has issued a token which is still listed. The catalog changes at an election, and at the next token, if any was issued in between. Like a key, a forgotten token no longer works before the restore, and comes back only with the passphrase. A token from below level 12 costs each server one query after each start.

**Test.** `a_token_that_old_disks_have_forgotten_ends_with_its_bucket` and `from_level_12_each_leader_has_its_own_signing_key_and_idle_ones_do_not_pile_up`. `a_token_of_level_11_that_old_disks_have_forgotten_opens_nothing`, whose last step is expected to fail.
