# Keeping refused bodies off the link

**What holds now.** This design [was withdrawn](#why-it-was-withdrawn), and is kept as [a patch](../patches/swamped-links-tried.patch). [Asking first](repeat-budget.md), which it passed over, now keeps those bodies off the link.

In it, a server that is refusing a crowd of uploads is *swamped*. It then leaves refused bodies unread, ends each upload's connection, and begins new connections with a TCP window of 4 KiB
(`s3/src/budget/brake.rs`, `s3/src/windows.rs`). Clients on loopback and small bodies never cause that, and an encoder's connection is never ended for it.

## The problem

On 25 separate machines, 28,000 writes a second of 64 KB were all stored if clients gave up at `SlowDown`. Of 30,000 whose refusals were repeated, 12,000 were, for good.
The first second is slow in both. Its refusals came again, and grew to 65,000 a second, whose bodies took two thirds of the links.

[The brake](overload.md#quick-refusals-and-the-brake-again) cannot end that. Clients leave after a second, so whatever they have in flight crosses the link about once a second, however it is answered.

| option | verdict |
|---|---|
| Hold refusals longer | [Tried](overload.md#what-the-brake-gains). They become timeouts. |
| Have our client send `Expect: 100-continue` after a refusal | Not built. It would mend our benchmark, and no other client. |
| Only leave refused bodies unread | The kernel takes 128 KB of each connection unasked, which is a whole small body. |
| A small `SO_RCVBUF` on the port | That fixes the window for a connection's life, and an encoder far away may keep one for days. |
| **The same, unlocked again with `SO_BUF_LOCK`** | The kernel takes 6 KB unasked, and widens the window as the server reads. No library that we use has the option, so it is one `unsafe` call, in `crates/sys`. |

## What it gains

These are single runs of `benchmarks/slow-links`, on four cores of a crowded machine, in writes stored a second once the run had settled. Clients try another server after a second of silence.

| servers and links | offered | clients | at most | before | now |
|---|---|---|---|---|---|
| 3 of 500 Mbit/s | 2,400 of 64 KiB | give up | 1,310 | 0 | 1,160 |
| | the same | send again | 1,310 | 0 to 46 | 990 |
| | `live` at 120 MB/s | send again | | 0 | 95 segments |
| 9 of 200 Mbit/s | 2,000 of 64 KiB | send again | 1,120 | 0 to 9 | 810 |
| the same, but two of 100 | 950 | send again | | 0 | about 500 |

Each part by itself:

- **Ending the connections of stored uploads too** gave about 920 against 740, with nine servers and the cap below. A connection that has carried one body has a wide window, and its next is probably refused.
- **Letting a slow body keep its place for 1 s**, not 200 ms, gave 990 against 900 with three. On a full link every body is slow, and one server had admitted a thousand that had yet to arrive.
- We first called a server swamped only once its brake was in debt. Nine servers then took some 12 s to reach half their peak, since repeats seldom meet the same server soon.

With three links of 1 Gbit/s and 5,000 clients, the four cores were the limit too. What was stored then swung between 140 and 2,600 a second, of a possible 2,400, against about 100 before.

## What it costs

A client that reads no answer until it has sent its whole body gets a reset in place of `SlowDown`, if the body is larger than its own kernel's buffer. It then cannot know that nothing was written.
That is why it takes 48 refusals within 2 s, and either repeats or two refusals for each stored body. A swamped server also pays for a handshake with each upload. We have not measured that with HTTPS.

## The first seconds

A gateway's limit begins at 48 MiB, and falls only when a late request has seen 8 MiB delivered. Behind 200 Mbit/s the first is 6 s of work, whose clients have all left before it is done.
So next to nothing was stored for 5 or 6 s there, and for 2 s behind 500 Mbit/s.

| tried, with nine servers | seconds with under half of the peak | why not |
|---|---|---|
| nothing | 8 to 10 | |
| a cap of what the link carries in 200 ms | 3 | Three segments at once would be refused on a slow link, or on a starved machine that takes its link for slow. |
| bytes still in flight count towards those 8 MiB | 3 | One slow moment on a fast link would lower the limit to its floor. |

Both reasons are arguments, not measurements. What we would try next is the second, but only with dozens of requests in flight, and more bytes than the link carries in `queue_delay_ms`.
The same 8 MiB hide overload from 25 servers on three cores: one run of four there had 1,926 timeouts and no refusal.

## Other clients beside the crowd

Three servers on a crowded machine were offered twice what their links allow, by clients that send again. Meanwhile five ffmpegs each sent 20 segments of 200 KB. These are single runs, and the cells count stored segments.

| links, Mbit/s | the crowd stores, a second | plain | `-http_persistent` | front | HAProxy | nginx |
|---|---|---|---|---|---|---|
| 300 | 200 to 440 | 20 | 20 | 20 | 20 | 20 |
| 300, and `SO_BUF_LOCK` is refused | 0 to 28 | 20 | 20 | 20 | 20 | 20 |
| 150, with HTTPS | 0 to 64 | 19 | 20 | 20 | | |
| 100, twice | 0 | 2, 10 | 19, 19 | 20, 20 | 20, 20 | 6, 20 |
| 100, twice with `da1dde4c` | 0 | 2, 2 | 0, 0 | 20, 20 | 20, 20 | 12, 13 |

**So the collapse remains on the slowest links, and before Linux 5.14.** It lasted for all 30 s of those runs. We guess that the limiter's floor of 4 MiB is more work there than the clients' second.

- Every write that boto3 had acknowledged was intact, and none that got `SlowDown` was stored. GStreamer's sink [lost its segments](../bugs/availability/swamped-server-drops-soup-sink.md).
- Five seconds after each crowd, no upload's connection was closed any more. But the port is reset only when it accepts, so the next connection still begins narrow, however late it comes.
- Over a round trip of 100 ms, that connection's first MiB took 1.2 s where others took 1.0, and its second took as long as theirs. Beside the crowd, a first MiB took 2 to 9 s.
- By reading, a connection that is made between the two calls that resize and unlock the port's buffer keeps a small window for life.
- On one server, 24 clients that sent 1 MiB again at once saw resets for a fifth of their failures. They read no answer until they had sent all.

## The refusals of `mix`

On the separate machines, `mix` at 7,500 writes a second had a p99 of 510 ms at a median of 87. One server made 1,351 of the 1,482 refusals, and its puts took 423 ms where most took 80.
The median machine had 3.6 of its 4 cores busy, 1.6 of them outside the server, and that one's host took 1.3 cores from it. It also paced itself at 2.1 Gbit/s, but another did so at 1.9 and refused nothing.
So we take it for a slow machine that clients went on giving its full share, and changed nothing.

## Why it was withdrawn

It lost on the load that it was built for. These are single runs on 25 separate machines, with 16 clients that offered 30,000 writes a second of 64 KB, and repeated refusals:

| stored a second, from the fifth second on | `da1dde4c` | with this design |
|---|---|---|
| one cluster, in turn | about 12,000 | about 5,000 |
| two other clusters, one for each build | about 12,000 | about 900 |

On that last cluster, 24,000 offered gave 1,200. The links were then nearly idle, and the clients repeated 25,000 to 45,000 requests a second that had had no answer, against 10,000 without it.
We infer that new connections with small windows are too slow for a crowd of this size. So the design trades a collapse on slow links for one on fast links, which are what we recommend.
