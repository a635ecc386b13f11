# Trying to break the faster paths

Polled reads, direct appends, event loops, lanes and quick refusals came within an hour. Each was then tried on real servers, on a crowded machine.

**What broke.** Quick refusals could last for ever. Bursts of 26 writes of 200 kB came every 250 ms, with 8 MiB for writes and syncs of 35 ms, and none was refused. After one pause of 0.75 s, 22% were refused from then on, in four runs of four.
`16c6663` refused none a second later. Each refusal after the short wait renewed the short wait, although the queue emptied between bursts. It showed only when bodies came 30 ms after their heads.

**What held.**

| | tried | outcome |
|---|---|---|
| Polls | 60,000 listings beside a writer, on three and five servers, slowly enough to poll. There were 106 faults: deposed leaders that woke with reads waiting while the others froze, kills, empty disks and old ones. | None was stale or went back. |
| Direct appends | Directories of `16c6663`, reused segments of 4 MiB, lulls, and all servers killed every few seconds. Another process read and mapped the open segments through the page cache. | No sync failed, and no share was found damaged. Each pair of three servers gave all 1,084 values. |
| A full disk | Another process filled ext4 during direct appends, four times, and twice the servers were killed meanwhile. | Writes got 507, and resumed within 0.6 s. None was lost. |
| Those together | `tests/blackbox` on five servers for 170 s, with `direct_bytes_per_s` at 20,000, under rot, kills, lost disks and revocations. | No promise was violated. |
| Event loops | Syncs that hung for 4 s on a loop's own thread, at leaders and followers, with `threads` at 1 and 2. | Health checks took at most 60 ms, and writes 0.43 s. |
| Lanes and pages of ids | Voters left `16c6663` at different indexes. Each then caught up in lanes on 2,500 writes to a few busy keys, many of them refused. | Their listings agreed, and 5,929 repeated writes got their first answers. |

The records of TLS were only read, and no key was worn out on a real server. No power was cut, so no direct write was torn.
