# On slow links, overload was noticed late, and almost nothing was stored

**Found by** a model that ran floods against slow links.

**How it showed.** Servers refused nothing at first, and finished what they had admitted only after its clients had left. Of 300 writes a second, 234, 0 and 57 were stored in time. On the slowest links that lasted for whole runs.

**Cause.** A gateway's limit begins at many seconds of such a link's work, and falls only when a late request has seen 8 MiB delivered. Even its floor of 4 MiB can be more than a client waits for.

**Fix.** [Two cures that lowered the limit](swamped-links.md#the-first-seconds) could refuse a light load. [The turnstile](turnstile.md) cannot, since a burst only waits there, so it now serves every paced link, and not only those of a set with many servers down. Its window is also sized before an idle gateway's first write, where it used to let in all that came before the first dispersal.

**Cost.** On a paced link, `SlowDown` may take 3 s to come, and a long line is served newest first. We have not measured the highest rate again.

**Test.** The scenarios `a_flood_on_a_slow_link_is_served_from_its_first_seconds` and `a_crowd_that_repeats_at_once_is_served_steadily_on_slow_links`.

**What is left.** The simulator has no processor time, and its links carry no client's body. [Servers with few cores](bug-overload-on-few-cores.md) have a fix of their own. These cases remain:

- Values of up to 16 KiB do not wait at the turnstile, and an attempt to send one costs nearly as much as storing it. `servers_on_one_core_serve_a_crowd_with_small_values_steadily` is marked as an expected failure, but its crowd was too small to show that in its one run. With `bench put --size 4K --concurrency 8000 --attempt-timeout 1`, nine servers on one core stored between 20 and 1,691 a second.
- One value in flight at each gateway may already take longer than clients wait, as with 25 servers on one core. That has no test.
- [Repeated bodies may fill the links](swamped-links.md#the-problem), since the kernel takes 128 KB of each unasked. That has no test either.
