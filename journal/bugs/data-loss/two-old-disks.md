# Two old disks can lose a write after a boot

It is open, and beyond the fault bound.

**How it shows.** Five voters lose power. A write is on three of them. Two of those come back on older snapshots of their disks, and the third stays away. The four that run elect a leader, a read gives the old value, and the position is used again.

**Cause.** After a boot, a voter needs answers from F+2 voters, of which two are holders of each write. Here both have forgotten it. That takes two old disks and F−1 absent voters.

**Why it stays.** The four have the same disks and messages as if the write had never been made. Waiting for the fifth would let one dead server keep a cluster down after every power cut; `wait_for_all_voters` makes that choice.
Without a boot, or where the machines' own disks have not gone back, [the bookmarks show that the disks are old](../../decisions/outdated-logs.md).

**Test.** `two_old_machines_lose_no_write` is expected to fail. `two_old_disks_lose_no_write_after_a_boot` passes.
