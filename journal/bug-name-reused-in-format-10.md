# A name that was reused before format 11 is open to its former owner

This bug is open. The model that [tied rights to a bucket's identity](bug-bucket-name-crosses-customers.md) noted it, and another reproduced it with the program of commit 16c6663.

**How it shows.** Under that release a customer's bucket is deleted, and another customer gets one of its name. The first one's key reads it, as it did then, and goes on doing so after the upgrade.

**Why no program can fix it.** Take two clusters in which an operator creates a bucket, issues a key for it, deletes the bucket, and creates it again. In one, the second bucket is for a new customer. In the other it is a fresh start for the same one.
The requests are the same, and so is all that format 10 stored. The key must be refused in the first cluster. In the second it has been in rightful use ever since, and an upgrade must not stop it.
Suspending it until an admin confirms it would stop that customer's encoders too. Format 10's lines have no authors, so the log cannot even say who has used the bucket.

**Remedy.** The operator knows. Read `shardwright key list` and `shardwright token list` once, and revoke those of former customers.

**Test.** `a_name_that_was_reused_in_format_10_is_closed_to_its_former_owner` is expected to fail.

## No bug: a cut-off server shows its status to a revoked key

To such a server, a majority that has revoked the key looks just like a majority that is dead. [The status needs no majority](../docs/monitoring.md), and the runbooks for a lost one depend on that, so it must answer in the second case, and therefore in both.
The promise of five seconds is about data, and [the manual](../docs/keys.md) names this exception.
