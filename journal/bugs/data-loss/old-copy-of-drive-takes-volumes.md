# Volumes were written to an old copy of a drive, beneath its mount point

**How it showed.** Each server's drive was copied to a new disk, which was mounted over the original. At a later start those disks were late. New values were merged onto the originals and freed on flash,
while every server was `up`. The mounts then hid them.

**Cause.** A copy of a drive has its label. The label of `shares/` has [a number](used-mount-points.md) for that reason, and a drive's had none.

**Fix.** Whenever a drive is opened, a number is raised on it, and then in the data directory. A drive with a lower number than that is read as before, but takes no new shares, and no copy is dropped in its favour.
`status` says so. `drive add` accepts it as the current one. A copy that was made since the drive was last opened has the same number, so whichever of the two is opened first becomes the current one.

**Cost.** The note `number` on each drive, and a file for each in the data directory. A drive that is restored from a backup needs `drive add` before it takes shares.

**Test.** `an_old_copy_beneath_the_mount_point_of_a_drive_takes_no_shares_until_it_is_added`.

**In the simulator.** The numbers were at first kept by the command's own code, behind a trait whose default said that every drive is current, so no seed ran them. They are now in `store/src/drive_number.rs`, and the server calls that directly, with the same files.
Every run with drives raises them, through its crashes and failing disks. `scenarios/drive_copies.rs` mounts the drives late, and catches the flaws `TrustOldDrive` and `RecordDriveNumberFirst`. No random fault shows an old copy: beside a wiped data directory it rightly passes for the drive, which the fault budget cannot yet count.
