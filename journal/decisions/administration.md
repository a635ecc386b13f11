# Administration in the replicated order

**What holds now.** Every administrative record names the key that asked for it, and the voters refuse the record if that key was
revoked earlier in the order. CreateBucket and its ACL are one record. The voters log each change as they apply it, which makes
[the audit trail](../../docs/security.md#the-audit-trail).

## The problem

A server authorised a request when its head arrived, and acted when its body had arrived. The client chooses the time
between the two. Outside testing used that to make a revoked admin key issue a successor. Our test then held nine
administrative requests open across a revocation, and all nine succeeded: issuing and revoking a key, setting and removing
a policy, setting lifecycle rules, creating and deleting a bucket, trimming and draining. Even a request without a body can
be held, by declaring an empty chunked one.

CreateBucket had a flaw of the same kind. It was two records, one to create the bucket and one to open it, and the second
was sent even if the first had found the bucket there. rclone sends CreateBucket with the ACL of each file that it uploads.

## Options

| option | why not, or why |
|---|---|
| Confirm the key again, with a linearizable read, after the body | A revocation can still be ordered between that read and the record. A key that keeps many requests in flight would find that gap. |
| Name the key in every record | Exact, but it adds about 22 bytes and a lookup on every voter to each segment's write. A late write gains nothing that its key did not have a moment before. |
| **Name the key in administrative records** | These are the requests whose effect outlives the key, and they are rare. Chosen. |
| Revoke a key's descendants with it | Retiring the founding key would then revoke every key. Each key records its issuer instead. |

Only the key's validity is checked in the order. Its rights never change, so the front end's check of them stays true.

Writes of objects, parts and appends, multipart completions and DeleteObjects keep the documented bound of five seconds,
since their bodies are checked again while they arrive. A follower of the log is checked after each page is read. A copy
had no bound, because it has no body and may run for minutes, so it now confirms its key before it commits.

CreateBucket now carries its ACL in its one record. The state machine says whether an existing bucket has that ACL, so the
answer does not depend on any server's copy of the configuration. We answer 409 and not 200 if it differs, since a
success would tell the client that the ACL is in force.

## Where to log

The gateway used to log the issue of a key after the commit. A client that hangs up at the right moment cancels that task,
and a gateway may die there, so the key would exist with no line. Voters now log when they apply the record. The cost is one line
on each voter, and repeated lines after a restart, which the Raft index identifies. Servers of other sets log nothing,
so the cost does not grow with the cluster.

The steps of this mechanism are in [the design](../../docs/design/administration.md#administration-in-detail).
