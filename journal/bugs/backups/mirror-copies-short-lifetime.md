# The copy kept a temporary `max-age=1`

**Found by** a model that tested backups and the mirror. A segment that one redundant encoder had put was copied without its own lifetime.

**Cause.** The source shortened the lifetime for every reader.

**Fix.** The mirror's signed reads ask for the stored headers, with `x-shardwright-as-stored`.

**Cost.** None.

**Test.** “a segment of one redundant encoder is copied with its own lifetime” (since removed or renamed).
