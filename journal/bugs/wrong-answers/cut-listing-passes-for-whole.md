# A cut listing or a web page passed for a whole listing

**Found by** a model that tested other stores. Fills and backups exited with 0 without their objects.

**Cause.** Every field of a listing had a default.

**Fix.** A listing must say whether it is truncated, and give a new token if it is. The put of a copy must be answered with an ETag.

**Cost.** None.

**Test.** `neither_a_cut_listing_nor_a_web_page_passes_for_a_store`.
