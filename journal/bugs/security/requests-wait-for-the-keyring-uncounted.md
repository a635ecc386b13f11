# Unsigned forms took three times a server's memory

**Found by** a model, as a tester.

**How it showed.** 10,000 forms of 64 kB that named an unknown key took a server with `memory_bytes = 512 MiB` to between 1,582 and 1,838 MiB. Puts with heads of 28 kB took it to 765 MiB.

**Cause.** Such a request waits for the current keyring, and holds its head, its fields and the block that they came in. It is not waiting for its client, so it counted as no stall.

**Fix.** A form, or a request with a long head, [reserves what it holds](../../../crates/s3/src/budget/unauthorised.rs) before any wait that precedes its authorisation, or gets `SlowDown` at once. That covers keys, tokens, anonymous reads, preflights and health checks. While its file arrives, a form keeps only the fields that its answer needs.

Counting them as stalls would have been simpler. But an evicted task frees its memory only when it next runs, behind all the new ones. Reserving before a form is read would have let strangers' stalled forms hold up those of known keys, which now never wait here.

Reading for the same mistake found two more. A query of one-letter parameters took 28 times its length once parsed, so it may now have 256 parameters. And a signature's scope, of any length, was cached before it was checked, and was hashed again for each chunk; it may now have 256 bytes.

**Cost.** While strangers fill those 64 MiB, a form whose key this server has yet to hear of gets `SlowDown`.

**Tests.** `large_requests_that_name_an_unknown_key_wait_in_bounded_memory` and `a_query_and_a_signatures_scope_have_limits`.
