# One 429 ended a backup command

**Found by** a model that tested other stores. A store that throttled made the command fail at once.

**Cause.** The client took every 4xx for final.

**Fix.** It treats 429 like `SlowDown`, and repeats another store's `RequestTimeout`.

**Cost.** None.

**Test.** `a_backup_is_verified_through_throttling_and_the_404_of_a_proxy`.
