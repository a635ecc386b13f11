# Long downloads on a full link got their credential's other reads refused

**Found by** a model, as a tester of [the permits](../../decisions/permits.md), with which it came.

**How it showed.** Fifty downloads of 4 MB filled a link of 50 Mbit/s. Of 30 reads of 200 kB with the same key, 16 to 23 got `SlowDown`, in the simulator.

**Cause.** A new answer is shed if the link has no time for it, and downloads that have begun are never shed. All of a credential's reads had one part of the limit, so the long ones kept it.

**Fix.** On a paced link, reads are of four sizes: under 256 KiB, under 1 MiB, under 4 MiB, and the rest. Each size counts as a principal of its own, so the limiter's rule for clients gives it room, and sheds it only for its like.
An earlier exception, by which answers of up to 128 KiB were never shed, is gone.

**Cost.** A credential that reads in several sizes gets a larger part of a full limit than one that does not. Downloads of one size still get each other refused, as in any overload.

**Test.** `long_downloads_shut_out_no_short_read`.
