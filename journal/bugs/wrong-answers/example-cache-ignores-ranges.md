# The example cache ignored a range of a growing segment

**Found by** a model that tested live video.

**How it showed.** A part that is a byte range got 200, with the whole segment.

**Cause.** nginx drops `Range` from what it may cache, and cannot cut an answer that has no length.

**Fix.** A plain range is passed on, and is part of the cache's key.

**Cost.** Each range is cached by itself.

**Test.** `the_example_cache_keeps_nothing_private_and_nothing_under_another_name`.
