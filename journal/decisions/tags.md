# Tags

An object's tags are a field of its row. Changing them takes a position and is a `change_version` line, in any bucket. The object keeps its own position, date and version id.

| option | verdict |
|---|---|
| Among the stored headers | Those are opaque to the state machine, which must check a rule's tags at an expiry's position. |
| A change as a copy onto itself | Mirrors and backups would follow it unchanged, but a version's id comes from its position, and must stay. |
| A change with no position | Nothing that follows the log would learn of it. |

## As filters

A rule's schedule is named by its bucket, prefix, target and lifetime. Adding tags to that name would have changed the rows of every existing schedule. So rules that differ only in their tags share
a schedule and one scan, which takes what any of them selects.

The schedule assumes that nothing can expire sooner than an object written now. Tagging an old object breaks that. So a rule with tags scans its keys at every midnight, or ten times in a lifetime of seconds.

## In copies

A restore sends an object's tags in a header. S3's largest tags take 34 KB there if every character needs three bytes, and a request's head may have 32 KiB. So an object's tags may total 6,000 bytes, of which S3's limit needs 3,840 in ASCII.

## A new bucket's tags

CreateBucket at first refused tags with 501. Its record has no room for them, and another record would need a new level. So the server checks them, creates the bucket, and then sets them.
If it dies between the two, the client's repeat finds a bucket that lacks them, and gets 409 as it would for another ACL. A 200 would hide the loss, and setting them would let CreateBucket change a bucket that exists.
