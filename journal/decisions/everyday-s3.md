# Everyday S3

**What holds now.** All of these decisions stand. DeleteObjects is one record, and a conditional delete is decided in the
replicated order. A checksum is kept only if the client sent one. Virtual-hosted addresses are rewritten to paths on arrival,
objects have no ACLs of their own, and listings give times in milliseconds. [The compatibility page](../../docs/s3.md) lists what is
supported.

**Problem.** Put, get, list and delete are not enough for the clients that people already have. The AWS CLI, boto3, rclone,
s3cmd and ceph/s3-tests showed what else they need, and none of it may slow a plain request.
[docs/s3.md](../../docs/s3.md) has the result. The alternatives below were rejected by argument, not timed.

## DeleteObjects is one record

Handing 1,000 deletes to the batcher would have needed no new method, but it cuts batches at 256 writes, and each
batch can fail by itself: an answer could then be part done, part refused and part unknown. `execute_all` commits
them as one batch, about 1 MB at most. The request as a whole is known or unknown, and every key has a definite result.

A review found that this record could free 1.28 million packs, for 1,000 objects of 5 GiB, while every write waited.
Splitting the request would have given up the above, and done nothing for a batch of 256 single deletes or overwrites. So once a
record has freed 4,096 extents, as an expiry may, each further value of more than four becomes the one part of an aborted upload, and the
sweep frees it. That needs no new kind of row, and compaction and draining already know parts.

Applying that record to the real index, alternately, on a busy 32-core machine: 4.72, 3.79 and 3.26 s before, and
0.21, 0.22 and 0.17 s after. The 996 `Tidy` records that follow took at most 58 ms each. What is left grows with the
extents still, since each value's row is read and written once. The simulator's values are too small to be queued, so its option
`--sweep-all` queues every one. Seeds 0 to 1,499 passed with it, and moved a queued value 885 times.

## A delete's size and time are judged in the order

The gateway could have read the object, judged it, and deleted it on condition of its ETag. But the same bytes put
again have the same ETag and a later time, so the wrong object could go. They are a `Condition` instead.

The suite wants a delete with `If-Match` to succeed if the key holds nothing. Then every one of several racing deletes
would be told that it won. We answer 404, and fail that test.

## Checksums are kept only if they were sent

S3 adds a CRC64NVME to every object. Here each byte beside a value is stored by every voter, and every byte read is
verified anyway. A CRC32, which boto3 sends by default, takes 7 bytes; a SHA256 takes 35. An object without one pays nothing.

## Virtual hosts are rewritten at the door

Authorisation, CORS, routing and errors all read the bucket from the path. Teaching each about hosts would let them
disagree, and one of them guards the data. The bucket is moved into the path once, and only the signature looks back.

## An object has no ACL of its own

Accepting `x-amz-acl: private` because everything was private anyway stopped being honest once a bucket could be
`public-read`: in S3 such an object stays private, and here anyone could read it. It is now refused there.

## Whole seconds made `aws s3 sync` send files again

Listings gave times in whole seconds, like `Last-Modified`. The test that syncs an unchanged tree saw one more position
in the log than it expected. The CLI sends a file that is newer than its object, and a file uploaded within the second
in which it was written looked so. Listings now give milliseconds.

## The cost to plain requests

Servers' CPU for each 1 KiB request, in µs: 3 servers on tmpfs, 256 requests in flight, 3 s a run, on 32 cores at
a load average of 30 to 80.

| | PUT before | PUT after | GET before | GET after |
|---|---|---|---|---|
| in turn | 103, 111, 109, 117 | 119, 144, 131, 118 | 39, 45, 50, 49 | 48, 52, 49, 52 |
| side by side | 131, 156, 135, 135 | 127, 140, 141, 147 | 41, 40, 44, 44 | 43, 50, 45, 53 |

Most pairs are worse after, by more than three more header lookups can explain, and the machine was too busy to
settle it by timing. Two profiles of GETs for each build put the front end and its header maps at 10.2% and 10.0% of
the servers' samples before, 9.8% and 10.5% after, and the new functions at 0.15%. It should be timed again on an idle machine.
