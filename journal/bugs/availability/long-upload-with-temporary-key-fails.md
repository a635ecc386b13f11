# A long upload with a temporary key fails after its last byte

**Found by** a model, as a tester.

**How it showed.** A presigned PUT of 300 MiB took eleven minutes through a front, while a sibling key wrote too. It got 503, "the write is older than the ids that are kept".

**Cause.** The front numbered its slots for each access key, and the servers file a temporary key under its parent. So two open writes had one sender.

**Fix.** A front takes the parent from the session token, for the slots and for the order. A first fix gave all temporary keys one series of slots. But a tester then found the same mismatch in playlists: two siblings' versions were sent at once, and 2% got 409. Two fronts on one machine did likewise, so a front's name now has its address.

**Cost.** Siblings' writes of one key wait for each other, as one key's do.

**Test.** `open_writes_of_a_key_and_its_temporary_keys_have_different_senders` and `temporary_keys_of_one_parent_may_race_for_a_playlist`.
