# The copy kept a temporary `max-age=1`

**Found by** a model that tested backups and the mirror. A segment that one redundant encoder had put was copied without its own lifetime.

**Cause.** The source shortened the lifetime for every reader.

**Fix.** The mirror's signed reads ask for the stored headers, with `x-shardwright-as-stored`.

**Cost.** None.

**Test.** `a_segment_of_one_redundant_encoder_is_copied_with_its_own_lifetime`.
