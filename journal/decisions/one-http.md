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
