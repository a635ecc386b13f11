# One path for encoders

## The problem

An encoder's writes could reach a server in five ways: directly, through a front, through nginx, through HAProxy, or through a front that HAProxy started. The printed files told clients apart by `User-Agent`, `Icy-MetaData`, `Connection` and `Expect`.
Five known issues were left after many patches, and testers found four more faults:

| way | what was seen |
|---|---|
| nginx, a fast conversion with `-http_persistent` | 119 segments stayed, not 4 |
| a front with a full spool of 16 MiB, the same | 48 stayed, not 4. Without the option, 4 did. |
| nginx, an ffmpeg that OBS has renamed | 1 to 5 of 40 segments were stored |
| HAProxy 3.1, 3.2 and 3.5 | They refused the file. |
| HAProxy 3.3 and 3.4, a plain ffmpeg | 4 to 6 of 8 segments were stored, and no playlist |
| two `souphttpclientsink`s, a delete and a restart | One object held a piece of each. |

All of them ask which of two unanswered writes was sent first, or whose stream a piece belongs to. The requests do not say.

## The options

1. **Go on patching.** Each patch had bred another, and each release of HAProxy changed a default that one relied on.
2. **Make a delete wait for every connection of its token that has unread bytes,** in the front as in a server. It needs a guard against a deadlock over the spool's room, and still cannot see a put that lies in the sender's kernel.
3. **Refuse what cannot be ordered.** With a connection for each write, the order of accepting is the order of sending.

We took the third. HAProxy's file went from 297 lines to about 150, and nginx's from 329 to 168.

## What is refused, and how

- **A balancer refuses a token's write,** and a write with no credential. The second rule replaces the files' imitation of a challenge, and is the only answer that an ffmpeg with its token in its URL reads.
- **A persistent ffmpeg** says `Connection: keep-alive` and either `Icy-MetaData` or `Lavf/`. It gets 400 and a reset. The reason phrase names the option, since ffmpeg prints nothing else of an answer. We did not try to know it by `Transfer-Encoding` and `Accept`, which Python's `requests` sends too.
- **`souphttpclientsink`** is refused by its name, so that its first piece does not replace a value. Later pieces are refused by `Content-Range` under any name.

## Pipelining by other clients

We first thought that refusing ffmpeg's option would end the delete that passes its put. But that bug's test has none of ffmpeg's marks: any client that pipelines on one connection and deletes on another meets it.
A server had a rule for that: where the order is not known, puts go first. That is wrong for a client that deletes a key and then puts it again.

Refusing all pipelined writes would be simplest, but one pipelined connection is in perfect order, and the manual has promised it. So `backlog.rs` refuses only a pipelined write whose key another connection of its credential has written since the pipelining began.
It remembers at least 65,536 keys, and refuses if it may have forgotten the one that matters.

`Turn::is_pipelined` could not decide this, since it can be true for a client that sends just after its answer. A write counts as pipelined only if no bytes were read after the last answer was sent, which never holds for a client that waits.

## Signed headers

boto3 1.36 signs `Transfer-Encoding`, which nginx removes. Assuming the usual value mends that and `Expect`, but `Keep-Alive`, `TE` and `X-Forwarded-For` have none. So our proxies send copies.
Copies alone failed too: HAProxy takes `close` and `keep-alive` out of `Connection`, and drops `Upgrade: h2c`, before any rule runs. So a server tries the copies, and then the usual values. Only a signature that has failed, and covers such a header, pays for that.

## HAProxy's versions

We ran the tests of balancers on Debian's 2.6.12, on builds of the tags 2.7.0 to 3.5.0, and on nginx 1.22.1 and 1.31.1. Three things differed:

- **From 3.0, a signed write whose server failed got no answer.** HAProxy closes the client's connection if the server's had been used before. `http-reuse safe` did not help, since a backend that retries reuses any connection, even for a request with `disable-l7-retry`. So writes have a backend of their own. At first it only tracked the readers' checks, and a write's attempts then alternated between two dead servers, since only a server with checks is marked down by a refused connection.
- **2.7.0 does not repeat a read after a reset.** With HAProxy's own fixes (`41ade746c` and `6f78ac560`) applied, it passed.
- **2.9.0 drops `Content-Length: 0`,** so an empty put gets 411. No rule can put it back. With HAProxy's own fix (`966a18e2b`, marked for 2.9) applied, it passed. The file warns of that release.

## What the new tests found

[`curlhttpsink` lost the start of its stream](../bugs/live-video/late-challenge-cuts-curl-sink.md) at a frozen server, and reported success.

An ffmpeg that sends `-headers` and only two segments exits with 0 although it is reset: it meets the error while writing its trailer. With more segments it fails.
