# A recovery brought back revoked keys and tokens, and opened closed buckets

**Fixed.**

**How it showed.** One voter is down while a key is revoked. The other voters' disks are lost, and the cluster is recovered from that one. The key worked again, until the operator remembered to revoke it. So did tokens,
the founding key, a leaked key for signing tokens, and a bucket's public ACL or policy.

| option | what is wrong with it |
|---|---|
| Ask the other sets, which have a copy of the keyring | It is only in their memory, and there may be no other set. |
| Revoke everything | Up to 200,000 encoders would need new tokens, in the middle of a disaster. |
| Always replace the operator's key too | Every script that recovers and then goes on with the key that it had would fail. |
| **Suspend everything but the key in `cluster.json`, until an operator confirms it** | Clients are shut out until one more command has been run. |

**The fix.** The keyring lists what is suspended (`core/src/state/machine/suspension.rs`). A bucket's public settings are really taken away, and kept in that list. So no check of access had to change, and setting the ACL again works as usual.
Tokens that are issued afterwards get a new signing key, since one that was forged with the old key could have any serial number. A suspended credential gets 403 and not 503, as it may well be a revoked one.

**The operator's key.** Some key must be left to confirm the others with. The survivor's disk is the same whether or not that one was revoked later, so only the operator can know. The documents have always told them to put
a revoked key's successor in `cluster.json`, and `key revoke` now notes there if it has revoked the file's own key. The recovery issues a new key if it finds that note, if a running server of another set refuses the key, if the survivor does not know the file's key as an admin's, or with `--new-key`.
A revoked key that shows none of these signs, and was left in the file, stays in force: the command names it before it changes anything.

**Left as it was.** The steps for a diverged history run no recovery, so they suspend nothing. They tell the operator to repeat the other side's revocations, which that side's disks still show.

**Cost.** A lookup in an empty set for each request.

**Tests.** `tests/cluster/recovery/access.rs`, and the planted flaw `TrustRecoveredKeys`.
