# Half a megabyte of puts with a forged token stopped every encoder of a server

**Found by** a model, as a tester. `f2a1a64e` has it too, and so has a front.

**How it showed.** 5,000 connections each put one key, with one made-up token. No real encoder got an answer for two minutes, though the stranger had hung up at once.

**Cause.** A write is given its place before its token is checked. Each of a key's claims that ended woke all the others, and each of those scanned them all, under the lock of all connections. That is cubic, and every later write waited for it.

**Fix.** Only the claim that is next is woken, and a key has at most 1,024. Checking the token first would not have been enough, since a real one can do the same.

**Cost.** Beyond 1,024 writes of one key and credential that arrive at one moment, the rest get 409.

**A second cause.** 500 forged playlists, each waiting for a forged segment in a directory of 30 kB, held up encoders and viewers for 4 to 8 s. Each searched all its token's writes every 50 ms. It now looks only at those that it waits for, and searches again once they have ended. A path that routing will refuse is not compared.

**Tests.** `forged_playlists_that_wait_for_forged_segments_cost_little`, `thousands_of_writes_of_one_key_with_a_forged_token_hold_up_no_encoder` and `a_keys_claims_are_bounded_and_each_is_woken_once`.
