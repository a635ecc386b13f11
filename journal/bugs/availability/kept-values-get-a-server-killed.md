# Values kept in free memory got a server killed

**How it showed.** In a control group with a real limit, with default settings, one run each:

- Three servers had 1,536 MiB, and one kept about 600 MiB of values. Another program took 900 MiB in 0.7 s, and the kernel killed that server.
- 25 servers had 4,096 MiB, and took 45 MB/s for 55 s. They grew to 3,907 MiB, although they are to leave a quarter. A program that then took memory got one killed.

**Causes.** A server looked at its machine every 250 ms, gave up an eighth, and returned that to the kernel only at the next look.
And it did not look at all while it held less than `recent_bytes`, however old the values were. Those of 25 servers are 2.4 GB, and the allocator takes half as much again.

**Fix.** A server that has borrowed memory looks every 50 ms, and then goes on giving up eighths until the shortage has ended. Old values count as borrowed even within `recent_bytes`.
A look no longer reads the statistics of groups without a limit, which took 0.3 ms each.

The three then survived two runs of two. The 25 stopped at about 3,050 MiB, and survived. But their values fell from 1,800 MiB to 350 while the processes hardly shrank, so the allocator returns much of it only later.

**What remains.** No looking can outrun a program that takes the free quarter between two looks. Pages that the kernel may take by itself (`MADV_FREE`) would, but a value could then change after it has been verified. `memory_bytes` avoids the risk.

**Tests.** `old_values_are_read_from_their_gateway…` had demanded that old values stay within `recent_bytes` on a machine that is short, and now demands that all go. Also `a_shortage_ends_the_wait_for_the_next_interval`. No test of the suite uses a real control group.
