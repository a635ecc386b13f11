# Listings queued without bound, in front of the Raft log's writes

**How it showed.** For 6 s, anonymous clients asked a second set for listings and hung up after 4 ms. Writes to other buckets then failed for up to 83 s, and a voter had 516 threads and 1.3 GB.
Thousands of listings with `max-keys=1`, of a bucket whose 40,000 keys had been deleted, did the same without any hanging up.

**Cause.** Only a reservation of memory admitted a listing. It ended when the client hung up, and it did not reflect the deleted keys to be passed. By then the scan was in the queue of the runtime's
blocking threads, which is neither bounded nor cancelled, and which also carries the log's writes, the applier and the shares' writes.

**Fix.** Work that a client can cause now waits for a turn before it enters that queue, and keeps the turn until it has ended. While it waits, dropping it costs nothing.

- A voter has 64 threads for lookups, 8 for listings, 8 for clients' other pages, and 16 for the cluster's own reads. Every server has 32 for coding volumes, searching shares and building metrics.
- Listings take turns by bucket, and one bucket has at most half of the threads that the others have left.
- A scan that nobody waits for ends at the next row, deleted ones included. So a request's timeout bounds its work.
- A subscriber cannot call a query back. So it keeps at most 64 of each kind at its relay, and one that is abandoned keeps its place until the relay answers or the attempt times out.
- A listing reserves at least 1 MiB, so at most 128 are under way on a server, and clients take turns for those. HeadBucket no longer lists.

We did not end a page early after some number of deleted keys. S3 allows an empty page that is truncated, but clients that ask for one key to see whether a directory exists would be misled.

**Cost.** One bucket's listings use at most four threads of a voter. A subscriber's followers of the log share 64 requests at a time.

**Tests.** `abandoned_listings_take_few_threads_and_hold_up_no_other_bucket` and `an_abandoned_scan_ends_among_deleted_rows`.

**Tried against it.** Floods of ListParts, ListMultipartUploads, DeleteBucket, reads of the log and `follow`, abandoned or pipelined, at a voter and a subscriber.
Another bucket's puts, listings and reads of a multipart object all succeeded within 0.7 s, and no server had over 62 threads.
