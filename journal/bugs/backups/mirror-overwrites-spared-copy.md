# The mirror overwrote a newer copy that it had said it would spare

**Found by** a model that tested the mirror, on `aa6ef53e`.

**How it showed.** The source was on old disks, and a mirror that started over left a differing object alone. Then the key was tagged in the source, or an old version of it was removed. The mirror replaced the only copy of the lost write with the stale value.

**Cause.** Every line of the log was taken for a new value.

**Fix.** While a copy is spared, a line that leaves the key's value as it is changes the copy only if the two have the same bytes.
Another model then found that such a line still deleted an object that only the copy had. It now deletes nothing.

**Cost.** Such a key is read from both stores.

**Tests.** `the_removal_of_an_old_version_deletes_no_object_that_only_the_copy_has`, and the last round of `a_first_listing_overwrites_nothing_that_differs_unless_it_is_told_to`.
