# Long downloads on a full link get their credential's other reads refused

**Open.** A model found it as a tester of [the permits](../../decisions/permits.md), with which it came.

**How it shows.** Fifty downloads of 4 MB fill a link of 50 Mbit/s. Of 30 reads of 200 kB with the same key, 16 to 23 get `SlowDown`, in the simulator.

**Cause.** A new answer is shed if the link has no time for it, and downloads that have begun are never shed.

**What was done.** Only a download's first MiB goes ahead of others, and an answer of up to 128 KiB is not shed for the link.

**Test.** `long_downloads_shut_out_no_read_of_a_segment` is expected to fail.
