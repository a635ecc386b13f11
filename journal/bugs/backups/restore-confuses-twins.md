# A restore took one version for another with the same bytes

**How it showed.** A key had two versions that differed only in their headers, as after a copy onto itself. A restored cluster lost the first. `restore --overwrite` then wrote the second once more, with its lock, and exited with 0.

**Cause.** Restored versions have new positions, so they were paired with the head's by ETag and size, in order.

**Fix.** Where the head has one ETag with several sets of headers, equal headers pair first.

**Cost.** A HEAD for each such version, and another before the locks are set.

**Test.** `a_version_is_not_taken_for_another_with_the_same_bytes`.
