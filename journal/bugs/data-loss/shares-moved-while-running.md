# The original of a `shares/` that was moved under a running server passed for the copy

**How it showed.** One server at a time, `shares/` was copied to a new disk, which was mounted over it while the server ran. At the next start those disks were late. The set took eight values into the originals, and the mounts hid them.

**Cause.** [The label's number](used-mount-points.md) rose only at a start, so the original and the copy had the same.

**Fix.** A server raises the number also when its label has become another file. It goes by when the file was created, or last changed if the file system does not record that.

**What is left.** A snapshot of the block device has the same times, and a power cut within a quarter of a second of the mount comes before the server has looked. The first of the two to be started on is then the current one.

**Cost.** A `stat` four times a second. A server whose label is replaced by a copy is `recovering` for about half a second.

**Test.** `new_values_avoid_the_originals_of_shares_that_were_moved_while_their_servers_ran`.
`new_values_avoid_the_originals_of_shares_that_were_moved_just_before_a_crash` is expected to fail. It also checks that the values are readable again once the originals are back.
