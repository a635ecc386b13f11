# Reads that wait for a put

**What holds now.** A GET or HEAD that would get 404 or 304 can wait, by `Prefer: wait` or by a setting of its bucket. Its server
registers a hash of the key with one voter, which announces puts only to the servers that wait for them. A wake-up is only a hint:
the request is then authorised and read again in the ordinary way. [The last section](../../docs/design/writes-and-reads.md#a-read-that-waits) has the steps.

## The problem

CDN nodes ask for a segment before it exists, and poll a playlist for its next version. They got 404 or 304, and learned of the
write only at their next attempt. The aim was an answer within 20 ms of the put's acknowledgement, through any server, with
10,000 waiting reads costing a server under 100 MiB and no polling.

## How a subscriber hears of a put

Only the last of these was built. The costs are projections, for 1,000 servers and 30,000 writes a second.

| way | cost |
|---|---|
| Send every put's hash to every subscriber | 240 KB/s to each, and 9 MB/s from each voter, for puts that almost nobody waits for. |
| One long request to the relay for each key | A relay holds a task for each of up to 640,000 keys, and must be told when a client hangs up. A lost reply is noticed only by repeating every request. |
| Send all awaited hashes with every poll | The relay keeps nothing, but each wake-up resends up to 80 KB, and the relay must remember recent puts. |
| **Register changes, and poll once for all keys** | One poll a second while nothing happens, and two or three small messages for each key, which share requests under load. A voter does one lookup in a tree for each put, and none while nobody waits. |

The reader registers first and reads afterwards, so the voter needs no history, and no position is compared. Nothing is ever
retried within a registration: any doubt ends it, and the next one wakes every reader once. A voter's own readers use the same
code, with messages to itself. The price is that a read which waits makes three lookups: the miss, one after the registration, and the answer.

A follower used to learn of a commit with the next entries, or at one of the leader's ticks. That was enough, since a read asks the
leader anyway. Now a voter with registrations asks the leader once a second to tell it of every commit. A cluster without waiting
reads sends no more than before.

A subscriber's catalog is up to 250 ms old, so checking the credential again was not enough: a key could be revoked, and still
read the next put. Each announcement therefore names the catalog's last change, and the server catches up before it wakes anybody.

## Memory

The first version waited inside the HTTP library, and 10,000 reads took 373 MiB: three buffers of 8 KiB each, and a request's
whole future. So the library is dropped for the length of the wait, and a new instance sends the answer.

The allocator keeps what a burst has used, so the peak counts too. When 10,000 signed reads arrived within 0.1 s they added
about 300 to 380 MiB, since all made their first lookups at once. A read that asks to wait is now suspended before that lookup.
Rare paths, such as the TLS handshake, were boxed, since every connection's task carried the room for them.
Letting only a few new connections begin at a time would bound the rest, but a stranger could then delay everybody's, so it was not built.

## Playlists

A playlist written with a token waits for the writes beside it, so that it never names a missing segment. That works only if both reach one server, which
[a balancer](load-balancers.md) prevents. A waiting read covers for the late segment wherever it went, so we removed the rule. We then put it back, because a bucket does not wait by
default, and a new user who points ffmpeg at one server would have seen 404s again. Waiting also cannot stop an older playlist from replacing a newer one after an election. So a
token's writes to one key keep their order, whatever the key's name. That covers DASH manifests too.

We also tried having a DASH manifest wait for the writes beside it. But ffmpeg opens the next segment's request as it sends the manifest, and keeps it open for the whole segment.
With segments of 4 s, half of the manifests appeared 4.0 s late.

## Figures

`benchmarks/waiting-reads`, on loopback, with the tests' optimised build, on 32 cores that other work kept busy. One run each.
The delay runs from the put's acknowledgement to the answer's last byte, with two sets of 25 servers.

| median and 90th percentile, ms | follower | subscriber | follower, beside `live` at 100 MB/s | subscriber, likewise |
|---|---|---|---|---|
| a missing segment of 500 KB | 3.6, 11 | 4.5, 5.7 | 8.5, 36 | 5.4, 35 |
| an unchanged playlist of 1 KB | 2.4, 3.2 | 4.1, 5.4 | 12, 80 | 7.9, 40 |

| 10,000 reads of different keys at one server, with two sets of 3 | added resident memory, MiB |
|---|---|
| anonymous, one connection after another (the benchmark) | 52 and 63 |
| signed, with nine headers, arriving within about 1.3 s | 71 to 84 |
| the same, arriving within 0.1 s | 82 and 154 |

While they wait, the server uses as much CPU as when it is idle: 2% of a core or less. One put to a key that all 10,000 waited for
served them all within 0.9 s, as seen by a single Python client. HTTPS was not measured.

The steps of this mechanism are in [the design](../../docs/design/writes-and-reads.md#a-read-that-waits).
