# `rm --recursive` could not free a full voter

**Found by** a model, as a tester of `f2a1a64e`.

**How it showed.** With long keys and a reserve of 8 MiB, it got 507 "send fewer in each request", and deleted nothing.

**Cause.** It always sent 1,000 keys.

**Fix.** It halves its batches at that refusal.

**Cost.** None.

**Test.** `rm_frees_a_full_voter_whose_reserve_cannot_record_a_thousand_long_keys`.
