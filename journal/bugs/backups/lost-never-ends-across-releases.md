# `lost` never ended while releases were mixed

**Found by** a model that tried out the limits which the documents admitted. Behind a balancer it printed the first 512 values again and again.

**Cause.** A server starts again at another release's cursor.

**Fix.** The client asks for a page again if it leads back to an earlier cursor, and gives each value once.

**Cost.** The client remembers the names that it has listed.

**Test.** `a_listing_gives_each_value_once_although_two_releases_take_turns`.
