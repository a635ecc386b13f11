# Temporary keys, and the tokens of a bucket's admin

**What holds now.** `AssumeRole` derives a key from the one that asks, and stores nothing. Its session token carries its terms, and its secret is an HMAC of
that token under the parent's secret. A bucket's admin issues, lists and revokes that bucket's tokens. [Temporary keys](../../docs/temporary-keys.md) is the guide.

**The problem.** A platform could onboard a customer, but the customer could then hand nobody less than its whole key. Access keys have no prefix and no
expiry, SDKs cannot sign with a token, and only the cluster's admin could issue one.

## Where a temporary key lives

Only the last was built. The others were rejected by argument.

| option | why not |
|---|---|
| In the keyring | Every server holds that, and it is capped at 20,000. One key for each upload would make the catalog change all the time. |
| Signed with the cluster's token key, with a row like a token's | Each would be a write, and need its own revocation when its parent goes. |
| **Derived from the parent's secret** | **Chosen.** It costs no write, and every request looks the parent up anyway, so it ends with the parent by the existing lease. |

The token has no MAC of its own: other terms give another secret. The parent can derive keys without asking, with any expiry, which gives it nothing that it
lacks. But it means that servers must trust no part of the terms to *widen* anything, so the parent's right is checked at every use, and so is the level.

## Policies

The first design mapped a policy to one of our rights. Those form a ladder, in which `put` includes `read` and forbids overwriting. IAM's `PutObject` is the
reverse on both counts, and a key that may only upload is the commonest kind. So a scope holds IAM's actions, and the ladder applies only to the parent.

## Traps

- **The cache of signing keys goes by the access key's id.** Whoever had one temporary key could have sent its id with wider terms, and been checked against the
  cached key. Temporary keys skip the cache, which costs five HMACs a request.
- **A parent for all buckets outlives any bucket.** Its child for one customer's bucket would have reached the next bucket of that name. The terms hold the
  position at which the bucket was created, and the voters compare it for each write, as `Grantee::Temporary`.
- **Fairness goes by credential,** and a key can make any number of these. They count as its presigned URLs do.
- **Write ids keep a row for each key,** for ever. A temporary key uses its parent's, which also keeps a playlist's order when credentials are renewed.
- **A token for a missing bucket is for the next of that name.** A customer could have deleted its bucket, issued a token, and waited for somebody else to take
  the name. A bucket's admin issues tokens only while the bucket exists, which the voters check.
- **200 buckets of 1,000 tokens are all that a cluster has.** Buckets' admins stop at 180,000, so that the operator can still issue one.

## Tests

`tests/interop/delegation.py` draws parents and policies, and compares 25 to 32 operations each with a model of IAM that is written apart from the server.
`crates/core/tests/state/delegation.rs` has the races that only the voters can decide.
`tests/cluster/security/temporary_keys.rs` crosses them with a server's failure, a front, the log's authors, quotas, expiry, the mirror and a restore.
