# A large upload behind a slow one of its key is given up

It is open, and `f2a1a64e` has it too.

**Found by** a model, as a tester of [the fix for a jammed spool](full-spool-jams-on-rewrites.md).

**How it shows.** One upload of a key takes 75 s. A later one with the same token, of 40 MB through a spool of 32 MiB, takes a second. It gets `400 RequestTimeout` after 31 s, and the key ends with the earlier value. The front logs `upload_failed`. With the default spool, 300 MB did the same.

**Cause.** The later upload leaves the spool for one attempt at a server. Its last piece is kept back until its turn, and the server gives the body up after 30 s. Nothing is left to send again.

**Tried.** Holding the later upload back in the spool until its turn stored both. But it kept the spool full for as long as the earlier one lasted, and one server's death then lost 3 of another token's 9 segments. That is worse, so we undid it.

**Left to try.** Let a server wait for the end of an ordered body for as long as its front's connection lives.

**Test.** `a_large_upload_outlasts_a_slow_one_of_its_key` in `tests/cluster/front/doubts.rs` is an expected failure.
