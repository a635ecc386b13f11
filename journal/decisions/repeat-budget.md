# A budget for repeats, and asking first

**What holds now.** Our client, the front and the load generator share `client/src/repeats.rs`. A request that got `SlowDown` needs a ticket to be sent again.
For 2 s after a `SlowDown` or a timeout, a client asks before it sends a body, and waits up to four timeouts for a server that is serving.
A server refuses a client that asks within a second, before its body comes. [The design](../../docs/design/load.md#too-much-work) has the rules.

## The problem

`benchmarks/overload` offers servers behind links of 30 Mbit/s 1.5 times their peak for 15 s, in values of 64 KiB. With 25 servers, and clients that leave after a second of silence,
`ef3e5266` stored 36% of its peak. 17,376 attempts timed out, and 108 were refused. Ten seconds after the flood, half of the peak still had a p99 of 10 s.

**No budget alone can reach 90%.** The inbound links are the limit: each stored byte comes in once from its client, and 2.27 times as shares. If 1.5 times the peak's bodies come in only once each,
they leave room for the shares of 79% of it. So the bodies that will be refused must never be sent.

## The options

| option | verdict |
|---|---|
| [Narrow TCP windows](swamped-links.md), or a short queue for handshakes | The first lost on fast links. The second stored 92 to 125 a second, against 104 to 141 without it. |
| A window over all of a client's attempts | Not built. It does nothing for many clients with one request each, or for boto3. |
| Fail a request once the budget is spent, as gRPC does | Not built. An import, or the refusals after an election, would then fail where they now only wait. |
| A ticket for every repeat | Not built. A frozen leader makes every request repeat at once. Only `SlowDown` costs a ticket, so a failover needs none. |
| Double the timeout at each attempt | Not built. A second frozen server would cost twice as long. A timeout grows only at a server that is serving. |
| **Tickets, with `Expect: 100-continue` under strain, and an early refusal** | Chosen. |

## What each part gains

These are single runs on four cores of a crowded machine. 25 servers filled those cores, so the rest have nine, whose links allow about 160 writes a second.

| | our clients | boto3 |
|---|---|---|
| the clients' part alone | 48% stored, 746 timeouts | 42%, with refusals after up to 15 s |
| and an early refusal for all who ask | 101%, 4 timeouts | 91% |
| and SDKs are refused early only in an overload, with their third attempt first | 99%, 5 timeouts | 85% |
| and an overload begins at 16 waiters, and third attempts are refused only beyond 16 of them | | 77%, beside two other runs on those cores |

With disks of 3 MB/s and free links, nine servers of `ef3e5266` stored 63% of their peak, with 9,881 timeouts and no refusal. They now stored 102%, with 16 timeouts and 837 refusals.

We had expected the clients' part to do most of it. But an upload waited for up to 3 s in the server's line, and every client that asks sends its body unasked after one.

## Well again

After the flood, other clients offered half of the peak. The flood's refused writes are still being repeated then.

| a repeat gets its whole ticket back if it took under | p99 in each second, ms |
|---|---|
| a quarter of its timeout | 733, 311, 459, 522, 403, 371, 410, 403, 383, 334 |
| **an eighth** | 954, 1,212, 251, 281, 239, 207, 208, 238, 222, 191 |

That has a price: 477 of the flood's 3,600 writes ran out of their 10 s, against 139 of 3,240.

**With boto3 it takes 15 s or more, against the aim of 3.** boto3 gives up almost nothing, so a third of the flood is still to be stored when it ends, and half of the peak is all that is free for it.
Serving first attempts before repeats would end that sooner, by making those writes fail. We did not build it, since it would also fail the writes of a few busy threads.

## SDKs have few attempts

An early refusal for all who ask would hit `aws s3 sync` on a slow link, whose ten threads keep a line of a second or more and overload nothing. So boto3 threads wrote to one of five servers behind 30 Mbit/s for 15 s.
The cells count the writes that needed a fourth attempt, which most SDKs do not make.

| threads and values | `ef3e5266` | third attempts go first | and are seldom refused early |
|---|---|---|---|
| 10 of 256 KiB, none of which was refused | 0 of 157 | 0 of 155 | 0 of 156 |
| 10 of 1 MiB | 0 of 34 | 1 of 31 | 0 of 28 |
| 32 of 256 KiB | 2 of 162 | 10 of 171 | 0 of 177 |

The cost is more refusals: in the last row 146 writes took three attempts, against 6.

## Through a front

A front kept every write until it was stored, while its clients timed out and sent them again. Two fronts of `ef3e5266` had 6% of the peak acknowledged, and with the budget 43%, with 7,264 timeouts.
Passing `SlowDown` on to S3 clients gave 49%, with 231. The front still sent a first attempt's body as soon as it had all of it, which it no longer does under strain. That last step has not been measured.

## Balancers

They repeat no write that a server has received. HAProxy sent a refused read six times, and now stops while over a tenth of the reads end in `SlowDown`. It needs two more backends for that, since `disable-l7-retry` would also stop the repeats after a failure.
nginx needed no change: each 503 takes a server out for 2 s, and its fallback repeats no refusal.

## A slow leader is no overload

One set of separate machines took 7,600 writes a second while five servers were killed, and the lead went to a starved one. Ordering then took 180 ms in place of 40, and covering 100.
Every write was thus later than 250 ms, so each gateway's limit stayed at its floor of 4 MiB, which is 51 such writes. Gateways refused 300 of 490 writes a second, with half of their links and cores idle, and 91,000 requests failed.
The usual time to order a batch is now excused, up to `queue_delay_ms`. Excusing all of it would hide an overload of the leader. Under real overload a write may now take that much longer. [A rule](useful-refusals.md) has since replaced that excuse.
