# Restores that are fenced, and that check their result

**The problem.** Every search of restores found more bugs. A restore took a trimmed log for no change, knew its own writes by their ETags, could not call a request off, and checked only what it had chosen to write.

**The choice.**

- `Relation::changed` alone reads the log, and answers yes, no or unknown. Unknown is a conflict.
- Each run opens an attempt in the state machine, which closes the last. Its writes name the attempt as their sender. The machine refuses those of a closed attempt, aborts its uploads, and remembers the positions that it took.
- Such a write always adds a version, and gets no default retention. That replaces the interim configuration.
- The leader scans for no expiry while a restore runs, nor in buckets with versions until it is finished.
- The restore lists the cluster again, and compares it with the whole head, without looking at the plan.

**Other options.** A lease, as the mirror has, covers one bucket, and neither appends nor tags. Write ids settle a run's own repeats, so it leaves those to the client. But they do not stop a run that was paused or killed. The lines' authors do not outlast a trim.

**Not done.** A version's lock, and tags over 4 KiB, still follow it in records of their own. `configured_at` is one number for all buckets, so some settings are conflicts that need not be.

**Costs,** none of them measured. A restore needs level 12. Its writes are not applied in lanes, and each takes one more read. The check reads the headers of every restored value, and the list of values is held twice.
A restore reads every manifest.

**The model.** `tests/cluster/backup/generated.rs` draws histories for 100 keys, on both sides of a fork, with and without a trim or a recovery. It kills restores at random writes, and delivers those writes after the end.
It also trims between attempts, damages pages, and has clients set tags meanwhile. `generated_readers.rs` draws histories of buckets, their owners and their keys, and tries every reader after each of a restore's requests to a bucket.
The model found that a resumed restore took its own removal of a key's latest version for the cluster's, and then made an old value current.
