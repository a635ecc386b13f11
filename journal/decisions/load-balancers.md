# Load balancers, and routing by key

**The printed files no longer carry encoders' writes:** see [one path for encoders](one-path-for-encoders.md). What this says of reads still holds. What follows is from before that.

**What holds now.** `cluster balancer` prints a configuration for HAProxy or nginx that hashes by path, bounds each server's load, and sends a failed
request again only if it is a read or an encoder's write. Our client can route by key too. A server takes a client's address from the
PROXY protocol or `X-Forwarded-For`, from configured proxies only. [The guide](../../docs/load-balancers.md) says what users get.

## The problem

The documents recommended a balancer, but none had been tried. Through a default nginx, 0 of ffmpeg's 40 segments were stored, because ffmpeg
hangs up before the answer and nginx then drops the request. Through a round-robin HAProxy, 14 to 16 of 40 were listed while they still
got 404, because the playlist overtook its segment on another server.

## Choices

- **Hash by path, not by directory.** Hashing by directory would keep a stream's writes on one server, and so in order. But it puts a whole flat
  bucket on one server, and the order is lost anyway when that server fails. With a bucket whose reads wait, only the versions of one playlist need an order.
- **Encoders' writes are hashed without the bound.** Under a light load HAProxy's bound is one request, so a viewer's GET of a playlist would push
  its PUT to another server, where it could overtake the previous version. Both programs therefore list the servers again without a bound, on the same ring.
- **Only encoders' writes are repeated.** nginx repeats any PUT or DELETE by default. A write that lands twice can undo a later one, and a repeated
  conditional write can get 412 after it has succeeded. nginx cannot be told to retry only failed connections, so its configuration looks at
  how many bytes were sent.
- **HAProxy's buffers are 2 MiB.** It can repeat only a request that fits in one, and ffmpeg's DASH muxer opens each request when its segment begins,
  so a dying server nearly always has one. The size applies to every transfer. In front of five overloaded servers, with up to 4,096 requests of `live` in flight,
  HAProxy reached 6.2 GB, so we did not make room for segments of 4 MB.
- **If no server is healthy, any that runs is used.** All fail their health checks during an election, and a refusal by the balancer would lose segments.
- **The client uses rendezvous hashing.** It needs no ring, and takes one hash for each server. Its bound is never under 8 requests, for the same reason as above.
  It does not imitate either balancer's hash, since those differ from each other.
- **One setting covers both ways to name a client.** A trusted proxy's connection may begin with a PROXY header, which neither HTTP nor TLS resembles. After one,
  `X-Forwarded-For` counts only if the named source is itself trusted, since a proxy that passes bytes through has not checked it.
  Other connections pay one look at the list, when they open.

## Measurements

All were taken with five servers on one machine of 32 cores, which other work kept busy (load average 29 to 64), in the test profile.
They show that nothing is broken, and say little about separate machines.

| `mix --rate 300`, three runs each, alternating | GET p99, ms | PUT p99, ms | servers' processor time, s |
|---|---|---|---|
| random servers | 5.2, 5.7, 4.9 | 42, 32, 34 | 32.3, 32.2, 32.3 |
| `--route-by-key` | 2.6, 3.0, 6.7 | 47, 187, 38 | 30.8, 30.2, 25.3 |

| `live --rate 50`, two runs each | PUT p99, ms | GET p99, ms |
|---|---|---|
| no balancer | 91, 64 | 38, 27 |
| HAProxy, which took at most 296 MB | 163, 71 | 161, 61 |
| nginx | 219, 60 | 117, 14 |

In `examples/browser/run` the player, 12 s behind the encoder, never had less than 10.4 s buffered through both kills. That test and those of the
balancers also passed twice when all ran at once on three cores, beside 18 busy loops.

The tests can fail. Without HAProxy's retries and its wait for the body, the player stalled. Without `proxy_ignore_client_abort`, nginx stored
no segment. Without the bounds, both programs sent all 200 requests of a crowd to one server. Without the bucket's wait, a listed segment got 404 through HAProxy.

## Not solved

- The free nginx cannot notice a frozen server from reads, because they may rightly wait for five minutes, and a client that gives up is not counted as a failure.

## A hang-up that HAProxy takes for an abort

A test of the second attempt failed once under load. With stand-in servers that fail every first attempt, HAProxy 2.6.12 made no second one for 0.2 to 3% of the requests whose client hung up within
half a millisecond of its last byte, and logged them as `CH`. With a hang-up 20 ms later it retried all 90. One thread, `http-reuse never`, `http-buffer-request`, `independent-streams`,
`tcp-smart-connect`, `http-no-delay` and a filter made no difference. It was a documented limit until [a second hop within HAProxy](../bugs/wrong-answers/haproxy-skips-retry.md) cured it.

The steps of this mechanism are in [the design](../../docs/design/tools.md#load-balancers-in-detail).
