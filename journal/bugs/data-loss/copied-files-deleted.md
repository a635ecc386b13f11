# A server deleted the files that an operator copied between its drives

**How it showed.** An operator copied each server's segments to a new drive, and then removed the originals. The servers had deleted the copies meanwhile, and all 96 objects were lost. Stopping the servers for the copy did not help.

**Cause.** Any second copy was taken to be the server's own leftover. A file that was only half copied looked damaged, and was removed too.

**Fix.** The tag in a segment's name now says for which disk it was written, and reclaiming hands that origin on. A copy is dropped only in favour of one that the server wrote where it is, and never if it was itself copied there,
unless its drive is being retired. Otherwise both stay, and `status` counts them. Files of one name in two directories of a disk both stay. A file from elsewhere gets no footer, is never overwritten, and stays while it ends in the middle of a batch.

Comparing names would not have been enough: reclaiming soon gives the layers of either copy a new name.

**Cost.** The tag has 32 random bits, where it had 64. Older segments are read as before, but their origin is unknown, so two old copies of a share both stay until one of the drives is retired. So does a copied file that was torn, even when its packs are dead.
`status` has the new field `copied_shares`.

**Tests.** `files_that_are_copied_between_the_drives_of_a_running_server_are_all_kept`, `files_that_are_copied_between_the_drives_of_a_stopped_server_are_all_kept`, `a_file_that_is_copied_to_another_directory_stays_in_both` and
`a_file_that_is_copied_slowly_from_another_disk_is_left_alone_until_it_is_whole`.

**Tried against it.** On all servers at once, under writes, deletes and restarts, files were copied to another drive and back, and either drive was then retired. Nothing was lost. [Symbolic links](retired-behind-links.md) did break it.
