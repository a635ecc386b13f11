# A restore in stages leaves out the head's first tokens

**Found by** a model, as a tester. It is open, and `f2a1a64e` has it too.

**How it shows.** `--only` adds no tokens, so the encoders get new ones, with the serial numbers 1 to N. The closing restore names the head's tokens 1 to N as not restored, and exits with 0. Their holders get 403.

**Cause.** A serial number belongs to one signing key, and a cluster's keys follow each other by those numbers. A part leaves the head's numbers free.

**A fix, not yet tried.** A part could add the head's signing keys, which reserves their numbers. But a signature alone lets a token in, so their tokens must stay suspended, even through `key confirm --all`, until the closing restore. That needs a state of its own.

**Test.** `the_heads_tokens_come_back_although_the_cluster_has_issued_others_between_the_stages`, an expected failure.
