# Suspects

Things that were once seen, or found by reading, and what became of each.

## The mirror, recovery and operators' commands

| suspect | verdict |
|---|---|
| A quoted or empty `If-None-Match` lets a PUT overwrite. | [A bug](data-loss/unparsed-if-none-match.md), fixed. |
| 200,000 keys that cannot be copied stop the mirror from reading the log. | [A bug](backups/mirror-bad-key-holds-others.md), fixed. |
| The mirror destroys its copy after all voters have been resumed with their memory. | [A bug](backups/mirror-resumed-source.md), fixed. |
| The restore reads the copy with a plain client, and may take a wrong answer from it. | Only from a copy that went back meanwhile, which was [a bug](backups/restore-while-a-store-goes-back.md). By reading, that client refuses another cluster too, every value is checked against its ETag, and an error fails the restore. |
| After a recovery, a balancer's copy of some other doubtful write is acknowledged. | No way was found, by reading. Only puts, parts and deletes have such copies. [The first two get 503](backups/recovery-acknowledges-balancers-copy.md), and no recovery undoes a delete. |
| A late `drain` undoes a `keep`. | The client's own repeat did, which was [a bug](data-loss/repeated-trim.md). A drain that got no answer may still land late, as any write may. The command says so, and a drain loses nothing. |
| Two values with one MD5 are taken for the same. | A bug in [the mirror](backups/mirror-trusts-md5.md), in [its restore](backups/restore-trusts-md5.md) and in [repeated appends](backups/repeat-trusts-md5.md), all fixed. A first listing still goes by ETags, as `If-Match` does. |
| A copy in parts is not checked against its ETag. | [A bug](backups/mirror-unchecked-parts.md), fixed. |
| The example's cache serves private objects. | [A bug](security/example-caches-private-objects.md), fixed. |
| A failed `get` truncates the target of a link. | [A bug](data-loss/get-through-link.md), fixed. |
| The destination carries out a write over 30 s late. | [It cannot](backups/mirror-late-write.md) in a cluster. Another store can, and the mirror now [puts that right](backups/mirror-very-late-write.md), but [cannot prevent it](backups/mirror-complete-before-late-write.md). |
| After `cluster recover`, old voters go on serving. | Only a majority of them that has its old configuration and reaches no recovered server. Nothing that such servers can see differs from a partition with F voters away, in which they must serve. So no rule can stop them, and [the command asks for fencing](backups/recovery-beside-old-majority.md). Either piece of news does: `a_majority_of_old_voters_is_fenced_by_the_servers_that_it_meets`, `old_disks_that_meet_nobody_are_fenced_by_their_configuration`. |
| After `cluster recover`, revoked keys come back. | [They did](backups/recovery-revives-keys.md), if the revocation was among the writes that the survivor lacked. |
| Voters that were all formatted serve as an empty cluster beside a set that has data. | [A bug](backups/fork-drops-guest-values.md), fixed: they halt at that set's first poll. Until it reaches them they are a new cluster, since their files name no other set. The set never follows them. |
| `cluster up` deletes a directory that has `unborn`. | [A bug](data-loss/cluster-up-deleted-used-directories.md), fixed. |
| Nobody fences a set's dead gateways if its first server reaches no voter. | [A bug](availability/repair-waits-for-idle-server.md), fixed. |
| A huge `cache_bytes` aborts a server. | [A bug](wrong-answers/tuning-repeated-appends.md), fixed. |
| Such voters destroy that set's shares. | They did not, whether the set started with them, later, or after their history had overtaken the real one. They halted each time, and all values were there once the real disks were back. A server drops no share by a history that does not continue its note `followed`, and `format` refuses a directory or a drive that has shares. Until they halt they do answer 404 and take writes. We thought that nothing could prevent that; [`format` now does](../decisions/founding-once.md). |
| Two copies of `prod/` give two sets one id. | [A bug](backups/two-sets-with-one-id.md), fixed. So was [their first starting at the same moment](backups/two-newcomers-at-once.md). |
| A voter whose history was given up halts the kept side before that has a leader. | [A bug](backups/given-up-voter-returns-early.md), fixed. |
| Readers that share the mirror's key drive out its pin. | 2,048 of them do. A running mirror then stops, and the next run goes on only if the log has its last line. Old disks were still refused, and the copy kept its values. |
| A request for a pin is carried out again after the voters are resumed with their memory. | [A bug](backups/replayed-pin-hides-resumption.md), fixed. |
| The pin keeps the mirror from a source that is full, or for which it has a key that only reads. | Such a key works, and so does a source with no room for more keys. One with no room even for a delete is not copied until it has some, and the mirror says so. That is [the pin's cost](backups/mirror-resumed-source.md). |
| Some key or header cannot be copied or restored. | None of 141 objects: keys with dots, slashes and control characters, headers at their limits, empty, repeated or not UTF-8, and odd uploads in parts. |
| `cluster recover` destroys something if it is run twice, again after the survivor has failed, or from a better disk. | It did not, also after `give-up` with a server away. [The restore](backups/restore-after-a-better-disk.md) did. |
| A server that rejoined on the side of a fork that is given up never recovers. | [A bug](backups/given-up-incarnation.md), fixed. |
| The mirror's ledger, gathered answers, HAProxy's reload or a copy's late error break something ordinary. | [The ledger did](backups/mirror-stops-for-one-buckets-etags.md), but not on earlier versions' state, nor in 143 runs with kills, gaps, and refused or late writes. Some 30 kinds of HTTPS exchange, with `Expect`, half-closes, downloads and a stop, got the same answers as before. No write was lost in 10 reloads. boto3, the AWS CLI and the Go SDK still retry that error. |

## The S3 front end, and clients that harm others

| suspect | verdict |
|---|---|
| GetObjectAcl and `x-amz-acl: private` go by a catalog that lags. | [A bug](wrong-answers/open-object-called-private.md), fixed. |
| A presigned PUT with the checksum of an empty body takes any body. | [A bug](security/url-for-empty-body-took-any.md) for SHA-1 and SHA-256, fixed. A CRC binds nobody, and the JavaScript SDK needs that one ignored. |
| An unknown `x-amz-*` header is ignored, even if it asks for protection. | None that S3 has. We compared our lists with all 85 request headers in botocore 1.43.11's model of S3. Each that asks for encryption, a lock, a condition, an owner or a grant is honoured or gets 501. The others that we ignore waive a check that we do not make, agree to pay, or belong to features that get 501. A header that S3 lacks is ignored there too. |
| Behind a balancer, an older playlist lands after a newer one. | [A bug](wrong-answers/balancer-reorders-playlists.md), fixed. Two balancers share no order, so an encoder must keep to one. |
| A graceful rolling restart cuts requests. | [A bug](wrong-answers/requests-cut-by-a-stop.md), fixed for every request that has reached the server. One that crosses the close of a long-silent connection is not carried out, and a client that retries loses nothing. |
| Pipelined waiting reads keep a connection from seeing that it must close. | [A bug](security/woken-reads-stop-accepting.md), fixed: a second after the signal its task is aborted, whatever it does. |
| Thousands of slow uploads swell every record, which names their open batches. | Bounded. Only an upload that has sent a pack has an open batch, which takes about 5 bytes. At most 3,072 may be arriving, so they add some 15 KB. By reading. |
| Something else makes an encoder lose a segment. | ffmpeg 5.1 (HLS, fMP4 and DASH, with deletes and challenges) and Shaka Packager sent segments of 8 kB to 2.4 MB, by HTTP and HTTPS, directly and through both balancers. All were stored as sent. So were ffmpeg's over a round trip of 80 ms, and behind a balancer while a server was killed or stopped. [`-http_persistent` over HTTPS](wrong-answers/late-answers-cut-last-segment.md) and [reloading HAProxy](wrong-answers/haproxy-reload-drops-writes.md) were bugs. |
| A tool deletes the source of a move whose copy failed late. | [`mc` did](data-loss/mc-move-deletes-uncopied-source.md). The AWS CLI, rclone, s3cmd and s3fs do not. |
| 400 and 501 lack `no-store`. | They did. Every status from 400 up now has it. |
| A slow PUT can finish after its presigned URL has expired. | It can, as in S3: a URL's lifetime limits when a request begins. Revoking its key does end the upload. |
| Abandoned DeleteObjects get other clients refused. | [A bug](security/abandoned-deletes-pile-up.md), fixed. |
| A subscriber's batch of lookups can exceed a frame. | No longer: listings [go alone](security/abandoned-listings-stall-voters.md), and a batch has 1,024 names of 1.1 KB at most, in a frame of 32 MiB. The queue behind it was [a bug](security/abandoned-lookups-pile-up.md), fixed. |
| A dozen URLs of one key, two hostile credentials, or eight buckets' admins can starve others. | They can, and [no promise covers that](../../docs/sharing.md): to a server they look like so many honest users. It takes quotas or revocation. Each gets others a clear refusal, and no wrong answer. |
| A key for one bucket has the whole log scanned in one request. | It does, but a page at a time, and each page takes its turn for memory and for a thread. So it costs what that many requests would, and it ends when its client hangs up. |
| The round trip to the peers counts only if three in a row were as short. | Harmless, by reading. It only sets how much latency admission control and bulk writes put down to distance. One slow ping cannot raise it, since the least of 15 to 30 s counts. |
| The changes to reads, conditions and listings broke something that worked. | Not found. We sent the same 4,071 requests to `678a4b7` and to this build. The answers differed only as their fixes intend: a condition now goes before a bad part or range, a senseless `If-None-Match` is refused, and keys with `..`, zero bytes or returns are treated with care. |
| Socket buffers are outside every budget. | The server's own were [a bug](security/memory-at-the-connection-limit.md), fixed. The kernel bounds its own. |
| 500 waiting reads take 1 GB of HAProxy. | They do. It has one size for all buffers, and can repeat only a segment that fits in one. nginx has no such cost, and [the guide](../../docs/load-balancers.md#what-the-configurations-do) says so. |
| A voter that reaches only one peer passes `health`. | [A bug](wrong-answers/health-of-a-voter-with-one-peer.md), fixed. That a server which has gone deaf takes 2 s to refuse requests only delays them. |
| DeleteBucket scans its uploads' tombstones on the applier. | [A bug](security/delete-bucket-rescans-uploads.md), fixed, but for one pass after each start. |
| A server that misses packs and repairs none stops floors from falling after 256 runs. | Only below what they would be with that server away, and it is faulty. So it does no more harm than a dead one. By reading. |

## Healing and space

| suspect | verdict |
|---|---|
| A cluster whose values die every second never says `settled`. | True, and not a bug. `settled` promises that nothing is left to repair, prune or compact. A dead pack's shares are kept for a second, for its readers, and a new one's floor takes about as long to fall, so there is no such moment. The bound on disk use holds without it: `a_trickle_of_writes_does_not_keep_dead_space` overwrites a value five times a second. |
| A full voter can be left behind after the others have filled. | Seen once, and not traced: seed 0 of `servers_with_drives_pass_and_meet_every_fault_of_drives`, on a build shortly before `578a7889`. One voter of three came to need a snapshot during the deletes, and had no room for it, so its clients got no answer. The check demands that the leader leave no further voter behind. |
| A returned server counts as a failure again. | Seen on real servers, for 2 to 3 s, while one still had packs to repair. With two of five wiped, all five briefly showed `recovering`, though they served. That errs on the safe side, but can raise `MajorityLost`. By reading, a server divides its missing packs into gaps afresh at each announcement, and so withdraws claims that are still true. Whoever was forgiven on such a claim owes those packs again. A fix must keep old claims within 16 gaps; none was built. |
| Empty values make a process grow. | Under `bench order` a server rose to 755 MB in 748,000 writes. Bounding the number of written values in memory did not change that, and `ef3e5266` was not compared. |
| A set with a full server never settles. | The same: that server's shares are left to repair. |
| That server stays `recovering` after a restart. | [A bug](availability/full-server-never-up.md), fixed. |
| A server with too little room for one share counts as present, and keeps others `recovering`. | The others [no longer wait for it](availability/repair-waits-for-idle-server.md). It stayed `recovering` itself, which is [fixed](availability/full-server-never-up.md). |
| A full server is forgiven a share on another's false claim. | One false claim does no harm: its maker owes that share, and counts as a failure. Two full servers that excuse each other were [a bug](availability/forgiven-on-a-withdrawn-claim.md), fixed. |
| A full voter never comes back. | Not once it has the room that it asks for. Random runs used to make its disk boundless, and now add just that, once. Few get that far (none of 100 with `--fill`), but `a_voter_with_no_room_for_a_snapshot_keeps_its_index_and_says_how_much_it_needs` always does. It asks for an eighth more than the copy, which covers the rounding to blocks. Deletes alone cannot do if two indexes do not fit, since it would have to destroy its own before it had the other. |
| On disks with no free byte, elections or reclaiming wait for room. | They do once the ballast is spent, or if blocks that are reserved for root swallow what it frees. Neither a vote nor a copy can be made durable without a block. `status` names the wait. We built no further schedule. |
| `a_full_cluster_recovers_though_its_sparse_packs_are_volumes` fails now and then. | It has not failed again, in 142 runs on starved cores and 19 more since. A [bug that would explain it](earlier.md) was fixed before those. |
| Merging or compaction stands still on nearly full disks whose syncs are slow: two tests once ran out of time so. | They were slow, not stuck. With little room a volume is 0.4 MB, so `merging_does_not_fill_disks_that_were_a_third_empty` needs over 200, and with syncs of up to a second they were still being written steadily when its time ran out. In the other, room was being freed every few seconds, and 98% of the goal was reached. |
| Uploads starve each other in little memory, which the simulator's check of progress hid. | The check has overlapping clients again. The starvation did not show in 600 seeds of its old form, nor in `uploads_that_begin_together_in_little_memory_do_not_starve_each_other`. Two other bugs did, and are fixed: in [fan-out](availability/fan-out-over-broken-link.md), and with [the least memory](availability/least-write-memory.md). |
| Six miscoded shares and six servers down make a pack unreadable. | [A bug](availability/many-miscoded-shares-of-one-pack.md), fixed. |
| One server that pings, but does nothing else, stops a drain or the recovery of a lost disk. | It did not show, in 45 simulated runs of two sets of five with 40 small values, one seed each. The leader, a follower or a subscriber had a hung disk, or its lanes for upkeep, reads or writes stalled, singly and together. A drain ended within 9 s, and a wiped voter or subscriber was `up` within 31 s. |
| The limit on records refuses deletes for good, or stops expiry. | It did not show, on real servers whose voters had full disks of 16 MiB. Twelve clients deleted 4,652 keys of 1,000 bytes, halving each request that got 507, and about 125 at once were taken. A lifecycle rule removed as many in a second. Writes resumed after both. |
| A subscriber's feed waits behind repair. | [A bug](availability/subscriber-behind-upkeep.md), fixed. It showed behind merging. |
| Simulator seed 5009584 never settles with `--spoil-tables`. | [A bug](availability/merging-part-of-a-pack-never-ends.md), whose cause is removed. |
| In simulator seed 5100379 with `--fill`, a full voter never came back. | The check was wrong. [That voter](../decisions/simulator.md#a-voter-that-filled-long-before-the-others) had no room for its log, and said so, and went on when it was given some. The schedule adds room only by a figure, which only a wait for a snapshot gives. At `e24a6906` the seed takes another course, and passes. |
| With F down, one server whose link is full fails reads through the others. | It did not show. With two of five down, links of 150 Mbit/s, and 64 or 200 viewers of 8 MiB at one server, all 78 reads through another took at most 1 s. So did all 42 with 12 of 25 down. A server admits only what its link carries in a second. |
| One throttled server makes large reads 50 times slower. | True with packs of 256 KiB, and only a matter of speed. Once the budget for hedges is spent, each pair of packs waits 400 ms, which with the usual packs is still 20 MB/s. No read fails or stands still: `a_download_keeps_moving_beside_a_server_whose_fragments_never_come`. |
| A cluster that has fallen behind collapses, and is slow to recover. | It did not show: `a_steady_load_is_served_promptly_again_after_all_disks_have_stalled`. The simulator has no limit on processors, and the [runs that collapsed](../decisions/spare-segments.md) at 350 MB/s were not repeated, so their cause is still unknown. |

## Disks, directories and drives

| suspect | verdict |
|---|---|
| `drive remove` accepts a drive that is in use, and `drive add` two empty mount points on one file system. | [A bug](data-loss/working-drive-removed.md), fixed. So was [a configuration that lacks a drive](data-loss/drive-missing-from-configuration.md). |
| `drive retire` forgets files that it cannot read. | [A bug](data-loss/retired-with-unread-files.md), fixed. |
| A second path to a drive is opened, and writes footers, before it is refused. | [A bug](data-loss/one-directory-two-stores.md), fixed: the label is reserved first. |
| Aliased paths on NFS or FUSE get past the locks. | [A bug](data-loss/alias-without-locks.md) for a drive and the data directory, fixed. One drive at two paths is caught by its label. Two drives whose `shares/` alone are linked no longer rest on the lock. |
| A bind mount from one drive into another's `shares/` loses data, as links did. | [A bug](data-loss/bind-mount-between-drives.md), fixed. Hard links and moved files do not: each name keeps its bytes when the other goes, and a file with two names is never reused. |
| A disk with a label that was never noted goes unnoticed if it is mounted over a labelled copy. | [A bug](availability/late-label-over-a-copy.md), fixed. It kept a set closed. If the copy's label has been raised to the same number or beyond, the copy is the current disk by [the usual rule](data-loss/used-mount-points.md), and the real one is an old disk. |
| A replaced file is lost if its disk takes no byte and the process ends. | [A bug](data-loss/ended-with-unsaved-file.md) where the server ended the process itself, fixed. Nothing is acknowledged into such a file, since each sync checks its name and fails. |
| An unreadable `identity` stops the server. | It does, with the disk's error, and nothing is changed. That is one faulty server. The error may pass, and the file says whose the directory is and of which generation, so a rejoin must not replace it unread. By reading. |
| After a restart, a forgotten copy on flash displaces the moved one unverified. | [A bug](data-loss/rotten-drive-displaces-repair.md), fixed: whichever copy stays is read first. |
| The runbook for a miscoded share keeps the drives, and so the share. | That step is gone, since [the share is replaced by itself](data-loss/miscoded-share.md) on every disk. |
| Voters on old directories take shares while they do not hear each other. | [A bug](data-loss/old-voters-unheard.md), fixed. So was [pruning on their word](data-loss/pruned-for-hidden-shares.md). |
| Disks are unmounted, or mounted over, on all servers under load. | For `shares/` that was [a bug](data-loss/writes-after-unmount.md), fixed. With `raft/`, `index/` or all of `data_dir` unmounted, nothing acknowledged was lost. Nor was it when five servers lost `shares/` a second apart. |
| Files are replaced by copies again and again under load, as by rsync. | 2,685 such replacements of segments, logs, notes and labels, on three servers at once, lost none of 2,691 values. |
| A mount point hides what was moved there, and not only new values. | Bugs with [a retiring drive](data-loss/retired-into-mount-point.md) and [an old copy of a drive](data-loss/old-copy-of-drive-takes-volumes.md), fixed. |
| Retiring all drives fills the flash. | [A bug](availability/retiring-fills-flash.md), fixed. The free bytes in `disk_full` are those of all the server's disks together. |
| A bad sector in the index, or in 16 files of shares, stops a server for good. | Bugs in [the index and the log](availability/unreadable-index-stops-server.md) and in [the shares](availability/bad-sectors-stop-server.md), fixed. |
| Merging, draining, repair or a cache stores a miscoded share's bytes under a new checksum. | Each gets its bytes through the check against the extent's or the pack's checksum, and a moved extent keeps its own. Only a table of contents is read unchecked, as a hint. In 416 simulated runs on 3 to 25 servers, up to four servers had every share garbled, in any layers, while up to F in all had failed. Values were merged, drained and repaired meanwhile, and every read was right. |
| The scrub does not find a miscoded share. | True, and left so. No wrong byte reaches a client, and the holder counts as faulty whether or not that is noticed, as with rot. The promise to find damage is about stored bytes that change or cannot be read, and these never have: a server computed them wrongly. Unlike rot, though, such a share can stay for as long as nothing uses it. We thought that finding it would take sending every share over the network. That was wrong: [fingerprints do](../decisions/verified-bytes.md), and the scrub now finds it. |
| The notes on drives and in `shares/` doubt a sound cluster, or keep it from freeing space. | Not after 30 kills at random moments of starts, on drives with no free byte, after `chown`, `chmod` and `cp -al` under load, after drives were swapped, moved, replaced and added again, or after upgrades with a disk late. A drive whose `number` had rotted [was frozen](availability/rotten-number-freezes-a-drive.md). |
| Copies that are mounted over all running servers, and then unmounted, lose writes. | They hide what was written to them, which is more than F old disks. Only copies from the same run of the servers took any. One old copy did [harm the real directory](data-loss/empty-manifest-overwritten.md), which is fixed. |
| Two clones of a set of three both yield to their originals. | Nobody can dial either, and the set acknowledged no write while they ran. |

## Voting

| suspect | verdict |
|---|---|
| A voter that wins elections and dies, beside one in a crash loop, blocks elections. One that never recovers makes a failover take 11 s. | [A bug](data-loss/abstaining-blocks-elections.md), fixed. |
| A restart with one slow voter takes 21 s, if another wins and dies. | [A bug](data-loss/brief-leader-doubles-the-wait.md), fixed. |
| An inquirer waits for a tail that a deposed leader has taken back. | It cannot any more, since [no entry is taken back](data-loss/resumed-leader-killed-at-once.md). A log's end goes back only if its disk does. A tail that a voter has only fetched can be lost in a crash, but its owner is asked too, and the deadline covers both (`after_a_crash_that_loses_a_fetched_tail`). |
| The check of entries' contents can still halt a healthy cluster. | No way was found, by reading. It compares only entries that Raft takes for the same, and a leader changes none once it is in its log. Fetched tails, archived pages and compressed rounds keep their bytes, and no restart lets a voter lead twice in one term. |
| The Raft library's `next_idx`. | [A bug](data-loss/late-refusal-moves-a-probe-back.md), fixed. |
| Simulator seed 325 at `80c4248` made no progress under a leader. | Not a matter of voting, and long fixed. It replays at `d04b83c`, which has the same servers. A read waited a second for two slow holders before it turned to the upper layers, and that run's requests timed out after a second. With a shorter wait that read succeeds, and `c1dd48a` tied the wait to the timeout. |
| Simulator seed 2029 at `050a9c8`. | [A bug](data-loss/stale-rejoin-retires-a-found-disk.md), fixed. |

## Uploads in parts, copies, listings, the log and the client library

We read all of the S3 front end, the state machine's writes and queries, the path of a read, the compactor's moves, expiry and the client library. That found bugs in
[a copy onto itself](data-loss/copy-onto-itself-undoes-write.md), [a bucket that takes an open one's name](security/private-bucket-read-as-open.md), [an abort without a key](data-loss/abort-without-key-deletes-bucket.md), [leases](data-loss/lease-ignored.md),
[the log in HTTP/1.0](data-loss/cut-log-looks-whole.md), [a source's conditions](data-loss/second-source-condition-dropped.md) and [the library's ranges](data-loss/backward-range-gets-whole-value.md), all fixed.

We also compared two sets of three servers with a model, over some 26,000 random steps through any server, while the first set's drain was begun and called off again and again. Half of them ran with packs of 64 KiB that were merged after a second.
No server was killed. No answer differed, and deleting everything left no live byte and no pack.

| suspect | verdict |
|---|---|
| Parts that are replaced, left out, empty or copied from a range give a wrong object, ETag or checksum. | Not in 539 completions, each sent twice, with composite and full checksums. Ranges at the parts' edges and `partNumber` agreed too. |
| A completion races an abort, a new part or another completion. | The count of replaced parts and the upload's row decide it in the state machine. Values share no parts or extents, so there are no references to miscount. By reading. |
| An aws-chunked body that is cut short or has a flipped byte is stored. | None of 1,012 was. |
| The four listings skip or repeat keys across pages. | Not with pages of 1 to 3, odd keys, and delimiters of one or two characters. |
| Uploads or lifecycle rules outlive their bucket. | No upload did. An expiry is checked against the rules in force when it is applied. A key or token that is limited to a name does hold in a new bucket of that name, as in S3. |
| The read cache or a slow download mixes versions. | Both name bytes by pack, offset, length and checksum, and a download follows a move only within the same write. By reading. |
| A follower with `op=append` skips an append. | It skips only to a position that was applied before a linearizable read that came back short. By reading. |
| A form that is posted is taken for something else. | It gets 501, and with `?delete` its body is read as XML. By reading. |

## Expiry, caches, followers, credentials and the commands, under faults

A second reader went through routing, authorisation, expiry, the read caches, waiting reads, the client library's retries and the client commands. That found bugs in
[forged tokens](security/forged-token-outlives-its-key.md), [`bucket open`](security/open-prefix-leaves-acl.md), [virtual hosts](data-loss/host-with-final-dot.md), [values without a length](data-loss/unsized-append-is-empty.md),
[`rm`](data-loss/rm-of-empty-key-deletes-bucket.md) and [`get`](data-loss/get-into-closed-pipe.md), all fixed.

We also ran two sets of five servers for 120 s, and two of three for 150 s, with 78 kills and 55 pauses, at most one at a time in each set. Values were merged after a second or two, and the first set's drain was begun and called off at random.
Every answer was checked against the log, and none was wrong. No link was cut, and the log was not trimmed.

| suspect | verdict |
|---|---|
| An expiry deletes a newer version, comes early or never, or follows the removal of its rule. | Not in 867 expiries among overwrites, nor with 102 rules that were removed just as their objects fell due. |
| A completion succeeds beside an abort or a new part, or a refused write takes effect. | Not in 1,734 completions, of which 532 lost such a race. |
| A cache or a cache owner gives old or wrong bytes. | Not in 16,730 reads of keys that were being overwritten. |
| A follower skips or repeats a line. | Four followers and `log tail` had exactly the log's lines in each run. |
| A waiting read misses its put. | None of 1,393 did. |
| `put` fails without saying that it may have happened, or `get` leaves a wrong file. | Not in 514 puts and 1,524 gets. No get failed. |
| A trim makes a follower skip. | The bound is checked in the same state that a page is read from. By reading. |
| Keys, tokens or a bucket's settings are changed from a stale copy. | The state machine decides each, and checks its author again. No command reads a setting in order to write it back. By reading. |
| An unknown sub-resource, a `versionId` or an odd path reaches a more destructive operation. | No further one was found, by reading. A later search found [misspelt parameters](data-loss/misspelt-parameter-widens-write.md). |

## Careless requests, and encoders through balancers and TLS

A third reader went through the front end, the library and the commands, and drove real servers with ffmpeg, the JavaScript SDK and raw sockets. That found bugs in [cut uploads behind HAProxy](data-loss/haproxy-completes-cut-upload.md), [encoders over HTTPS](data-loss/tickets-cut-segments.md),
[missing arguments](data-loss/missing-argument-changes-operation.md), [misspelt parameters](data-loss/misspelt-parameter-widens-write.md), [the library's files](data-loss/library-sends-unsized-file-as-empty.md), [`get`](data-loss/get-does-not-sync.md) and [many headers](wrong-answers/haproxy-refuses-many-headers.md), all fixed.

| suspect | verdict |
|---|---|
| A balancer changes a write's key, condition or bytes, or an odd request makes nginx blame a server. | Not in 2,282 requests with odd paths, hosts, headers and framing, each sent straight and through both. The balancers do take some framing that a server refuses, and drop HTTP's trailers. |
| An empty, repeated or malformed field of DeleteObjects, or a misspelt one in a new key's JSON, widens it. | Each of those we tried was refused, or matched nothing. |
| `rm -r video/$unset`, `bucket expire video "$unset=90s"` and `bucket open --prefix ""` apply to the whole bucket. | They do, and say so. An empty prefix is a valid one, as in S3. |
| `/video/a#1` and `/video/a#2` are one key. | They are, as in any URL: the HTTP library drops a fragment before we see it. Write `%23`. |
| A write is lost if its encoder resets the connection just after its last byte. | It can be, in the encoder's kernel or in HAProxy, and more often since HAProxy passes it to itself. No part of it is stored, and it was not acknowledged. That is no bug: a reset is how TCP aborts, and promises no delivery. ffmpeg resets only if it has left something unread, which is [a known issue](wrong-answers/unread-answer-cuts-last-write.md) with `-http_persistent`. |

## Variations on fixed bugs

These were run on real servers. They found bugs in [`cluster recover`](backups/recover-counts-old-indexes.md), [tokens](wrong-answers/fast-clock-lengthens-token.md) and [drains](availability/drain-fails-uploads.md).

| suspect | verdict |
|---|---|
| F wrong clocks in each set misdate a write or end a token early, beside restarts, pauses and cut links. | Not in 19,000 requests, with errors of 12 minutes to 300 years. A server does panic in its HTTP library if its clock is before 1970 or after 9999, which Linux does not allow. |
| A date goes back through a copy, a completion, a bucket that is made again, a restart or a recovery. | It did not. |
| A waiting read outlasts its right in another way, or through a second set. | None of 25 kinds of read did, through servers that were paused or cut off. |
| Another kind of request, abandoned, unread or kept open, shuts other clients out. | Not with listings of uploads or versions, reads of the log, copies, slow bodies or pipelines. |
| Slow uploads into another set fail when its servers are restarted, paused or wiped. | None did. |
| The second look at the disks, the numbers on drives, a drain's wait or the check in `cluster recover` breaks something ordinary. | Only [under a flood](availability/flood-blocks-may-stop.md). The runbooks for drives worked, also after an upgrade, as did `may-stop` and drains under load with servers down. `touch`, `chmod`, `cp -al` and `tar` on running servers failed no request, and `cluster recover` found nothing to do after any of six kills of all voters. |

## Flipped bits and old disks, in format 11

| suspect | verdict |
|---|---|
| A bit that flips in a small PUT before its first checksum is stored, if the client sent no digest. | It is, and [in any design](../decisions/verified-bytes.md#what-no-check-can-cover): the server then has just what a client that sent those bytes would have given it. |
| A ranged hit in the cache is served wrong if the flip follows its check. | The same: some check is the last. Nothing stored changes. |
| Old values of several extents gain hashes without a check against their ETag. | They do, and [that changes no answer](../decisions/verified-bytes.md#choosing-among-candidates). By reading. |
| A flip in a move's verifier is blamed on the mover. | It was. [A second opinion](../decisions/verified-bytes.md#a-second-look) now decides. |
| A hot backup that lacks only the last 0.1 s goes unnoticed if no later batch was written. | Only if more than F voters are restored from it, which is beyond the promises. [Those disks are the same as after a crash before the commit](../decisions/history-stamps.md#what-is-left). By reading. |
| A crash just after an overruled voter truncates its log forgets that tail. | [A bug](../decisions/overruled-voters.md#the-note-comes-first), fixed. |
| Stalled downloads get a lone reader `SlowDown` on a starved machine. | [A bug](data-loss/lone-read-shed.md), fixed. |

## Left open with format 11

None of these has a test. They were found by reading, unless a row says that it was seen.

| area | suspect |
|---|---|
| encoders | Seen once in five freezes, and not traced: with the leader of 25 newly started servers on three cores frozen, writes through `front` [waited up to 2.4 s](../decisions/frozen-servers.md). Through nginx, with three servers, they took up to 21 s. |
| backups | The client holds all keys in memory. [Five other suspects](../decisions/backups.md#five-suspects) have been settled, with tests. |
| recovery | A list in `revocations/` that is put back from an older copy is trusted. A fork that halted an earlier release, and is settled by hand after the upgrade, suspends nothing. |
| voting | A naming [can still wait 5 s](data-loss/namings-wait-for-known-faults.md), and two of those after an inquiry of 10 s would pass 20 s. |
| applying | DeleteBucket scans up to 200,000 rows of tokens, and the first record of format 11 up to two million lines of history, on the thread that applies. |

## Left open with level 14

None of these has a test that is expected to fail. [The searches](../runs/searching-level-14.md) saw them on real servers, unless a row says otherwise.

| area | suspect |
|---|---|
| clocks | A lone server with a slow clock accepts the replay of a signed request that is as old. |
| dates | Until a cluster is raised from level 12, the date of an expiry's marker can change. |
| catching up | `cluster recover` holds a backlog in memory, at about 100 bytes a write. A snapshot should still never end below about 0.9 Mbit/s. |
| slow links | At 100 Mbit/s, boto3 runs out of retries on an old value of 96 MiB, with either build. Below about 15 Mbit/s no probe of the link ends. |
| fronts | By reading, a form that has got 503 is not called off, since its credential and key are in its body. Nor is a write whose token or temporary key has ended meanwhile. Under a crowd of 1,500 on the ordinary port, 34 writes with tokens whose clients had hung up were never stored, which was not traced. By reading, a put that a full queue in the kernel has dropped [can come again after a later one](../decisions/line-at-a-front.md#a-short-queue-in-the-kernel), and a restarted encoder's put passes a playlist that a full spool holds back. |
| overload | On slow disks the rate [halves after 10 to 15 s](../runs/overload-at-twice-the-peak.md#slow-disks). Five elections under overload, with old volumes or 12 of 25 down, were not traced. A server that is far behind refuses the parts of one upload as if they were repeats: 394 of 600. In 2 of 70 seeds of the simulator, a crowd [is served slowly for over 15 s](availability/standing-queue-passes-for-a-slow-disk.md) after all disks have stalled. |
| followers | An undated run that is shorter than the last, and comes and goes while `join` is paused, is left out in silence. After `append_list` and a kill of `join`, an old run's last file stood for a failed upload. One of 54 clips of random histories had an extra segment. Each was seen once. By reading, `record` refuses the first files of an intro of several segments. |
| backups | A bucket that `f2a1a64e` restored together with others, and that was then deleted, [comes back](backups/deleted-bucket-returns-after-a-stage.md) after a trim. By reading, a mirror that lags renews its marks when it stops, perhaps beyond a new bucket's creation. |
| encoders | A token's last put of 1 MiB on a kept connection is lost if its client closes with answers unread, as with `f2a1a64e`. It was not acknowledged. |
| customers | By reading, empty parts, headers and tags count against no quota in bytes, and forged writes can push real encoders out of the tables of recent keys and challenges. Each write wakes all idle followers of the log. |
| forms | The holder of a presigned PUT can test a guess of the value with `If-Match`. |
| bills | A bucket's next owner goes on from its series, and a stop loses the counts since the last scrape. |
| damage | Seen in 3 of 120 seeds of the simulator. Among three servers, a pack with changed dead bytes wins over the original, after the third has been repaired. By reading, their holder has pruned its upper layer before its audit, which leaves a tie. No live value changes. |
| uploads | A CreateMultipartUpload that is repeated with its write id, after the upload has ended, gets an id with another secret. The upload is begun once, and the secret ends with it. |
| applying | Deleting the bucket of 170,000 tokens stopped all writes for 1.3 to 1.6 s. |
