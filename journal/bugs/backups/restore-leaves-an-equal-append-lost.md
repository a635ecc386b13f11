# A restore left a lost append unmended if another had its ETag

**Found by** a model that tested the operator's tools.

**How it showed.** Two heads had each brought an append with the same bytes, at new positions, and then the shares were lost.
A restore of the second head left one of them `gone`, blamed other writers, and exited with 1. A second run mended it.

**Cause.** The plan pairs a head's appends by ETag with the copies that a restore of that head has made, so it took the second's copy for the first's.
The second's idempotency key [corrects such a guess](restore-mistakes-renumbered-appends.md). But a lost copy was mended at once, and the guess was not kept.

**Fix.** The plan treats a lost copy like any other. It is mended once the keys have told whose it is.

**Cost.** Such copies are mended after the missing appends have been sent, and no longer before. Not measured.

**Test.** `lost_appends_of_two_heads_get_their_own_bytes_although_they_have_one_md5`.
