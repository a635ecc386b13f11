# A copy without a mark can hide that the mirror's state has gone back

**Open.** The mirror notices a state directory that has gone back together with the source's disks by [the mark in its copy](bug-mirror-trusts-old-state.md#the-second-fix). There are two cases
in which that shows nothing, and the mirror then replaces a lost write in the copy with the older value that the source has next.

- **Only earlier releases have written the copy,** so the disks went back before this release's mirror first ran. Stopping for every such copy would stop every upgrade.
- **The mark is gone, and every lost write was copied within the same second as the last mark that the old state knows.** Stores date uploads in whole seconds. It takes a snapshot of a running mirror in the last second in which it wrote.

**Test.** `an_old_state_is_noticed_although_only_an_earlier_release_has_written_the_copy` is expected to fail.
