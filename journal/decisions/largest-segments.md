# The tail of the largest segments

**What holds now.** A segment is compared among one more server for each MiB. More segments ask their server first, and one that is declined goes to another. A server's lag is no longer remembered once it has answered. [The design](../../docs/design/steering.md) has the steps.

## The problem

[On separate machines](../runs/one-set-at-the-end.md) the class that misses 250 ms through fronts is that of 4 MiB. We took it that hedges were failing, and that the leader still got the most segments.

**The leader does not.** That was before [it was spared](many-fronts.md). In every run of 25 real servers behind four or eight fronts, it received 2 or 3% of the mean server's bytes. Three starved servers received 6 to 39%.

**No hedge can save such a segment.** Its median is 113 to 134 ms there. It is late at about twice that, and the copy needs the median again. Of 100 requests, 3 are hedged and 0.2 have a hedge that wins, with real servers as in the model below. So a large segment must be put in the right place at once.

## A model

One machine could not rank the rules: the same build gave a p99 of 322 and 377 ms in turn, with its processors full. So we ran the crate `steering` against [a model](../patches/steering-model.patch), which has each rule below behind a variable.
It has 25 servers that share 320 MB/s among their transfers, `live`'s requests, and hosts that take 10% from the median server and up to 70%, in stalls of 15 ms. Its median and p99 of 4 MiB at 600 MB/s are 121 and 304 ms, where separate machines had a p99 of 272 to 440. It has no slow holders, no slow clients and no lost packets.

These are **a model's figures:** the p99 of a PUT of 4 MiB in ms, as the mean of six seeds. Differences of 10 ms are noise.

| | 600 MB/s, 25 fronts | 380, stalls of 60 ms | 380, 56 fronts, three servers lose 80% |
|---|---|---|---|
| as it was | 304 | 254 | 259 |
| no hedges at all | 293 | 248 | |
| no remembered lag | 293 | 251 | |
| one more server compared for each MiB | 289 | 261 | 206 |
| a declined segment goes to another server | 295 | 266 | 215 |
| segments of half the size ask first | 279 | 254 | 242 |
| **the last four together** | **267** | **243** | **181** |
| and a second decline | 266 | 236 | 176 |
| and a third, with no strikes | 258 | 239 | 174 |

With ten fronts the four took 262 to 250 at 600 MB/s, and 174 to 167 at 380. They take the segments of 4 MiB that go to a server which loses over 30% from 5% to 2%. Without the remembered lag there are half to a third as many detours, each of which may have a value relayed. Real fronts confirm that: 0.3 to 0.6% of the requests, against 0.9 to 2.2%. The drag already remembers a stall.

| what failed, at 600 MB/s | | why |
|---|---|---|
| no drag | 417 | It is the one judge that finds a starved server. |
| the drag as a share of each class's median | 332 | It avoids more servers, and so crowds the rest. |
| adding the segment's own cost on each link, to choose the earliest end | 495 | One of 25 fronts knows a backlog only as it was 0.1 s ago, so all send to the fastest links. |
| a server that measures what it loses, and raises its costs by that | 299 | |
| and that declines a segment for it, with three declines and no drag | 246 | It is the best, by little, and needs a new judge in the servers. |
| no longer wait for a server that answers others | 305 | |
| no hedge unless a later request has been answered | 270, with the four | It saves a seventh of the hedges, and nothing of the tail. |

**One machine shows no gain in time.** At 80 MB/s with three servers starved, the p99 of 4 MiB was 100 and 115 ms before, and 161 and 88 after, each the slowest of about 40. Separate machines have not run it.

## What a front adds to a PUT

On 16 cores at 80 MB/s, 2 ms apart, the median PUT took 19.5 and 18.8 ms directly, and 21.4 and 21.8 through four fronts. The mean time inside a front exceeded that inside a server by only 0.8 and 0.4 ms. But the server's own rose by 1.8 ms, since it counts the body's arrival, and shares the processors.
At 200 MB/s those are full in each burst, and the fronts take 1.2 to 1.4 cores more. The median went from 32 to 45 or 48 ms, but a second direct run took 45 too. So we take the 7 ms that a front has been seen to add on one machine for waiting for processors. No step of the front has them.

## What stands in the way

At 600 MB/s the tail is mostly not that of starved servers. With almost no segment at one, it was still 345 ms. The links are four fifths full in a burst, and a segment that shares its server with another takes twice as long. A PUT of 4 MiB at an idle server takes 70 ms in the model, of which 39 are its shares passing one link.

Strikes showed no gain in any case here. They stay, since [separate machines](steering-among-starved-servers.md) needed them, and only those can show that they no longer do.
