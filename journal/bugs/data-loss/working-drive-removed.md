# `drive remove` accepted a drive that was in use

**How it showed.** After `drive remove` on all servers and a restart, `lost` called 24 intact objects `gone`.

**Cause.** The command only edited the list. The server also went on putting new shares on the drive until it restarted.

**Fix.** The command refuses a drive that answers, has segments and is not retired. A drive that is in use but no longer listed takes no new shares. `drive add` also refuses a directory on the same file system as another drive, or
deep inside one, since two empty mount points under `/srv` had passed for two drives.

**Cost.** A failing drive that still answers must be unmounted before it is removed. A drive's directory that lies deeper than directly below its mount point needs `--shared-file-system`.

**Tests.** `a_drive_that_works_and_has_shares_cannot_be_removed` and `a_drive_must_be_at_the_top_of_a_file_system_that_no_other_drive_is_on`.
