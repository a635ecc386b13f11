# A long upload with a temporary key fails after its last byte

**Found by** a model, as a tester.

**How it showed.** A presigned PUT of 300 MiB took eleven minutes through a front, while a sibling key wrote too. It got 503, "the write is older than the ids that are kept".

**Cause.** The front numbered its slots for each access key, and the servers file a temporary key under its parent. So two open writes had one sender.

**Fix.** All temporary keys share one series of slots, which no other key uses. One series for all signed writes would do too, but the voters keep a row for each key and slot.

**Cost.** A parent may get as many of those rows as the front has ever had open writes of temporary keys.

**Test.** `open_writes_of_a_key_and_its_temporary_keys_have_different_senders`.
