# On slow links, overload was noticed late, and almost nothing was stored

**Found by** a model that ran floods against slow links.

**How it showed.** Servers refused nothing at first, and finished what they had admitted only after its clients had left. Of 300 writes a second, 234, 0 and 57 were stored in time. On the slowest links that lasted for whole runs.

**Cause.** A gateway's limit begins at many seconds of such a link's work, and falls only when a late request has seen 8 MiB delivered. Even its floor of 4 MiB can be more than a client waits for.

**Fix.** [Two cures that lowered the limit](../../decisions/swamped-links.md#the-first-seconds) could refuse a light load. [The turnstile](../../decisions/turnstile.md) cannot, since a burst only waits there, so it now serves every paced link, and not only those of a set with many servers down. Its window is also sized before an idle gateway's first write, where it used to let in all that came before the first dispersal.

**Cost.** On a paced link, `SlowDown` may take 3 s to come, and a long line is served newest first. We have not measured the highest rate again.

**Test.** The scenarios `a_flood_on_a_slow_link_is_served_from_its_first_seconds` and `a_crowd_that_repeats_at_once_is_served_steadily_on_slow_links`.

**What is left.** The simulator has no processor time, and its links carry no client's body. [Servers with few cores](../availability/overload-on-few-cores.md) have a fix of their own. These cases remain:

- Attempts alone can fill the cores. [The porch](../backups/attempts-fill-the-cores.md) prevents that for signed uploads over plain HTTP. Going by their address over HTTPS held up encoders and probes, and was withdrawn. It leaves alone tokens, since an encoder repeats nothing,
  and presigned URLs, since one's holder must not get the others refused.
  In one run each over plain HTTP, such a crowd with tokens, and one with presigned URLs, had no write acknowledged from the fifth second on. They have no test yet.
- One value in flight at each gateway may already take longer than clients wait, as with 25 servers on one core. That has no test.
- Where all disks are too slow, the rate can halve after 10 to 15 s. [The runs](../../runs/overload-at-twice-the-peak.md) have the cause.

Repeated bodies used to fill the links, and are now [held back by TCP](../../decisions/narrow-windows.md).

## Small values

Values of up to 16 KiB did not wait at the turnstile, so that playlists would not queue behind segments. They now have a turnstile of their own, which was at first used only while clients were abandoning uploads. That rule has since been removed.
So patient clients are refused as promptly as before. `so_is_a_crowd_with_small_values` tests that on slow links, where nothing was stored from the third second on, of a possible 228 a second. The cost is that for 10 s after 32 uploads were abandoned, a small write's `SlowDown` may take 3 s too.

With one of three down, 3 of 20 seeds still lost their leader: before any client had given up, megabytes had gone into one pack, and pings waited behind it in the simulated link's one queue.
So small values also use their turnstile whenever the gateway holds more than its paced link carries in time, and the link then sizes that window too.
`a_bare_majority_serves_such_a_crowd_and_keeps_its_leader` then passed on 30 seeds, and both scenarios are now judged from their second second, not their seventh. The cost is that on a full link a small write may wait behind other small ones.

That turnstile is no cure for few cores. Nine servers on one core of a crowded machine stored about 1,800 values of 4 KiB a second for 512 clients. These are single runs, with clients that leave after a second:

| stored in each second, from the fourth | 5,000 clients | 8,000 |
|---|---|---|
| before | 0 to 30 | 0 to 7 |
| with their turnstile | 0 to 820, mostly about 100 | 0 |
| and [a porch](../../patches/overload-porch.patch) | | 13 to 683, mostly under 200 |

The porch left a crowd's new connections unread, served the newest, and closed those that had been hung up. Accepting and closing them still took the core, so it was not kept. [A second was](../backups/attempts-fill-the-cores.md).
What is left to try is a short queue in the kernel, so that it drops the crowd's handshakes. That would keep bodies off the links too, but it cannot tell the crowd from a health check or an encoder.

## After a stall of the disks

The crowd of a bare majority got as little as 2% of the calm rate in later periods. The stall was not the cause: [the line served clients that had left](line-serves-the-dead.md).
