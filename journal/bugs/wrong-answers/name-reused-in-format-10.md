# A name that was reused before format 11 was open to its former owner

**Fixed.** Now that [the servers run only at levels 12 and 13](../../decisions/two-levels.md), the raise comes before the first answer, and `status` names the credentials. The rest of this entry is from before that.

The model that [tied rights to a bucket's identity](../data-loss/bucket-name-crosses-customers.md) noted it, and another reproduced it with the program of commit 16c6663.

**How it showed.** Under that release a customer's bucket is deleted, and another customer gets one of its name. The first one's key reads it, as it did then, and goes on doing so after the upgrade.

**Cause.** Take two clusters in which an operator creates a bucket, issues a key for it, deletes the bucket, and creates it again. In one, the second bucket is for a new customer. In the other it is a fresh start for the same one.
The requests are the same, and so is all that format 10 stored. The key must be refused in the first cluster, and has been in rightful use in the second.

**Fix.** Only the operator knows which it is. So the raise to level 12 suspends each key and token for a name that the log shows to have been deleted before format 11, if it is older than that format and than the present bucket. `cluster upgrade` names them.
If the name is still free, a key that has other buckets only loses it. A model that tested the fix had found such a key locked out.

**What remains.** The key works until that command, which the upgrade's steps put right after the restart. A deletion that the log has since forgotten leaves no trace, so read `key list` and `token list` once.

**Cost.** A rightful key of that kind, such as one made between the deletion and the next bucket, gets 403, for all its buckets, until `key confirm`. Writes wait while the raise reads up to two million lines from before format 11.

**Test.** `a_name_that_was_reused_in_format_10_is_closed_to_its_former_owner` and `a_key_that_is_in_use_only_loses_a_name_that_format_10_left_free`.

## No bug: a cut-off server shows its status to a revoked key

To such a server, a majority that has revoked the key looks just like a majority that is dead. [The status needs no majority](../../../docs/monitoring.md), and the runbooks for a lost one depend on that, so it must answer in the second case, and therefore in both.
The promise of five seconds is about data, and [the manual](../../../docs/keys.md) names this exception.
