# Trying to break the faster paths

Polled reads, direct appends, event loops, lanes and quick refusals came within an hour. Each was then tried on real servers, on a crowded machine.

**What broke.** Quick refusals could last for ever. Bursts of 26 writes of 200 kB came every 250 ms, with 8 MiB for writes and syncs of 35 ms, and none was refused. After one pause of 0.75 s, 22% were refused from then on, in four runs of four.
`16c6663` refused none a second later. Each refusal after the short wait renewed the short wait, although the queue emptied between bursts. It showed only when bodies came 30 ms after their heads.
With shedding ended by a drained queue, seven runs of seven recovered within two seconds.

**What held.**

| | tried | outcome |
|---|---|---|
| Polls | 60,000 listings beside a writer, on three and five servers, slowly enough to poll. There were 106 faults: deposed leaders that woke with reads waiting while the others froze, kills, empty disks and old ones. | None was stale or went back. |
| Direct appends | Directories of `16c6663`, reused segments of 4 MiB, lulls, and all servers killed every few seconds. Another process read and mapped the open segments through the page cache. | No sync failed, and no share was found damaged. Each pair of three servers gave all 1,084 values. |
| A full disk | Another process filled ext4 during direct appends, four times, and twice the servers were killed meanwhile. | Writes got 507, and resumed within 0.6 s. None was lost. |
| Those together | `tests/blackbox` on five servers for 170 s, with `direct_bytes_per_s` at 20,000, under rot, kills, lost disks and revocations. | No promise was violated. |
| Event loops | Syncs that hung for 4 s on a loop's own thread, at leaders and followers, with `threads` at 1 and 2. | Health checks took at most 60 ms, and writes 0.43 s. |
| Lanes and pages of ids | Voters left `16c6663` at different indexes. Each then caught up in lanes on 2,500 writes to a few busy keys, many of them refused. | Their listings agreed, and 5,929 repeated writes got their first answers. |

The records of TLS were only read, and no key was worn out on a real server. No power was cut, so no direct write was torn. `torn_direct_appends_lose_no_acknowledged_value` has since torn them sector by sector, on real servers, and found no loss.

## Lanes, write ids and repair

These ran on real servers on five crowded cores, one run of each kind.

- **Lanes.** Three and five voters, one with a single lane and the rest with three, were frozen, killed and (of the five) wiped under conditional writes, `DeleteObjects`, redundant encoders, expiry and repeated ids.
  Their logs, of up to 152,000 lines, their listings and their live bytes were equal. Every acknowledged write matched its line and its condition, and no value was put twice.
- **Ids.** A cluster of `16c6663` was killed under load, with one voter behind, and opened by the new build. Its ids kept their answers. Ten minutes later all 2,941 early ids got 503, and the 8,095 later ones their first answers.
- **Repair.** F of 7, 9 and 25 servers were wiped under load. During the refill a helper was killed and an asker frozen. It ended, and no value was wrong with F other servers dead. The largest process reached 577 MiB.
- **Attempts.** A holder was wiped while 20 writes waited for two frozen ones, twelve times. The 120 that were acknowledged could be read without their gateway and one more server. The other 120 had not happened.
- **Disk.** Three servers with overwritten values of 64 KiB, all with ids, settled at 1.60 to 1.66 times, as before.

Two things were seen and not mended. For a moment after a prefix is made redundant, a losing PUT can get 409 instead of 200, probably because its gateway has yet to learn of the setting.
And at a load average of about 250 or more, servers with no fault briefly lost contact and answered 503: in two of nine runs of plain PUTs, against none of three with `16c6663`, and for seven reads after a refill. The cause was not found.

Not tried on real servers: over a million ids, history beyond 1 GiB, and a flush large enough for lanes.
