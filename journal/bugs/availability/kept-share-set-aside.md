# A kept share that was set aside was never freed

**Fixed.** It cost space, and no data.

A simulator seed ended with "server 3 holds 650 bytes, and its floor is 495". The 155 bytes were pruned upper layers of two live packs, in a file that was never removed.
The server had been killed while it wrote an uncommitted share to that file, and a later restart had [overruled two voters](../../decisions/overruled-voters.md).

The planner forgets a share that it must keep, and searches the disk again when it may free it. That search listed only the shares that can be read. One that was in quarantine stayed until the next start, and pinned its whole file.
Now the search lists those too. `cluster give-up` uses the same search.

We first took the surplus for the kept share itself. The store's calls, traced in a debugger, showed which layers it was. A second seed that failed in this way settled once the fix was switched on, late in its run.

The test is `a_kept_share_that_has_rotted_is_freed_when_the_overruled_voter_returns`.
