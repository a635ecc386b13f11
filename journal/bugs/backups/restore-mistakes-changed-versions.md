# A restore mistook versions whose tags or locks had changed

**How it showed.** Random histories were restored into the cluster that had gone on, and onto its old disks, and compared version by version. Each of these restores exited with 0.

- If the current version's tags had changed since the head, the restore put a copy with the older tags on top, even with `--keep`. A rule that selects by tags could then expire it.
- If they had changed only in the head's history, an old version kept its stale tags, and a current one was doubled.
- If that history had lifted a lock and removed the version, the old disks' lock kept it, and it stayed current. So a deleted key was back.

Reading then showed that a change from governance to compliance was not restored, unless the date had changed too.

**Cause.** The plan took other tags for another value, and then saw a position from before the fork, so the cluster seemed to be behind. It also assumed that every removal succeeds, and compared retentions by date alone.

**Fix.** A write that both histories have is the same value. Its tags are decided apart, by the log's `change_version` lines, like any other difference, and are set in place.
If a lock refuses a removal, the head's value or a marker goes on top. Retentions are compared by date and then by mode.

**Cost.** One HEAD for each version that has changed. A lock that the cluster has lifted since the head still comes back, which destroys nothing.

**Test.** `backup::changed_versions`.
