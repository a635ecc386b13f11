# Voters on old data directories took values if they did not hear each other

**How it showed.** In the simulator, two voters of three started on the originals of data directories that had been copied to new disks. Both reached the third, but not each other.
A value was acknowledged with a share on each of the three, and the mounts hid two of those.

**Cause.** A voter with [an unchecked label](old-voters-trust-their-labels.md) refused shares only if it heard of F others like itself. The gateway heard them all, but counted only the labels that were known to be missing.

**Fix.** The gateway counts the unchecked ones too. It sends shares only to servers that it hears, so it sends none of a pack to more than F whose labels are in doubt.

**What is left.** The count is from pings, and is made for each attempt. A server would have to restart on an old directory within one attempt. That has not been seen.

**Cost.** After more than F voters have restarted together, the first values may wait for one more ping.

**Tests.** `voters_on_old_directories_lose_no_values_although_they_do_not_hear_each_other` and `no_pack_is_sent_to_more_servers_with_doubtful_labels_than_may_fail`.

**Tried against it.** Two sets of five, in each of which two servers had never started, took values at once. After each of four restarts of all the others they did so in about 6 s, of which 5 are the voters' usual wait for the rest.
So did sets of three that were upgraded with one down. [Renewing a cover](renewed-cover-without-labels.md) got past the count.

**It also made the first volume after such a restart too small,** since that was sized as if F servers were away. On a busy machine `a_cold_read_asks_at_most_two_servers_through_any_set` then failed 6 times of 28.
Merging now waits for the labels too, and the test passed 70 times of 70.
