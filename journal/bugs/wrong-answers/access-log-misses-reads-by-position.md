# The access log filed a download by position under `shardwright`

**How it showed.** Bills and audits by bucket missed `GET /shardwright/log/POSITION`, and a backup's reads.

**Cause.** The bucket and key were taken from the path.

**Fix.** With the access log on, such a read first looks up its position's line. A backup's request names its key already. The cost is that lookup.

**Test.** `a_download_by_position_is_filed_under_its_objects_bucket`.
