# A key is taken for the front's report

**Found by** a model, as a tester.

**How it showed.** With the bucket in the host's name, a GET of the key `shardwright/front` gave the front's JSON.

**Cause.** The front looked at the path alone.

**Fix.** It answers none of its own paths for a host that names a bucket.

**Cost.** None.

**Test.** `a_key_in_a_virtual_host_is_not_taken_for_one_of_the_fronts_own_paths`.
