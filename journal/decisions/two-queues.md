# Merging the kernel's two queues

## The problem

[A write on a kept connection passed an earlier one on a new connection](../bugs/live-video/kept-connection-passes-new-one.md), in 23 of 24 trials at a frozen server or front, and both got 200.
The kernel keeps new connections in one queue and the open ones that have bytes in another. Our numbers followed each queue, and interleaved the two by chance.

## What the kernel's times are

`SO_TIMESTAMP` on the listener is inherited by connections that have not been accepted yet. We sent four pieces and a close to one, 0.1 s apart, and read them afterwards.
We had expected each piece's own time. Every byte had the time of the *close*: the kernel joins a packet to an unread one, and keeps the later time. So a time is an upper bound. It lies within its request only if nothing followed that.

## The options

1. **Number by time.** One client that closes late would move its own write, and by the queue's order everybody's behind it.
2. **Refuse whenever both queues hold a write of one key.** Two threads of an S3 client would get 409 from a front that is merely busy.
3. **Refuse the earlier write when it turns up late.** It needs no waiting, but refuses writes whose order is known.
4. **Merge each key's writes.** Numbers order each queue, and times are asked only which queue's first write is the earlier.

We took the fourth. `encoder/placing.rs` serves both a server and a front.

- A write makes a claim, and waits until the listener's queue has been emptied and the runtime has reported all earlier bytes. For the latter the accepting task sends a byte to itself, which the kernel reports behind them.
- Bytes that were reported before the listener are earlier than any new connection, and need no time.
- If the later time may be that of a close, or the clock has been set since the queue was last empty, the write that seems earlier gets 409. The key then most probably ends as its client meant, and never wrongly after two 200s.
- A write waits at most a second for the queue, and not at all while a front accepts nothing. Safety does not rest on that: the key remembers that it has jumped the queue, and an earlier write from there gets 409.
- A pipelined write also waits for the queue, so its 409 knows of connections that had not been accepted.
- ffmpeg opens a connection for each write, and may end them in any order. It keeps [the order of opening](order-of-opening.md), and waits for nothing new.
- A TLS request always follows a handshake, so it is in the queue of open connections. The time behind a PROXY header is taken before that is read.

## What went wrong on the way

- Looking for the time took a socket's reset away, so the read after it saw a clean end, and a cut stream of `curlhttpsink` was stored.
- A front at its limit of connections evicted writes that were waiting for the queue. It now tells them that it accepts nothing.
- A client that closes each connection at once had a playlist refused, in one run of three on a busy machine. Its bytes had come just after their accept, and so counted as a kept connection's. A first request is now judged as a new connection is.

## A time that is another request's

A write's time may also be that of a request which was pipelined behind it. That shows only at the end of its body. So a write that goes second for its time alone gets 409 if anything lies behind it.

## New connections among themselves

We first trusted each queue's own order. But the listener's is the order of opening, and a client may open two connections to a frozen server and write to the second first. So new connections are ordered by their times too.
If the times contradict the order of opening and prove nothing, the write whose connection was opened first gets 409, since nearly every client writes as it opens.
Where the times agree with the order of opening, they are believed even after a close. That leaves [one case](../bugs/live-video/close-hides-a-writes-time.md).
