# With a small reserve, deletes in a full cluster freed nothing

**Found by** two models, which tested shares and full disks.

**How it showed.** With `reserve_bytes` of 32 MiB, deleting a third of the values made the free space fall, and puts went on getting 507.

**Cause.** A file of shares is freed by copying what is live in it. Files were sized for the largest reserve that the file system could have, so the copy did not fit in the one that was set.

**Fix.** New files are sized for the reserve that is set. Where larger ones exist already, the reserve is raised to fit their copies.

**Cost.** A small reserve makes for more files. A disk that is stuck already needs room for one file's copy, once.

**Test.** `scattered_deletes_make_room_however_small_the_reserve`, with real servers.
