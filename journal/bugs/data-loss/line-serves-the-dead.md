# A server that was short of processor time served clients that had left

**Found by** the suite, and traced by a model with counters for each second. The tests of a bare majority on one core failed in about 4 runs of 10 when several ran at once, mostly in their last period.

**How it showed.** 3,072 clients gave each write of 128 KiB about 2 s. Over half a minute, the wait of the connections that left [the line](../../decisions/line-at-a-front.md) rose steadily from 0.3 s to between 9 and 15.
The servers then read and hashed about 500 bodies a second, and dropped two thirds of them, since their clients had left. The kernel's memory for sockets grew by over 2 GB for each copy of the test.
With four copies, it began to drop packets in the same second in clusters that shared no core, and they stored next to nothing.

**Causes.**

- A line that is behind serves its newest connection, but no write passes an earlier one of its path. A client that repeats has the same path, so its dead attempt was served in place of each live one.
- The line closes a connection whose client has hung up. But a close waits behind a body that the kernel has not taken, so it never saw these. Nothing else bounded their wait.

**Fix.** Once a server's line has stood for a second, a signed write that has waited for over a second gets `SlowDown` when a later one of its path is due. So does one that is still waiting at the line's fourth sweep, after 3 or 4 s.

| stored in each period, of 2,048, with a stall of the disks | |
|---|---|
| before | 1,519, 157, 27, 76; 1,416, 1,229, 12, 517; 1,450, 848, 960, 250; 1,305, 1,320, 1,187, 232 |
| after | 1,016, 1,585, 1,277, 988; 1,296, 1,387, 1,404, 1,173; 355, 556, 586, 252 beside the first on three busy cores |
| and all connections accepted at once | 1,376, 1,619, 1,071, 1,526 |
| signed writes never wait in the line | 1,214, 910, 1,239, 1,497 |

The last two differ from the fix by no more than runs do, and leave a starved server without the line's protection, so they were not kept.

**Wrong guesses.** [The shared disk](../tests/crowds-shared-a-disk.md) had been blamed for stalls that the clusters had together; it was the kernel's memory.

With the kernel's short queue too, and cores that were nearly free, the test with a stall stored 1,766, 1,870, 1,705 and 1,582, and then 1,463, 1,546, 1,372 and 1,163. The one without stored 410, 1,060, 1,218 and 415, where it demands 307.

**What is left.** That last margin is thin, and was not traced. And the test's one thread of clients needs up to a third of a core. Six runs of the fixed servers on crowded cores failed, with as few as 9 stored in a period.
In the five that we looked at, that thread was running or waiting for a core throughout the failing periods. The test was not changed, so it needs cores that nothing else uses at its priority.

**Cost.** While the line is behind, patient clients can get `SlowDown` after 3 s where they used to wait, and after 1 s if they send parts of one upload or appends at once.

**Tests.** `a_write_is_refused_once_it_has_been_repeated_or_long_passed_over`. `a_bare_majority_on_one_core_serves_a_crowd_again_after_its_disks_have_stalled` is an assertion again.
