# Trying to break the last changes of level 13

A model that had written none of them read the changes from `f2a1a64e` to `dfce10af`, and tried them on real servers. All ran on eight busy cores of one machine, with data on tmpfs. Each row is one run, unless it says otherwise.
The fixes were tried with a build for tests.

## What broke

| what was tried | `f2a1a64e` | `dfce10af` | with the fix |
|---|---|---|---|
| A token's upload of over half the spool reaches a busy server 1.5 s late: lost | 0 of 4 | 4 of 4 | 0 of 2 |
| ffmpeg begins a stream through a front in an outage of 4.5 s: `clip` refuses it | 0 of 12 | 11 of 12 | 0 of 12 |
| ffmpeg writes an `EVENT` playlist through a front, faster than real time: refused | 0 of 20 | 9 of 20 | 0 of 20 |
| ffmpeg restarts in an outage, with higher numbers: refused | 0 of 5 | 4 of 5 | 0 of 5 |
| The same, with new names but numbers from 0: refused | 0 of 5 | 5 of 5 | 3 of 5 |
| Names are used again and one upload fails, in 14 ways: the clip has the old file | not run | 0 | 4 |
| Three restores into an open bucket that had passed to a private owner, in 26 ways: an object is published | not run | 22 | 0 |

The four wrong clips are [the price of that fix](../bugs/live-video/clip-guesses.md): no playlist had listed the old file. In two, `record` was running, but the first run had written no playlist.
A restart that writes the same bytes under the same names is refused too.

In the restores, the private owner's key came back unsuspended, both before and after that fix. What it then wrote under the open prefix was public.

## What held

| what was tried | result |
|---|---|
| Three fronts and five paced servers, which are frozen and killed. Six tokens read no answers. Six signed clients overwrite and read back, of which two also hang up and two sign `Expect`. | Nothing was lost or stale in two runs, where one front counted 159 and 171 referrals, and 55 and 50 hedges. |
| The same in an overload, and before the servers of `ef3e5266` | Nothing was lost or stale. |
| The same through the fronts of `ef3e5266` | Nothing was lost. Two reads after a hang-up did not give the last acknowledged value, and so did one with that release's own servers. |
| SIGTERM, SIGINT and SIGHUP to those fronts while a majority is down | Each waited, stored its spool, and exited with 0. |
| Only the leader of 17 is listed, or can be reached | Every put succeeded. After the cut the slowest took 6.2 s, and 6.8 s with `f2a1a64e`. |
| Four steering clients on 17 servers, two of them through a front of either release, while four leaders fail | None failed or was wrong. The old front logged a declined put as `upload_failed`. |
| All puts fill the link of the leader of 13, while three peers at a time fail | It passed 172 packs on, and took 257 puts against 170 with `f2a1a64e`. All could be read with six servers dead. |
| Of 25 servers, 12 return just as 12 others die | Writes waited 5.8 and 6.1 s, against 5.6 and 6.1 s with `ef3e5266`. Once all were back, covers were as deep as before. |
| The same under live video at 8 MB/s | None failed. A second run shared the cores with 25 more servers and several builds, and many requests timed out, as did some of `f2a1a64e`'s beside it. |
| All servers are stopped for half of each 100 ms, as by a quota | Lateness still showed. A put's p99 was 74 and 76 ms, against 73 and 83 ms with `f2a1a64e`. Beside other tests it was once 157 against 69 ms. |
| Revoked, unknown and retired admin keys on two sets, also at a frozen or a starting server | Every answer was 403. |
| ffmpeg's HLS as TS and fMP4, with variants, and from its DASH muxer, while servers freeze | With the fix, clips succeeded. |

## What was not tried

HTTPS, a panic in a front, real quotas or theft, links that lose packets, a voter that can never catch up, and encrypted or subtitled streams.
By the code, a jammed spool can still drop the start of a body that a server then declines. Four tries did not show that.
