# A key with 110,000 versions could not be restored

**Found by** a model, as a tester of `f2a1a64e`.

**How it showed.** The restore computed for minutes, and failed with `NoSuchSnapshot`. A live playlist has so many versions after three days.

**Cause.** Each of the cluster's versions was compared with each of the head's, in the task that also renewed the snapshot.

**Fix.** The head's versions are grouped once, by size and ETag. Copies are paired by their headers too, which was a second square. The snapshot is renewed by a task of its own.

**Cost.** None.

**Test.** `each_of_a_week_of_versions_finds_its_equals_in_one_shared_group`.
