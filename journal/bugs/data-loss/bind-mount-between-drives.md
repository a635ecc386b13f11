# Retiring a drive destroyed the shares that another disk reached through a mount

**How it showed.** A drive's segments were moved to a second drive, and bind-mounted back: one by one, as a numbered directory, or as all of `shares/`. The second drive was retired and taken away, and the values were gone.
So they were if `shares/` was a symbolic link to a place on the retired drive that was not its `shares/`.

**Cause.** A store took whatever was below its directory for its own. Two [earlier](retired-behind-links.md) [fixes](written-to-retired-drive.md) followed symbolic links to see whose files they led to. A mount cannot be followed like that.

**Fix.** The server no longer asks where a name leads, only whether it leaves the disk that has the label. A mount point counts as a link.

- A drive is not used if its `shares/`, or a numbered directory, is either. That needs no lock.
- The data directory's label is inside `shares/`, so that may be either. A numbered directory that is gets no new segments.
- A share in such a directory or file is written again before another copy is dropped for it. So is one whose file has the same name as the other copy's, since the two may be one file.

**Cost.** A drive with a link to a harmless place is refused too, until its files are moved back or that place is made a drive. One more `statx` wherever there was an `lstat`, and two calls for each new segment in a numbered directory.
Before Linux 5.8, only a directory that is mounted from another file system is recognised. A link that a file server follows on the server's behalf is not.

**Tests.** `nothing_is_written_through_a_link_to_any_other_place_on_a_retired_drive`, `a_drive_can_be_destroyed_once_it_is_retired_although_the_data_directory_reaches_into_it`, `a_mount_point_counts_as_a_link` and
`a_file_that_two_stores_list_under_one_name_is_not_taken_for_two_copies`. Real mounts need privileges, so those were tried by hand, on stopped and running servers, retiring either drive.

**Tried against it.** Nothing is refused if a whole drive is a bind mount, an overlay or behind a link, or if the data directory or its `shares/` is a mount. Those drives were filled and retired without loss. Kernels before 5.8, btrfs and systemd's sandbox were not tried.
