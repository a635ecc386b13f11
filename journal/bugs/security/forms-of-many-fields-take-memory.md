# Forms of many small fields took memory before their signatures

**Found by** a model, as a tester of [an earlier fix](requests-wait-for-the-keyring-uncounted.md).

**How it showed.** 10,000 connections each sent 480 empty fields, and stopped. A server with 512 MiB of `memory_bytes` peaked at 700 to 800 MiB.

**Cause.** A form that waits for its client counts as 64 KiB, but kept two strings and a map's entry for each field, beside its bytes.

**Fix.** Until its file begins, it keeps only where its fields are, in eight bytes each.
Another tester then reached 843 MiB with heads of 28 kB. So a head of over 8 KiB is reserved while the fields arrive, as it is while a key is looked up.

**Cost.** Each field's head is parsed twice. A form with such a head gets `SlowDown` if hundreds like it are waiting.

**Test.** `forms_of_many_fields_that_stop_before_their_file_take_no_more_memory_than_those_of_one`, and `forms_with_large_heads_wait_for_their_fields_only_while_there_is_room`.
