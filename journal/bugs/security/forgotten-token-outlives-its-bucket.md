# A token that old disks had forgotten outlived its bucket

A model that tested the fixes to restores found this. It is still open for tokens from below level 12, until the raise to 13 ends their signing key. [That cannot be done sooner](../../decisions/two-levels.md#the-forgotten-token). If the old disks have already given the same number to another token, the raise does not help.

**How it showed.** All voters went back to old disks, and a bucket's name then passed on. A token from the lost history read and wrote the new bucket, even after `restore --keep`.

**Cause.** A token passes on its signature, unless its number is revoked. Deleting a bucket revokes only the numbers that the cluster has listed for it. Both histories had one signing key, which was good for every number.

**Fix.** Voters that come back from old disks must elect a leader. So from level 12, a leader's first record limits the signing key to the numbers that have been given out, and the next token brings a new key.
A token of a lost history then has the wrong key for its number, until a restore brings both back. Recoveries and restores already kept a key for each range of numbers, so no stored form and no token's text has changed.

The rule holds only for keys that begin with `term-`, so the logs of earlier builds replay as they ran. The first new token ends an earlier release's key. Beyond 64 keys, those that have no token left are dropped, and remembered as revoked. At first a cluster with no backup forgot them, and a model that tested the fix had a restore miss a revocation that way.

Two other designs were weighed, and not built. Numbers taken from the clock would not end a forgotten token. Looking each token up would cost a query, and could not tell two with the same terms apart.

**What remains.** A lone voter that is resumed with its memory holds no election, and nor is a key of an earlier release ended before a new token is issued. Ending it sooner would make earlier builds' logs replay with other keys than their tokens have. A restore still revokes such a token, with its namesake, and says so.

**Cost.** About 50 bytes on every server for each leader that has issued a token which is still listed. The catalog changes at an election, and at the next token, if any was issued in between. Like a key, a forgotten token no longer works before the restore, and comes back only with the passphrase.

**Test.** `a_token_that_old_disks_have_forgotten_ends_with_its_bucket` and `from_level_12_each_leader_has_its_own_signing_key_and_idle_ones_do_not_pile_up`. `a_token_of_level_11_that_old_disks_have_forgotten_ends_at_the_upgrade` is expected to fail at level 12, and passes at 13.
