# A drive took shares again while it was being marked `retired`

**How it showed.** A single server retired three drives at once, on a disk whose syncs took up to a few seconds. All three were reported `retired`, and two values were lost.
Their only shares were on the drive that had been emptied second.

**Cause.** The server marks an empty drive by renaming the file `retiring` to `retired`, and syncing the directory. The drive stays in use until that sync returns.
Meanwhile the server reads the label once a second, and took the absence of `retiring` to mean that the drive was up again. So new volumes, and the shares of the other retiring drives, were written to it,
and their old copies were dropped. Then the drive was taken out of use, and the operator was told that it could go.

**Fix.** Once a drive has been found empty, it counts as retiring whatever its label says, and its writer refuses every share, even one that was already on its way.

**Cost.** None.

**Test.** `a_drive_that_is_slow_to_be_marked_retired_takes_no_shares_meanwhile`.

**Tried against it.** Three servers retired their only drives at once, and had every value after a restart. A reading of the writer and the check found no further way in.
