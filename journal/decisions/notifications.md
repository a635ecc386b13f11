# Notifications are decided in the log, and sent by a client

## The problem

Starting work when an object arrives was what users missed most. S3's rules had to work as SDKs set them, with each event sent at least once and in order for its key, and no receiver able to slow a server.

## Who holds a write against the rules

The first design had the client read the log, and fetch the rules. But a change of rules takes no position, and a line says nothing of versioning.

| option | |
|---|---|
| The client applies the present rules. | A client that is behind announces writes from before a rule, and loses those of a rule or a bucket that has since gone. It cannot tell a marker from a delete, or know a version's id, if versioning has changed. |
| The configuration keeps its own history, with positions. | That dies with the bucket, just when its last deletes are due. It would also make a restored configuration differ from its backup. |
| A change of rules takes a line. | Recovery, backups and the checkers all count lines. The client would have to save every bucket's rules with its position. |
| **The voters note the rule beside the write's line.** | Chosen. It is exact however late the line is read, and the client knows no rules. Any reader of the log gets the same. |

A voter pays one more lookup in its catalog for each write. S3 forbids rules that overlap, so a line has one notice at most. A row of history stores each different notice once, and one byte for each line. A row without any has the bytes that it had at level 12, and so has a configuration without rules.

The log does not know a copy or a form from a put, since gateways turn all three into one command. They are announced as `Put`, and a rule that asks for only the other two is refused, since it would never fire.

## Sending

Each queue has its own reader of the log. One reader for all would have to stop for the slowest, or keep its events without bound. A queue keeps 20,000 events in memory, and the log is the rest of its buffer.

Keys are hashed to 16 lanes, each with one request under way. A lane sends all that it has, up to 100, so batches grow with the load and no timer is needed. After a failure it sends one event, and then doubles. That gets through to a receiver with a small limit on bodies, and names an event that is always refused.

Filing such an event away after an hour was planned. It was left out: it breaks both promises unasked, and cannot tell a bad event from an outage of an hour.

A filter on the server for one queue's lines was left out too. A reader's position would then advance only with heartbeats, and a trim just behind the end would look like a gap.

## Figures

The aim is 30,000 events a second from one process, at a p99 under 250 ms. [The runs](../../docs/notifications.md#speed) at `dfce10af` met it with a p99 of 25, 26 and 27 ms, so nothing was changed for speed. Two other benchmarks ran on the machine's other 19 cores.
A request then had 4 or 5 events, and an event cost 16 µs. In full batches it costs 5 to 7. HTTPS receivers, and several queues at once, have not been timed.

## Tests

`tests/cluster/notify` has `every_write_is_announced_in_order_under_kills_with_versions_locks_quotas_expiry_trims_a_mirror_and_a_restore`, and `tests/interop/notify.rs` has boto3 and the AWS CLI.
