# Ordering ffmpeg's writes by the opening of their connections

## The problem

[After lost packets, an earlier playlist replaced a later one](../bugs/live-video/lost-packets-undo-a-playlist.md). We had [assumed](one-path-for-encoders.md) that the order of accepting is the order of sending, and then went by the heads.
All that ffmpeg waits for is its handshake. So any moment between a connection's first SYN and its client's end of the handshake gives the true order.

## The evidence

A model that reviewed the design ran real ffmpegs against a bare listener, 40 ms away, with outages of 1.9 to 4.5 s. Of 180 streams, so many were out of order:

| ordered by | plain | plain, no TCP timestamps | TLS |
|---|---|---|---|
| the head's arrival | 35 | 44 | 14 |
| the SYN's age, from the round trip in `TCP_INFO` | 0 | 25 | 0 |
| the accept | 20 | 25 | 0 |

We go by the accept, and let the SYN's age overrule that only where it can be wrong:

- **Under TLS, never.** The handshake cannot end before the accept.
- **On loopback,** only after a handshake of 200 ms or more, which means that a full queue or a firewall has dropped a packet.
- **Over a network,** only if the later accept's handshake took 10 ms longer than the other's. A frozen server knows a handshake's end only in the kernel's ticks, and ffmpeg can open several connections within one.

Without timestamps, a repeated SYN-ACK leaves no round trip. But since Linux 6.7, `tcpi_total_rto_time` then has the time since the first. We use that, less 20 ms, where there is no round trip.
A handshake's end is the time of the request's bytes, within the bounds that the accept and the kernel's ticks set.

With [the first rule](#what-went-wrong-on-the-way), real ffmpegs published to real servers and fronts, on four cores of a busy machine. So many playlists went back:

| the network | at a server | at a front |
|---|---|---|
| 40 ms, an outage of 2.5 s | 0 of 60 | 0 of 240 |
| the same, with no TCP timestamps | 0 of 60 | 0 of 60 |
| the same, over HTTPS | | 0 of 160 |
| 40 ms, 5% of packets lost | 0 of 60 | 0 of 60 |
| 1 ms, an outage of 2.5 s | 0 of 60 | 0 of 60 |
| 1 ms, 5% of packets lost | 0 of 60 | 1 of 60 |

## Refusing, and not reordering

The later write cannot wait for one of which nothing is known, so a refusal is needed in any case. We use it alone: the queues keep the order of arrival, and the late write gets 409 at once.
If it waited to see whether the later one is stored, it could wait for hours behind a recording, and would still not know after an answer in doubt.

A key's writes are judged in the order of their arrival. Otherwise the newest, judged first, would hide that a second had passed a third.

## What went wrong on the way

The first build passed at a server, and failed at a front, which had removed `Connection: close` before it asked whether a write was ffmpeg's.

The first rule took the time of the first SYN-ACK, and knew a handshake's end only by the accept and the ticks. It passed every outage, and we put the one failure at 1 ms down to its margin.
A bare listener showed a worse fault: it took a *later* write for the earlier if that one's SYN-ACK had been lost, and so would have refused a last playlist. With a round trip of 1 ms and 12% of packets lost, so many of about 4,790 pairs of successive playlists were misjudged:

| ordered by | with TCP timestamps | without |
|---|---|---|
| the head's arrival | 248 | 226 |
| the accept | 4 | 6 |
| the first rule, with a margin of 20 ms | 13 | 9 |
| the present rule, with a margin of 20 ms | 2 | 1 |
| **with 10 ms** | **0** | **1** |
| with 2 or 5 ms | 0 | 3 |
| with none | 3 | 5 |

The margin was chosen on that same run.

## A 409 in place of the times

The review proposed to remove [the merging of two queues](two-queues.md), some 500 lines that serve clients which mix connections and wait on none. We meant to refuse those with 409.
But a server cannot tell such a client from two threads that each wait. We tried it by keeping the kernel from noting its times, so that a tie between the queues is refused. It was one run, on four cores of a busy machine:

| | with the times | with a 409 |
|---|---|---|
| 8 threads put one key and await each answer; half keep their connections. Refused of 1,200, at a server and at a front | 0 and 0 | 16 and 16 |
| a frozen front: a put on a new connection, then on a kept one | the last stays, 10 of 10 | the last is refused, 10 of 10 |
| the same, but the last is on an unused connection that was opened first | the last stays, 10 of 10 | both get 200, and the first stays, 10 of 10 |

The manual lets a client that waits use as many connections as it likes. To mend the third row would refuse still more of those: any two new connections that write one key together.
The rounds of `door.rs` would have to stay as well, since only they show that there is a tie. So we kept the times, and [a close can still hide one](../bugs/live-video/close-hides-a-writes-time.md).
