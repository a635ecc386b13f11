# Steady uploads were cut for newer ones, and for strangers

**How it showed.** Of 2,400 small uploads to one server, each of which sent twice a second, 200 to 300 were cut halfway. Of 1,500, 476 were cut while a client with no credential left 3,000 heads unfinished.
At `678a4b7` all were stored, both times.

**Cause.** The [limit on connections that wait for their clients](memory-at-the-connection-limit.md) took an upload for stalled as long as its body arrived, and made room by eviction.
Strangers counted as one credential, and so could bring any key down to half of the 2,048.

**Fix.** An upload takes one of 3,072 places once it is authorised, and keeps it until its body has ended. Nothing evicts it from there. A principal may take four fifths of the places that the others have left.
One that finds none gets `SlowDown` at once, before its body is asked for. Heads, other bodies and unread answers keep the old rule, with a limit of 512, which [was too low](honest-crowd-was-cut.md).

With the fix, both cases above store every upload. Of 3,500, 2,458 are stored and the others get 503.

**Cost.** A server may keep the HTTP library's buffers for 3,584 connections, not 2,048, which by projection is 70 MiB more at the limit of connections. An upload whose sender has vanished keeps its place for 30 s.
A body that must be read before its signature can be checked is still among the others, since anyone can send one.

This does not change the [memory that slow uploads may keep](../../../docs/limits.md). Of 1,500 that each sent 16 KB a second, in step, 762 were stored, at `678a4b7` too.
Refusing those at their start would mean reserving 64 KiB for every upload, slow or not.

**Tests.** `strangers_that_stall_get_no_upload_cut` and `an_upload_beyond_the_limit_is_refused_at_its_start_and_none_is_cut_for_it`.

**Tried against it.** 4,000 small uploads in one burst were all stored, and so were 20 slow ones while strangers stalled at 5,000 addresses. 2,000 waiting reads, 1,500 followers and 800 slow readers of listings kept their connections.
Without a majority, 4,000 uploads each got 503, as at `678a4b7`. [Other kinds of request were cut](honest-crowd-was-cut.md), and [tokens that could not write took the places](readers-took-upload-places.md).
