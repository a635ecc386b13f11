# One implementation of HTTP

## The problem

Clients' requests were framed in three places, and each had a reason.

| where | why it was there |
|---|---|
| `hyper`, in a server | It was the library. But it keeps 38 KB or more for a connection, and [16,384 connections may have 32 KiB each](../bugs/security/connections-kept-uncounted-buffers.md). So it was built and dropped for each request. |
| a server's own sender | A download that stalls must not keep `hyper`'s buffers. So `hyper` wrote the head into a diverted socket, and we read that head again to learn how to frame the body. A waiting read was answered by a new `hyper`, which was fed a made-up request. |
| a front's `http1` | `hyper` reads a request only when it has answered the last, and a front [must read ahead](front.md). |

In a profile of `live` at 750 MB/s, HTTP and S3 took 2.1 of the servers' 30 core-seconds a GB, against a guessed floor of 0.6. Building `hyper` was guessed to be 0.7 of those, and 8% of `mix`.

## The options

1. **One `hyper` for a connection's life.** It breaks the bound on memory, and does nothing for a front.
2. **A quick path for plain requests, beside `hyper`.** That would be a fourth implementation, and the two would have to agree on where each request ends.
3. **The front's framing for both.** It was the only one that met both needs, and it already stood before strangers.

We took the third. `httparse` still parses, as it did inside `hyper`. `s3/src/http1` frames, and a server's conversation is a plain loop.
The diverted socket, the made-up request, the write that had to outlive `hyper`, and the second wrapper of the socket are gone. `hyper` remains as the library of our clients, which includes a front's side towards the servers.

- A head is read on the stack, and copied once. Its target and values point into that copy, so a waiting read keeps nothing else.
- A body is read only when it is asked for, 64 KiB at a time, into a block that is freed whenever the read has to wait. It lets other tasks run after 256 KiB.
- A front now sends a head together with the first piece of its body.

## What differs between a server and a front

A front refuses framing that a later program might read otherwise: two lengths, a length beside chunks, or a coding besides `chunked`. A server is the last reader, and takes them as `hyper` did.
A front now answers HTTP/1.0 in that version, and keeps such a connection open if it is asked to, as a server does.

## Figures

These are from `benchmarks/http-cost --runs 2 --seconds 2 --scale 0.2`, on three cores of a machine with a load average near 200, before and after this change alone.
Equal runs differ by up to a quarter, and at such low rates an idle process's own work counts for much. **They show no gain or loss beyond that noise.** No idle machine was to be had.

| | before | after | with HTTPS, before | after |
|---|---|---|---|---|
| a server's µs for a GET of 1 KiB | 208, 263 | 235, 185 | 230, 275 | 210, 290 |
| its core-seconds a GB, GETs of 512 KiB | 2.5, 3.0 | 2.6, 2.5 | 3.9, 3.5 | 3.2, 3.0 |
| a front's, for the same | 2.2, 1.9 | 2.1, 2.5 | 3.3, 3.3 | 2.7, 3.2 |
| ms that a front adds to the median of an idle GET | 1.2, 0.8 | 0.5, 1.0 | 2.5, 1.9 | 1.7, 1.2 |

At 260 MB/s, in one run, a front took 1.7 core-seconds a GB without TLS. The aim is 1.5 with it. At twice the table's rates, one load of small GETs timed out on those cores; we did not record with which program.

In a profile of small GETs at a server, no function of HTTP or S3 is above 1.2%. Copying takes 9%, mostly of futures of 2 to 6 KB.
In one of a front with TLS on both sides, the kernel takes 46%, copies 14% and the cipher 12%. `rustls` reads 4 KiB at a time, so our clients now put a buffer of 64 KiB beneath it. That has not been timed.
Next would be `rustls`'s unbuffered interface, which avoids its copies, and the same larger reads for a server's uploads.

## What was not built

- **Reading a body straight into its pack.** That copy is from a block in the cache, and was [0.3% of a server's time](request-path.md#where-the-time-goes).
- **MD5 of a pack's values together.** It [gains only from eight streams on](request-path.md#what-was-not-built), and a pack of `live` has one or two. For `mix` it could save about 1 of 51 core-seconds a GB, but a write's record would have to be made before its ETag is known.

## A slip

The new loop first closed a connection at a stop though a head had begun to arrive. An existing test found that.
