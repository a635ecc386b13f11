# A restore in stages left out the head's first tokens

**Found by** a model, as a tester. `f2a1a64e` has it too.

**How it shows.** `--only` adds no tokens, so the encoders get new ones, with the serial numbers 1 to N. The closing restore names the head's tokens 1 to N as not restored, and exits with 0. Their holders get 403.

**Cause.** A serial number belongs to one signing key, and a cluster's keys follow each other by those numbers. A part leaves the head's numbers free.

**Fix.** From level 14 a part reserves the head's numbers, under a placeholder key that signs nothing. The closing restore puts the head's keys in its place.

We first meant a part to add the head's signing keys. But a signature alone lets a token in, so those tokens would have needed a suspension that `key confirm --all` does not end, and a part would have needed the passphrase.

A model that reviewed this found that revocations between the stages still lost tokens. Two revoked ranges are joined if no token lies between them, and reserved numbers have none. So revoking a head's token again, as the manual says, and then a new one, revoked all between. Reserved numbers now count as tokens there: `revocations_between_the_stages_take_no_other_token_with_them`.

**Cost.** New tokens' ids begin after the head's. Until the closing restore, deleting a bucket revokes its tokens one by one. Tokens that a cluster had issued before its first part still take the head's numbers, as in any restore, which names them.

**Test.** `the_heads_tokens_come_back_although_the_cluster_has_issued_others_between_the_stages`, which was the expected failure. It also shows that no such token works before the closing restore has been confirmed.
