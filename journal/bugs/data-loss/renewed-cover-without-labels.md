# A renewed cover rested on more than F servers whose disks were late

**How it showed.** By reading, and then in the simulator. Three servers of five started without the disks of their `shares/`. One was cut off, and then another, so the set was not closed, and two attempts at one pack gave each of the three a share.
One of them restarted, the cover was renewed, and the value was acknowledged. After the mounts it could not be read.

**Cause.** The gateway [counts doubtful labels](old-voters-unheard.md) for each attempt. A renewal counts every server that has a share, from whichever attempt. That made a lower cover, to which the one sound holder pruned.

**Fix.** A renewed cover is not used if it counts more than F servers whose labels were in doubt when they were last heard (`node/src/write/confirm.rs`). The pack is then dispersed again.

**What is left.** The count is still from pings.

**Cost.** A write that is under way while more than F voters restart may be dispersed again.

**Tests.** `no_renewed_cover_counts_more_servers_without_labels_than_may_fail` and `a_cover_is_doubtful_if_it_counts_more_servers_without_labels_than_may_fail`.
