# Old data directories freed volumes on drives that had taken no share since the backup

**What holds now.** [Stamps in the batches](../../decisions/history-stamps.md) have replaced the note.

**How it showed.** The data directories of three servers were copied, and the cluster ran on without writing a volume. Then it started on the copies, and half of the values were deleted. When the right directories were back, the other half were gone too.

**Cause.** A drive's [note of the history](old-data-directories-empty-drives.md) was saved only before shares were written, so the old history continued it. That history compacted the volumes into new ones, which the right one never knew, and freed them.
A drive that only an earlier release had written to had no note at all.

**Fix.** A drive that has shares also saves its note within a second of catching up after a start, and of each change of leader, and every 5 s while the history grows.

**What is left.** A backup from the last 5 s before the cluster stopped can go unnoticed.

**Cost.** Two syncs on each drive at those times. After all data directories have been restored on purpose, more drives need their notes removed, as the runbook says.

**Test.** `a_drive_knows_an_old_data_directory_although_it_has_taken_no_share_since`.
