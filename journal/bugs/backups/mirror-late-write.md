# A frozen server of the destination undid the mirror's later writes

**How it showed.** One of three servers froze with the mirror's requests in its sockets. A minute later the copy was right, and complete. Then the server thawed and carried them out: 5 to 13 of 60 keys went back or vanished.

**Cause.** The mirror assumed that an unanswered write lands within 30 s or never. No time is long enough, since a server can freeze after any check of its clock. Conditions on ETags fail too, when a key returns to an earlier state.

**Fix.** A write to a Shardwright cluster names [a lease](../../../docs/http.md#leases), which the state machine looks up when it applies the write. A lease is a pending multipart upload, so it needs no new table, takes no position, and shows in no listing of objects. Each serves one write at a time. After an unanswered write the mirror ends its lease before it touches that key again, and each run ends those of earlier runs. Other stores, and proxies that refuse `POST`, keep the wait of 30 s.

**Cost.** A new condition in Raft records, and one more lookup for each such write. Up to one pending upload for each worker and bucket. With a Shardwright destination, the position no longer waits 30 s after a fault.

**Test.** `a_cluster_carries_out_no_unanswered_write_once_the_copy_is_complete_even_after_a_crash`.

**Tried against it.** Under puts, copies, uploads, deletes and trims, the mirror and the source's servers were killed while the destination's froze in turn. Both stores were the same whenever a run had succeeded.
