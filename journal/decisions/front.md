# A proxy of our own for encoders

## The problem

An encoder never retries, so something beside it must keep each body. HAProxy and nginx could not be made to: both [drop pipelined writes](../bugs/wrong-answers/balancer-drops-pipelined-writes.md), HAProxy [makes one attempt while it stops](../bugs/wrong-answers/stopping-haproxy-skips-retry.md),
and it repeated nothing over 2 MiB. With one server of three paused and killed, 7 of 15 segments of 4 MB were lost. A frozen server held writes for 16 to 20 s. Neither program can make a playlist wait for a segment that went to another server.

## Choices

**Reading ahead.** `hyper` reads a request only after it has answered the last. We weighed giving it a dummy answer at once and swapping the real one in beneath it. That needs our own serialiser anyway, and a stream that lies to `hyper` in both directions.
So the client's side is `httparse` and about 250 lines of framing, with independent halves. Accepting, TLS, eviction, the order of arrival and the closing of the port are the servers' own code, behind the trait `Host`. The servers' side is the client library's pool.

**Finding a frozen server.**

| option | |
|---|---|
| a short timeout on each request | It cannot tell a frozen server from a waiting read, a slow upload or an election. Under overload it doubles the load. |
| polling every server | 1,000 servers, five times a second, from every encoder's machine. |
| **checking the health of a server whose request has taken 0.1 s** | It costs nothing while all is quick, and serves every kind of request. |

An attempt is never dropped for a second one. When the leader freezes, every server looks frozen, and the first attempt is usually the one that ends. A write that stalls for a second at a healthy server is copied too, but only four at a time.

The slowest three of 40 POSTs and 40 GETs, ten a second each, in seconds. Three servers on tmpfs and the proxy shared three cores of a busy machine, one run each. With 16 MiB there were 14 POSTs. No request failed.

| fault | size | front | HAProxy | nginx |
|---|---|---|---|---|
| a follower frozen | 500 kB | 0.30, 0.40, 0.66; GET 0.67 | 1.12, 1.36, 1.65; GET 1.63 | 1.52, 1.53, 1.53; GET 1.52 |
| the leader frozen | 16 MiB | 0.60, 0.75, 1.06; GET 0.96 | 0.72, 0.96, 1.27; GET 1.40 | 1.08, 1.74, 2.03; GET 1.71 |
| the leader killed | 500 kB | 0.04, 0.09, 0.19; GET 0.19 | | 0.05, 0.15, 0.25; GET 0.25 |

**Memory, not disk.** The front acknowledges nothing by itself, so a disk would only protect against its own crash, and the encoder beside it loses its connection then anyway.

**A bounded spool can deadlock,** when halves of bodies fill it. Reserving the largest size for each chunked upload would admit 32 at a time. So one body at a time may finish from a reserve.
A playlist that held that reserve could wait for a segment that waits for the reserve, so playlists have a second one.

**Which segments a playlist waits for.** A server makes an HLS playlist wait for every earlier request, and a DASH manifest for none. Recording ffmpeg 5.1 showed that neither is right. With `-http_persistent`, its first manifest arrived 44 ms *before* the end of the segment that it named, which Nagle's algorithm had held back.
And it opens the next segment's request within a millisecond of the last one's end, so waiting for every open request can make a playlist a whole segment late. The front has the playlist's text, so it looks.

**Ids for signed writes.** Only tokens had them. Judging keys by the one mark that revoked tokens share would let any balancer with a wrong clock shut out all keys. So a key stands in the id as a number above every token's, and has a row of its own. That row stays when the key is revoked.
The holder of a presigned URL could date ids far ahead and so shut its key out. So a signed write's id may be at most five minutes ahead.

**Ids and long uploads.** Chunks are passed on at once, so the id is made when an upload begins, and may be older than all that the servers remember when it ends. If no other attempt can have taken effect, the front then sends it again under a new id.

## With the new quorums

For 8 s, ffmpeg sent HLS and DASH with `-http_persistent`, and HLS with segments of 16.9 MB, beside `curlhttpsink` with 16 MiB and POSTs of 500 kB. Everything shared three cores of a loaded machine, on tmpfs, at `1eea4980`.
All 83 objects of each of the 20 runs were stored whole. This is the longest time until a segment could be read, in seconds, in two runs each:

| servers | leader frozen | follower frozen | leader killed | follower killed | a second set drained |
|---|---|---|---|---|---|
| 3 | 1.62, **2.54** | 1.24, 1.90 | 0.34, 0.40 | 0.46, 0.70 | 0.23, 0.50 |
| 5 | 1.04, 1.18 | 0.88, 0.96 | 0.48, 0.97 | 0.42, 0.55 | 0.19, 1.65 |

A spool of 40 MiB held four ffmpegs back while all servers froze for 18 s, said so, and lost nothing.
[Those waits](frozen-servers.md) have since been shortened. Two `souphttpclientsink`s on one key [spliced their streams](../bugs/availability/soup-sinks-splice.md).

## The balancers

- **HAProxy's buffer is now 16 MiB.** It copies a whole buffer for each request that it may repeat. 500 GETs of 100 kB took 4.9 ms of its processor each, and 0.9 ms with 2 MiB; with 50 waiting reads it had 680 MB, and 124 MB. A burst of 200 writes that all had to be repeated took 5.1 s and 1.3 GB, against 0.8 s and 144 MB. `--largest-segment` trades that back.
  At first every write failed: HTTP/2's frames default to the buffer's size, which the protocol does not allow beyond 16 MiB.
- **`on-marked-down shutdown-sessions` makes HAProxy repeat a request.** But in an election all servers fail their checks, and it would end every request. So a 503 now only stops new requests (`error-status L7OKC`), and only silence counts as down.
  A port that closes gracefully counts as down too, so only whole spooled writes and reads of media are ended.
- **nginx has only timeouts.** A first attempt gets 1.5 s, and the next the old patience.

## Wrong guesses

We expected a challenge to be all that GStreamer's `souphttpclientsink` needs. With libsoup 3, version 1.22 repeats the challenged request with the password and *no body*, so that would have stored empty objects.
So a server or a front keeps the challenged body for the next request on that connection, unless it came through a proxy; an empty put that finds none is refused.
The sink also sends each further buffer as a PUT with `Content-Range`. Refusing those would leave the first 4 KB stored as if they were the object. So each becomes a conditional put of the value so far, which costs the square of its size (`s3/src/soup_sink.rs`).
At the end of its stream it does not wait for its requests, and in five runs of six from a file it had sent no authorised byte. No server can mend that.

We took the servers' order of arrival for sound, until `the_last_of_a_burst_of_playlists_is_the_one_that_stays` failed through the front. A connection that is accepted before its bytes come gets its place when the runtime reports them,
and the accept loop can take the encoder's next connection before that. Servers had the same gap. Each accept now asks the kernel about the last 16 connections that were still silent (`s3/src/encoder/newcomers.rs`).
On starved cores that test had failed in 2 runs of 12, and then failed in none of 44.

The steps of this mechanism are in [the design](../../docs/design/tools.md#fronts-in-detail).
