# At its limit of connections, a server could take more than 1 GiB

**How it showed.** A stalled download took 64 to 71 KiB, whatever its object, as measured with 2,000 of them on one server. By projection, 16,384 took 1.0 to 1.1 GiB,
in addition to the buffers that have budgets. [Sizing](../../../docs/sizing.md) gives a server 1 GiB. An idle connection that had carried an upload kept about 60 KiB, and one that stopped in a long head 53 KiB.

**Cause.** A connection kept the HTTP library's buffers for as long as it was open, and a stalled download also up to two copies of 32 KiB. No budget counted those.

**Fix.** Each of those is now gone or counted.

- `hyper` has a connection only from a request's first byte until its answer has been made. It is dropped when the connection falls idle, as it already was for [waiting reads](../../decisions/waiting-reads.md).
  Of a download it formats only the head, and `s3/src/transport/download.rs` sends the rest.
- Copies have a budget, of a quarter of `read_memory_bytes`. While that is spent they have 4 KiB, and a download takes its next only when the kernel has the last.
- Only [so many](honest-crowd-was-cut.md) connections may wait for their clients inside `hyper`: in a head, in a body, or with another kind of answer unread. Beyond that the client with the most loses its most silent one.
  Uploads have [a limit of their own](steady-uploads-were-cut.md).

We did not lower the limit on connections, or evict downloads, since a crowd of slow viewers is the job.

| what each further connection adds to one server, KiB | before | after |
|---|---|---|
| a stalled download | 89 | 14 |
| the same with TLS | 87 | 28 to 30 |
| idle, after an upload | 58 | 2 |
| stopped in a head of 32 KB | 53 | nothing beyond the limit |

That is resident memory, over 3,000 to 6,000 connections once the budgets were full, in one or two runs each. By projection, 16,384 stalled downloads take 230 MiB, or 480 with TLS.

**Cost.** Each request builds `hyper`'s state anew; we have not measured what that takes. While a thousand or more downloads have stalled, those that are sent copies take eight times the system calls. A download of 4 to 32 KiB now has a lease.
A head may take 60 s after an idle time of 60 s, where the two shared that limit.
The first form of this fix [cut steady uploads](steady-uploads-were-cut.md), and [missed four kinds of connection](connections-kept-uncounted-buffers.md).

**Tests.** `the_memory_of_a_stalled_download_does_not_grow_with_its_object`, `stalled_clients_hold_no_more_copies_than_their_budget`, and
`only_so_many_connections_may_stall_within_a_request_and_a_key_keeps_its_own`. `a_download_leaves_its_connection_as_its_head_says` covers what `hyper` no longer does.

**Tried against it.** 480 connections with random pipelines of downloads, ranges, waiting reads, and accepted and refused writes, cut into pieces of 1 byte to 100 KB: every answer came in order, with the right bytes.
In 160 requests with a body that the server has no use for, sent at once, late, in chunks or after `Expect`, no body was taken for the next request. None of this used TLS.
