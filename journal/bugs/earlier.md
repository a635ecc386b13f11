# Bugs

**What holds now.** Each item says what was wrong, how it was found, and which test now guards against it. An item
describes the code of its time, so the mechanism that it names may have been replaced since.

- **A leader with a stuck disk led for ever** (review). Its followers committed without it, so Raft
  saw nothing wrong, but it applied nothing: a wiped server was never seated, and the leader's log
  could not be compacted. It now resigns after ten seconds. No seed found this, since their faults
  end sooner. Test: `a_leader_whose_disk_stays_full_does_not_keep_a_server_from_rejoining`.
- **No read was answered over slow links** (review). A request for a read index takes two round
  trips, and was abandoned after a fixed 500 ms, every time. The wait now follows the answers. Test:
  `reads_are_answered_over_slow_links`.
- **A presigned URL's `X-Amz-Content-Sha256` was accepted and ignored** (review), so the URL stored
  any body. Test: `a_presigned_url_binds_the_body_whose_hash_it_names`.
- **A lost disk that was found again could not bring the cluster back** (real processes). With 13
  disks emptied, the leader led for another second, and put their rejoin records in its log. When one
  of the disks was put back, the new majority committed the record that deposed that very server,
  which left 12 voters for good. A rejoin is now proposed only after a majority has confirmed a read
  index. Test: `an_empty_directory_without_a_majority_does_not_remove_its_server_from_the_voters`.
- **A small disk that filled up stayed full** (five servers on 128 MiB of tmpfs each). After every
  other value was deleted, freeing a 64 MiB segment meant copying 32 MiB into a reserve of 16. The
  copy took the last free block and never ended. A segment is now at most a thirty-second of the
  file system. A quota had hidden this, since copying ignores it. Test:
  `disks_that_fill_up_recover_though_no_file_of_shares_dies_whole`.
- **A value with too few fragments left was blamed on slow servers** (real processes). The 503 now
  says that the value exists and what is missing. Test:
  `a_value_with_too_few_fragments_left_is_unavailable_and_not_absent`.
- **A batch whose values overlapped was applied** (fuzzing records). Its pack then counted more live
  bytes than it had, and a count that overflowed would have stopped every voter. No gateway makes
  such a batch; it now does nothing. Test: `a_batch_whose_values_overlap_does_nothing`.
- **Two sound servers of three could never elect a leader again** (simulator, one seed in 1,900).
  Raft's commit index is not written by itself, so after a power cut the voters forgot that a swap of
  incarnations had ended. They then needed a majority of the old voters too, and a second disk had
  been lost since, on the rejoined server's word that it was up. A change of membership now forces a
  checkpoint, and a server is up only once that is durable. Test:
  `a_rejoined_server_that_says_it_is_up_makes_a_majority_after_a_power_cut`.
- **A follower panicked if it stood for election just after a snapshot** (simulator, within 20
  seeds). Raft was told that the snapshot was applied only when an entry followed it. Test:
  `a_server_stands_for_election_with_nothing_after_its_snapshot`.
- **Reads and repairs that needed whole shares each took a second** (simulator, one seed in 40,000).
  They first waited for a fragment from a server that was known to be away, if it had gone quiet
  instead of refusing. Test: `a_read_of_whole_shares_does_not_wait_for_a_server_known_to_be_away`.
- **With too many disks lost, the status often blamed the network** (simulator). A wiped server did
  not ping while it waited for an answer to its request to rejoin, so it seemed to be down. Test:
  `a_learner_that_is_left_alone_keeps_saying_that_the_other_disks_are_lost`.
- **A learner believed in its leader for ever, and so reported no problem** (simulator). Our first fix
  asked whether that server was alive; a later seed had it alive and deposed. A learner now forgets a
  leader that is silent. Test: `a_learner_stops_believing_in_a_leader_that_has_stepped_down`.
- **A server that talked but could not hear was waited for** (simulator, seed 87 with 25 servers).
  Its pings made it seem alive, so every read that needed whole shares first waited for its fragment,
  and ran out of time. A peer now counts as alive only if its pings echo ours. Test:
  `a_read_of_whole_shares_does_not_wait_for_a_server_that_talks_but_cannot_hear`.
- **Sparing a strained server could stop all writes** (review). If F others pinged but took no
  shares, every attempt left out the one server that would have completed the cover. Only the first
  attempt now spares anyone. Test: `a_slow_server_is_not_avoided_when_a_write_needs_it`.
- **A strained leader could try for ever to hand over to a server whose log was stuck** (review).
  It takes no writes during an attempt, and by default the next began on the tick that ended the
  last. The heir must now have all that is committed, and attempts are eight election timeouts apart.
  Test: `a_slow_leader_does_not_hand_over_to_a_server_whose_log_is_stuck`.
- **Damage to the identity file showed only at a restart** (review), when it might have cost many
  servers their votes at once. It is now read every five seconds. Test:
  `rot_in_the_identity_is_found_while_running`.
- **A follower whose Raft log hung, but whose index did not, took entries without bound** (review).
  The limit waited only for checkpoints, which can now be ahead of the log. Test:
  `a_follower_whose_log_hangs_drops_entries_although_its_checkpoints_keep_up`.
- **An early fetch of the wrong version was left suspended** (review), holding its memory and its
  place in the cache until the right version had been fetched. Test:
  `an_early_fetch_of_a_replaced_value_gives_up_its_memory_before_the_right_one_is_fetched`.
- **A server that stayed strained was never repaired** (review). One that is always slow or far away
  kept the cluster from settling, and after losing its disk counted as a failure for good. It now puts
  off repairs only while clients write and it owes nothing. Tests:
  `a_server_that_stays_slow_gets_its_shares_once_writes_are_quiet`,
  `a_server_that_stays_slow_recovers_a_lost_disk_though_writes_go_on`.
- **A pause or a jump of the clock could stop a server's compaction for hours** (simulator, two seeds
  in 6,000). The compactor rests four times as long as it took to plan, and took the gap for planning.
  The rest is now at most 20 s. Test:
  `compaction_goes_on_after_the_clock_has_jumped_in_the_middle_of_a_round`.
- **A deposed leader that woke from a pause deposed its successor** (pausing the leader on 25 machines:
  each pause cost two or three elections). It answered the thousand heartbeats in its socket, and Raft,
  not yet knowing where its log ended, sent it a megabyte for each answer. Such answers now count once a
  tick. Test: `a_deposed_leader_that_wakes_is_not_sent_the_log_once_for_every_heartbeat_that_it_missed`,
  which sends 32 MB without the fix and under 1 MB with it.
- **`SlowDown` at 70% of the best load** (the same runs: 6 to 27 in 11,000 writes). A server that is
  short of work clears it slowly, so one channel's burst looked like a long backlog. Nothing is now
  refused unless some request has really waited.
- **A gateway that woke from a pause could answer 507, "full", with room on every disk**
  (`gateways_pause_in_the_middle_of_writes_and_leave_no_orphans`, which failed once). It saw too few
  servers to take shares, looked again and saw a majority alive, and blamed the disks; their pings had
  arrived between the two looks. Nothing was stored. Both counts now come from one look at each server.
  It takes two threads, so the simulator cannot show it, and that test does so only by chance.
- **A subscriber that doubted its relay while an errand was waiting froze for good** (the tests of several
  sets: four of sixteen hung, with one server that no longer answered even `health`). It took a lock that
  it already held. Test: `nothing_is_lost_when_every_set_is_killed_under_load`.
- **507, "full", with one of three sets empty**
  (`values_are_refused_for_lack_of_space_only_when_every_set_is_full`, in one run of two). A gateway
  waits for news of other sets only if its own can take nothing. A nearly full set goes in and out of that
  state as it prunes, so a pack could be placed at home and refused there. Such a pack is now placed again.
- **A server that was down when its set was removed never left** (simulator, 19 of 300 seeds of three
  sets). It waited for F peers to clear its disk, and they had gone. A starting subscriber now also asks
  a voter whether its set is still there. Test:
  `a_server_that_was_down_when_its_set_was_removed_leaves_when_it_starts`.
- **One lost message stopped a subscriber's compaction, or a drain, for ten minutes** (simulator, 4 of
  2,000 seeds). A reading of the whole index was waited for as long as the largest could take. The wait now
  starts at 4 s and follows what such readings have taken. Test:
  `a_drain_goes_on_though_its_questions_about_the_index_were_lost`.
- **A late copy of the record that opens a guest session opened one that nobody owned** (simulator, 1 of
  300 seeds). The host's fencing of idle guests closes it. Only the seeds test this.
- **A subscriber stayed with a relay whose disk was full** (simulator, about 1 seed in 500). That voter
  passes every probe, and applies nothing. The wait for a current excerpt did not count towards being stuck,
  and a write that timed out before its errand did raised no doubt. Test:
  `a_subscriber_that_starts_leaves_a_relay_whose_disk_is_full`. Such a relay also kept telling a new set
  that it had not enlisted (1 seed in 3,500); after one such answer, only a current one is taken.
- **Paused downloads made a server refuse other reads** (review). What a download fetched ahead was polled only
  when its client read. So it kept its place in the backlog for as long as a player paused, and 8 MiB of that,
  or three such downloads of large values, was enough for `SlowDown`. Fetching ahead now has tasks of its own.
  Test: `paused_downloads_hold_no_admission_permit`.
- **A slow download of an object of over 256 parts was cut short** (review), for the same reason: the lookup of the
  next parts stood still while its time ran out. Test:
  `a_download_that_pauses_while_its_next_parts_are_looked_up_goes_on`.
- **Every `Tidy` record read 1,024 rows of history, even with none to remove** (review). That was little until
  DeleteObjects and expiry made rows of up to a megabyte, and freeing parts made such records common. Scans are now
  lazy, and stop at 4 MiB. Test: `trimming_reads_only_the_history_that_it_removes_and_a_few_megabytes_at_a_time`.
- **Expiry and trimming bounded their records in values, and not in extents** (review), so one record could free
  millions of packs while every write waited. Tests: `large_objects_expire_a_few_to_a_record`,
  `large_appends_are_trimmed_a_few_to_a_record`. DeleteObjects did the same, and [now queues](../decisions/everyday-s3.md#deleteobjects-is-one-record)
  large values for a sweep. Test: `large_objects_that_go_in_one_record_are_freed_a_few_to_a_record`.
- **Nothing limited the number of buckets** (review), though a subscriber is sent them all in one frame. At a projected
  470,000 long names none could have followed or started. There may now be 10,000. Test:
  `the_catalog_holds_ten_thousand_buckets_and_no_more`.
- **A stranger could read what was written after a bucket was closed** (review). A GET was allowed when
  its head arrived and carried out when its body had, which could be hours later. The same outlasted a
  presigned URL. A GET or HEAD may now have no body. Test:
  `a_stranger_cannot_keep_a_read_waiting_until_the_bucket_is_closed`.
- **A stranger could have 4 MiB held for each connection** (review), as the body of a read of an open
  bucket, or of any request that they had a URL for. Only operations that take a document get room for
  one. Test: `a_url_for_a_request_without_a_body_does_not_buy_memory`.
- **A stored web page shared its origin with the status page** (review). Anyone with a token could store
  a script that would read the status and metrics as the operator who opened it. Such pages are now
  sandboxed. The test looks at the header; no browser was tried. Test:
  `an_object_that_could_be_a_page_does_not_share_the_status_pages_origin`.
- **Creating an open bucket again as `private` succeeded, and left it open** (review). It is now a 409.
  Test: `an_open_bucket_is_not_said_to_have_been_made_private`.
- **`Transfer-Encoding: gzip, chunked` stored the compressed bytes as the value** (review). Test:
  `a_transfer_coding_that_is_not_undone_is_refused`.
- **A large PUT whose set filled under it waited 8 s for a 503** (review). All its packs must lie in one set, and it
  kept offering the next to that one. It is now refused at once if a new attempt would go elsewhere. It still has to
  be sent again. Test: `a_large_put_whose_set_fills_is_told_at_once_to_try_again`.
- **A resumed `cluster up` gave clients a revoked key** (review). It wrote `cluster.json` anew, from the founding key.
  Test: `up_resumes_with_the_key_that_replaced_the_founding_one`.
- **`status` named no problem when a set other than the first had lost too many disks** (review). Its empty servers
  rejoin, since the voters have a majority, and so did not look diskless. Test:
  `a_set_that_has_lost_too_many_disks_says_so_until_its_values_are_given_up`.
- **A log smaller than the gap between checkpoints let writes through only every five seconds** (seed 70,014,046 at
  `8d67729`). A follower takes no entries once its log is four times `log_keep_bytes`, and can drop none until a
  checkpoint. But a checkpoint came only after `checkpoint_bytes` or five seconds. With the first far larger, the retries
  of stalled requests filled the log again as soon as it had room, and one gateway had no write answered for a minute.
  Nothing was lost, and the defaults (64 MiB and 8 MiB) are the right way round. A checkpoint is now also due when the
  entries since the last would fill the log. With that rule switched on only in mid-stall, the same run recovers. Test:
  `writes_do_not_wait_for_a_checkpoint_when_the_log_is_smaller_than_the_gap_between_two`.
- **What a failed sync had lost came back at the next start, and was believed** (review). Linux keeps the pages that it
  could not write, and marks them clean. The server stopped as it should, but once restarted it read them, synced without
  error, and took them for durable. `MemoryDisk` forgets such bytes at once, so no seed could show this. We reproduced
  it by hand with the Raft log, on ext4 over a loop device whose backing store filled for a moment. The log opened with an
  entry that was gone after a remount; with one more commit on top, it was damaged. Shares are recovered in the same way.
  A failed sync now drops the file's cached pages. In the same trial, eight times of eight, the log then refused to open,
  with `EIO`, and after the remount it was sound. A process that is killed between those two calls still leaves the pages.
  [That was closed later](../decisions/unreadable-shares.md#a-failed-sync). Test: `what_is_read_after_the_cache_is_dropped_comes_from_the_device`.
- **Under steady writes, the index's scrub never came back to old tables** (review). It went through them in the order
  of their ids, and began again only on reaching the newest, which kept moving away. So it stopped reading just those
  that no compaction reads either. It now goes from the newest to the oldest. Test:
  `the_scrub_returns_to_old_tables_though_new_ones_come_faster_than_it_reads`.

## In the handling of failing disks

[The design that mends these](../decisions/unreadable-shares.md) has its own entry.

- **A passing read error deleted intact shares** (outside testing). Any error but a lack of descriptors or memory counted as
  rot, and rot was freed at once. Tests: `reads_that_fail_on_every_server_lose_nothing`,
  `reads_that_fail_while_every_server_starts_lose_nothing`, `wrong_permissions_on_every_server_lose_nothing`.
- **A missing file's name was given to a new segment,** so one of the two was lost when it came back (review). Intact upper
  layers were freed too, when the file with the layer below them was missing. Test:
  `files_that_were_missing_at_the_start_are_taken_back_beside_the_new_ones`.
- **A server served another cluster's shares** (outside testing). Pack ids repeat from one cluster to the next, and nothing
  else was in a checksum. Another server's Raft log was accepted too. Test:
  `the_files_of_another_cluster_or_server_are_refused_and_left_alone`.
- **A value that failed its checksum got 503,** though other shares would have given it (outside testing). Test:
  `a_value_that_fails_its_checksum_is_read_from_other_shares`.
- **A kill just after a failed sync left lost bytes believed durable** (outside testing). Tests:
  `a_share_whose_sync_failed_is_not_believed_after_a_kill`, `a_commit_whose_sync_failed_is_not_built_on_after_a_kill`.

**Snapshot rows out of order made the follower panic** (outside testing). Rows that could not be decoded, or a head with an
impossible membership, were not checked either. Each table is now checked before it is installed, and a bad one ends the pass.
Tests: `a_senseless_snapshot_is_refused_and_a_sound_one_is_fetched`, `a_table_whose_keys_do_not_ascend_is_refused`.

**The index trusted whatever directory it found** (review). It committed checkpoints into an empty mount point, removed files
as it opened, and emptied another cluster's directory in a rejoin. [The entry](../decisions/index.md#files-that-are-missing-old-or-foreign)
lists the changes. Tests: `no_checkpoint_is_made_in_a_directory_that_has_been_swapped`,
`tables_that_the_manifest_does_not_name_stay_until_the_index_is_in_use`, `another_servers_files_are_refused_and_left_untouched`,
`a_replaced_index_is_kept_through_any_crash_until_it_is_given_up`.

**An empty server with another's `index/` used up 25 incarnations in ten seconds** (simulator). Each rejoin was admitted, and
then refused to replace the index. It now looks first. Test: `a_voter_that_has_only_anothers_index_does_not_ask_to_rejoin`.

## In the load generator

All four were found by review.

- **Servers could have disagreed about the order of two overlapping writes, unnoticed.** Both stayed legal answers until
  the next write, even after a read had shown which had won. Nor did a 404 rule out the value before it, if the delete had
  not been acknowledged. Runs before this fix did not check either. With it, three runs of `overwrite --reads 1` on 25
  servers, one with the leader paused and two others killed, had no wrong answer in 51,000 reads. Tests:
  `once_a_read_has_shown_the_order_of_overlapping_writes_it_stands`, `a_value_that_was_seen_to_be_deleted_may_not_come_back`.
- **A failure outside the measured window was missing from the report.** A segment of `live` that was acknowledged in the
  warm-up, or just after the window, and then got only 503s, showed only in the progress lines and the timeline. (A trial of
  `live-search` was stopped by it.) So "no request failed", of earlier runs, may speak of the window alone. Such
  failures are now counted apart, and the limits are judged as before. Test: `failures_outside_the_window_are_reported`.
- **`limits_met` was true when values could not be read back,** though the exit status was 1. Test:
  `values_that_cannot_be_read_back_miss_the_limits`.
- **Shards of `live` with different durations were merged,** and met the limits at a rate that had been offered for only part
  of the time. Test: `shards_of_live_video_that_ran_for_different_times_are_not_merged`.

## Found by the last checks

**An encoder's empty write was dropped if it had already hung up.** The suite failed once on a loaded machine. With the
request and the close both waiting, the HTTP library ended the connection before it had polled the handler, and the handler
took the write on only when first polled. Nothing had been acknowledged. By hand, 91 of 200 such writes were lost, and none
with a body; now none of either. Test: `an_encoders_write_is_made_though_it_hung_up_before_the_server_looked`.

**A replaced server tried to start as its own successor.** In the audit of seed 302, the old machine woke, saw that its seat
had a later incarnation before any peer had refused it, and restarted. `cluster replace` had rewritten the very files that it
ran from, so it read its successor's, and exited with status 1 since the port was taken. A server now stops, and does not
restart, when the catalog shows a later tenure for its seat. That alone would not do: a successor's tenure is recorded only
after its incarnation, and a restart has other causes too. So a server also hands its tenure across the restart, and stops if
its files then give a later one. Tests: `a_machine_does_not_try_to_win_its_id_back_from_a_later_cert_version`,
`a_replaced_server_that_restarts_itself_does_not_become_its_successor`.

**CreateBucket with `public-read` opened an existing private bucket** (outside testing). rclone sends it before each upload.
The ACL is now part of the one record that creates a bucket. Tests: `creating_a_bucket_again_does_not_open_it`,
`rclone_copying_one_public_file_does_not_open_a_private_bucket`.

**A revoked admin key finished requests that it had held open** (outside testing), and so issued its own successor. Every
administrative record now [names its key](../decisions/administration.md). A long copy also outlasted its key. Tests:
`a_request_that_is_held_open_while_its_admin_key_is_revoked_changes_nothing`, `a_copy_that_outlasts_its_key_stores_nothing`.

**CDATA, stray text and partial numbers in XML were misread** (outside testing), which expired whole buckets and deleted the wrong
keys. Documents are now [read strictly](../decisions/strict-xml.md). Tests: `a_lifecycle_rule_is_not_widened_by_ignoring_part_of_it`,
`delete_objects_removes_the_key_that_it_names_and_no_other`, `json_that_gives_a_field_twice_is_refused`.

**A 304 lacked the sandbox of the page that it stood for, and no answer sent `nosniff`** (outside testing). Also, any process or
proxy on a server's machine could see the status page of a production cluster. Tests:
`a_304_is_confined_like_the_answer_that_it_stands_for`, `no_answer_lets_a_browser_guess_its_type`,
`loopback_may_watch_without_a_token_only_under_cluster_up`.

**One client could exhaust a server, or lock the others out.** XML bodies, listings and pages of the log were outside every
budget. Idle connections used up the descriptors, and the server stopped when it next opened a file. Configuration went
through Raft before its size was checked, `s3s` logged malformed bodies whole, and the work of a CORS preflight had no bound.
Slow uploads and forged requests could keep all of the memory that was meant for their kind. Outside testing found these;
[the entry](../decisions/exhaustion.md) has the figures. Tests: those in `tests/cluster/exhaustion`.

**One old disk lost acknowledged writes with every server up** (outside testing). Its peers had forgotten its last second in their own
crash, and it made a majority with the twelve that had been away. A flipped bit at the end of the Raft log did the same.
See [restarts](../decisions/restarts.md). Tests: `an_old_disk_cannot_elect_a_leader_that_lacks_committed_entries`,
`a_lost_end_is_damage_where_the_log_can_tell_it_from_a_torn_write`.

**The true history was then overwritten, or left failing `health`, while `status` said `settled`** (outside testing).
See [histories that diverge](../decisions/divergence.md). Test: `summaries_compare_as_the_whole_logs_do`.

**One start without `index/` deleted every voter's identity** (outside testing). Nothing is now removed before a successor has been
committed. Test: `a_directory_is_kept_until_its_successor_is_committed`.

**A found disk was still deposed by its own earlier request to rejoin** (outside testing), although this list had that as fixed. The
first fix delayed the record until there was a majority, and the found disk was what made one. A former incarnation now votes for as
long as it is needed. Test: `a_directory_is_kept_until_its_successor_is_committed`.
**Uploads that declared 4 MiB and sent one byte kept an idle server overloaded,** since memory and a place in the backlog
were given on the client's word ([more](../decisions/exhaustion.md#uploads-that-are-declared-and-never-sent)). Test:
`uploads_that_are_declared_and_never_sent_do_not_block_other_writes`.

**A vote that an old disk had forgotten still elected a leader** (review, then the simulator). The voter restarted while the election
was open, and helped the last leader to commit. Votes now name the runs that their senders know; see [restarts](../decisions/restarts.md). Test:
`a_vote_that_an_old_disk_has_forgotten_does_not_elect_a_leader`.

**A rejoin overwrote a volume of another cluster or version that was mounted late** (review, then the simulator). A directory's origin
was checked once, on the empty mount point. It is now checked at every load, and again before anything is replaced. Tests:
`a_late_volume_of_another_cluster_is_not_overwritten_by_a_rejoin`, `a_late_volume_of_another_version_is_not_overwritten_by_a_rejoin`.

## Found on full disks

[Voters that fill](../decisions/full-voters.md) has the whole story.

- **Keys filled the voters' disks, and then reads and deletes stopped too.** Tests:
  `empty_objects_are_refused_in_time_and_deleting_them_makes_room`, `keys_whose_values_go_to_another_set_are_refused_in_time`,
  `deletes_of_keys_that_do_not_exist_cannot_fill_the_reserve`.
- **Compaction needed room for a whole level, so deleting from a full index freed nothing.** Test:
  `scattered_deletes_empty_an_index_that_nearly_fills_its_disk`.
- **An idle voter kept the tables that compaction had replaced open,** and so kept their room. Test:
  `voters_that_fill_serve_reads_and_deletes_and_recover`.
- **A disk that filled during a snapshot** stopped the server, or had it pull the snapshot again and again without saying why. Tests:
  `a_server_that_fills_during_a_snapshot_waits_and_says_why`, `an_install_that_found_no_room_can_be_repeated`.
- **The leader's uncommitted log had no bound.** Test: `the_leaders_log_stays_bounded_while_a_majority_cannot_write`.

**One old disk outvoted volumes that were two seconds late** (review, then the simulator). A voter without a disk counted as failed at
once, while one that was switched off got 5 s. Both now get 5 s. Test: `an_old_disk_does_not_outvote_volumes_that_are_a_moment_late`.

## Found by assertions and garbled frames

**A lone server aborted if its disk hung for ten seconds.** It resigned as leader, stood again, and won at once, with
entries still on their way to disk. The Raft library asserts that a new leader has none. A voter now stands only when its
whole log is durable. Test: `a_lone_server_outlives_a_disk_that_hangs`.

**One wrong number in a peer's frame could abort a server,** in the Raft library, the gateway or the ledger.
[Assertions](../decisions/assertions.md) lists the causes. Test: `no_server_panics_whatever_its_peers_say`.

**The tests ran a server that had the simulator's flaws built in,** though none was planted.
[One test command](../decisions/test-command.md) explains how. Test: `a_build_of_the_whole_workspace_has_no_flaws_unless_it_asks_for_them`.

**The frame fuzzer halted its own cluster,** in three runs of eleven. It sent made-up histories from a voter's seat that it
took to be harmless, and the voters rightly stopped. They now come from a server of another set, which must be ignored.

## Found by the aimed schedules

**After a fork, the second history could not be kept.** When the sides met, the old disk that had caused the fork was
recognised before any history was compared, and was marked as outdated. That left its side one vote short (20 of 600 seeds).
A voter that learns of a fork now removes the mark. Test: the simulator's fork ending.

**A fork was reported before it was durable.** After a power cut a millisecond later, one side went on serving (2 of 2,000
seeds failed on this gap). The status now says `diverged` only once the note has been saved. Test: the same ending.

**A former incarnation was elected, and panicked.** Its disk was found while its successor was being seated. It won an
election just before it applied its own removal, and the Raft library then failed to find its own progress (1 of 2,500
seeds). It now steps down. Test: `a_former_incarnation_that_is_elected_steps_down_when_its_removal_commits`.

**A forwarded write was refused as `full` and took effect all the same** (the simulator, 2 seeds in 1,000, before it was merged). Its packer was
late, and the gateway's own copy found no room. The gateway now commits a refusal under the write's number before it says so.

**The simulator's budget excused a loss to one faulty server** ([more](../decisions/aimed-faults.md#counting)). It counted every peer that an old disk could not hear.
Tests: `the_fewest_servers_that_explain_the_broken_pairs_are_counted`, `an_old_disk_that_hears_no_holder_loses_nothing`.

## Found by a stricter check of full voters

**A follower whose log was full stopped serving reads once it missed an entry.** Its refusal of the next append waited for its
disk, so the leader never sent what it lacked. With that fixed it got one more append and no other, since the leader began each
at the same place, and Raft ignores one that begins before the commit index. Refusals now go at once, and the committed part of an
append is skipped. Test: `a_follower_that_can_write_nothing_serves_reads_after_it_has_missed_entries`, which fails without either.

**Such a follower used up the other voters' ballast.** It never saw its session open, so it asked again every four seconds, and
each repeat was logged. A leader with no room now drops the repeats. Test: the simulator's `--fill`.

**Three superseded voters kept 25 from electing a leader.** With no leader to admit them, each gave up its disk for 5 s, took it back, and began again.
Each turn counted as a return from being down, so candidates waited for it afresh, and never reached the limit of 30 s. The wait now goes on from where it was
while a peer can be heard. That rule has since [been replaced](../decisions/recovering-before-voting.md).

**Repeated proposals piled up while the leader waited for full followers,** and all the copies entered the log when it gave up waiting.
Six deletes then left three of seven voters behind, with no room for a snapshot. A leader whose log may not grow now keeps one copy of each.
Test: the simulator's ending with full voters. Voters can [still be left behind](../decisions/full-voters.md#what-is-still-open) by records that differ.

**The leader stopped waiting for followers as soon as a snapshot would fit on the majority's disks.** One with more garbage was
then left behind with no room for it. There is now a margin of half the index. Test: the same.

**A voter that rejoined while the voters were full could cut history too far** once it led, since it had measured the history to
keep before its snapshot came. It now measures when it leads. This was found by reading.
**A subscriber on a former incarnation's disk said that it was up.** It looked for a successor only in updates, and not in the state
that it had loaded at its start, so it ran until the next record was ordered.
Test: `a_subscriber_on_the_disk_of_a_former_incarnation_never_says_that_it_is_up`.

**An import crowded out live video, and was itself refused,** since both shared one queue. Bulk writes now [wait and yield](../decisions/admission.md).
Tests: `bulk_writes_queue_where_others_are_shed`, `an_import_that_queues_yields_to_another_gateways_live_writes_for_as_long_as_they_last`.
**A wiped server never finished recovering while another voter had no room for a snapshot** (1 of 1,000 seeds). That voter took shares,
so repair counted on it and fetched one layer too few. But it could not follow the pack table, so it vouched for nothing and the floors
never fell. It now counts as absent. Test: the simulator's ending with full voters; it has no story of its own.

**A layer that was unreadable at a start could be overlooked, and then freed with its segment** (1 of 1,000 runs of the share store's model
with small segments). Later looks at the segment skipped the extents already found, by their offsets, but an empty layer has the offset of the
next one. Test: `a_layer_that_is_found_late_is_not_mistaken_for_the_empty_one_before_it`.

**A garbled ping could make a starting voter panic** (1 of 3,000 seeds with `--garble`). The start-up check adopted its peers' highest term
without a bound, and the next election overflowed it. Pings no longer carry a term.

**A learner reported no problem although more than F disks were lost** (1 of 300 seeds). It had just installed a snapshot, and took its
deposed sender for the leader. Lost disks are now reported whoever seems to lead. Test: `too_many_lost_disks_are_reported_though_a_leader_is_still_believed_in`.

**One voter's index grew a third larger than another's, and so keys were refused early** (`--fill`, seed 50069). On a very small disk a table of one long
key did not count as small, so compaction never joined such tables ([more](../decisions/full-voters.md#keys-that-were-refused-too-early)).
Test: `long_keys_that_come_one_at_a_time_do_not_each_keep_a_table_on_a_small_disk`.

**Twelve voters that needed a snapshot waited for each other for over a minute** (25 servers, seed 5). Only the leader had a checkpoint that was new
enough, and each tried all the others first, for 6 s each. After one failure, a peer whose pings show an old checkpoint now comes last.
Test: `many_voters_that_need_a_snapshot_do_not_wait_for_each_other_in_turn`.

**A copy of the index began again after a power cut, and could be starved by its source's limits** (simulator; [more](../decisions/snapshots.md#what-failed)).
Tests: `a_copy_resumes_after_a_power_cut_of_its_receiver_and_of_its_source`, `a_copy_ends_though_its_source_keeps_replaced_tables_for_only_a_second`.

**Deleting a large bucket could stop all applying, and history could outgrow its cap** (review; [more](../decisions/bounded-upkeep.md)).
Tests: `a_bucket_is_known_to_be_empty_without_a_scan_however_its_objects_came_and_went`, `trimming_keeps_up_with_a_thousand_gateways`.

**Repair was quadratic.** Every ping, announcement and round walked all missing packs under one lock, so a wiped server with millions
of them refilled slowly and looked dead ([more](../decisions/pack-ledger.md)). Test: `no_call_does_more_work_with_thirty_times_as_many_packs`.

**A set's covers grew without bound while one server missed packs and repaired none,** by two steps for each. They are in every
excerpt and checkpoint. This was found by reading. Test: `floors_stay_small_while_a_server_misses_packs_and_repairs_none`.

**A packer filled clients' packs to the size of a volume** (found by reading, minutes after volumes were added). A pack of over 8 MiB would have stopped its server.
Test: `values_that_would_fill_the_largest_pack_leave_room_for_its_table_of_contents`.

**An empty server took one share beyond its quota, however large.** It judged its room by what was free, and not by what was arriving. So the test of a full volume
failed when repair was quick enough to give a share to a server with a quota of one byte. Test: `a_share_that_is_larger_than_the_whole_quota_is_refused`.

## Found while keeping the log on disk

**A voter that needed a snapshot never caught up under steady writes,** and was called up meanwhile ([more](../decisions/log-archive.md)).
Tests: `the_log_that_follows_a_slow_snapshot_is_still_there`, `a_voter_that_lags_is_recovering_and_not_spare`.

**Full voters could stop serving reads in four ways** ([more](../decisions/full-voters.md#elections-and-full-followers)).
Tests: `a_follower_that_can_write_nothing_serves_reads_however_short_its_tail`, `a_follower_keeps_the_last_of_its_ballast_for_an_election`,
`with_no_room_for_an_archive_a_longer_tail_saves_a_stuck_voter_from_a_snapshot`, and the simulator's `--fill`.

**A voter gave up an intact index to make room for a snapshot,** and so counted as a lost disk by its own choice ([more](../decisions/full-voters.md#a-voter-keeps-its-index)). It now waits, and says how much room it lacks.
Test: `a_voter_with_no_room_for_a_snapshot_keeps_its_index_and_says_how_much_it_needs`.

**A full voter whose values were deleted while it was away waited for ever,** holding only dead shares ([more](../decisions/full-voters.md#dead-shares-on-a-voter-that-cannot-catch-up)). It also took new shares, which used up any room that it gained.
Tests: `a_full_voter_drops_the_shares_of_values_that_were_deleted_while_it_was_away`, `so_does_one_that_has_no_room_for_the_log_that_would_tell_it_of_the_deletes`,
`a_voter_that_waits_for_room_for_a_snapshot_takes_no_new_shares`.

**A snapshot that fitted only without its tables' receipts was copied again every two seconds** ([more](../decisions/full-voters.md#two-failures-that-had-gone-unexplained)).
Test: `a_voter_does_not_begin_a_snapshot_that_would_fit_only_without_its_receipts`.

**On a very small disk, keys could outrun the measurement of room,** and leave no room for their checkpoint ([more](../decisions/full-voters.md#keys-that-outran-the-measurement-of-room)).
Test: the simulator's `--fill`; it has no story of its own.

**A voter with a whole snapshot copied half of it again,** because its source had compacted meanwhile. A further pass is now left out if it would fetch more than half as much
as the last, and the log still reaches the checkpoint in hand. The effect at full size has not been measured. Test: `a_receiver_whose_disk_fills_waits_and_says_why`.

**A power cut could leave a simulated disk holding more than its capacity** ([more](../decisions/full-voters.md#disks-that-were-more-than-full)), so that no ballast could pay for an election.
Test: `a_power_cut_brings_removed_bytes_back_only_if_their_room_is_still_free`.

**The simulator blamed a server for stopping after its Raft log had been hidden.** It had just rejoined, and the simulator took its new incarnation for a
recovery from the later fault. The simulator now reads the incarnation from the disk.

**Seeds with full voters took minutes.** We suspected a loop in compaction, but there were only about 2.5 compactions on each voter for each write, since the
simulator's tables hold a row or two. A profile showed two costs that grew with the number of tables. The index listed all its tables after every few edits, and
began that again at every commit while there was no room to finish (39% of the time). And the disk in memory went over all its files at each write and each sync
of a directory (35%, partly within the former); it now keeps running totals.
Tests: `an_index_of_many_tables_does_not_list_them_all_after_every_few_edits`, `the_room_in_use_is_that_of_the_files_whatever_happens_to_them`.

**Compaction and merging could fill a set for good** (review). A round sorts its values by lifetime and bucket, so no old pack died until its last
volume was written. If the disks filled before that, nothing was freed and no further move had room. Merging did this to small disks that were a third empty.
A round is now sized by the room that is left, and fewer servers compact when that is little. Tests: `a_full_cluster_recovers_though_its_packs_have_values_of_several_lifetimes`,
`merging_does_not_fill_disks_that_were_a_third_empty`, and their neighbours.

**An outage had the last hour's packs merged into shares up to 13 times as large** (review). Packs whose shares would more than double now wait.
Test: `an_outage_does_not_have_earlier_packs_merged_into_far_larger_shares`.

**A set with unequal disks filled, and deletes did not free it** ([more](../decisions/unequal-disks.md)). Repair took the room that moves needed on the smaller disks,
and the compactor took those servers for present, so its moves enlarged the others' shares until they were full too.
Tests: `a_set_with_unequal_disks_takes_about_as_much_again_as_is_deleted`, `deletes_free_a_set_in_which_twelve_of_twenty_five_disks_are_smaller`.

**A volume's move was retried for ever while a minority of the disks was full,** for the same reason. And **merging enlarged old packs' shares for good** beside a full server.
Tests: `a_volume_is_not_moved_again_and_again_while_a_minority_stays_full`, `merging_does_not_swell_the_packs_of_a_set_with_a_full_server`.

**A volume whose share was larger than the free space could never be compacted.** Volumes are now sized by the smallest reserve, and a quota that was lowered later may be overdrawn by one share.
Tests: `volumes_are_small_enough_to_be_compacted_on_the_file_systems_that_hold_them`, `a_full_cluster_recovers_though_its_sparse_packs_are_volumes`.

**4,096 packs that were not worth moving hid all the others from the compactor.** Test: `packs_that_are_not_worth_moving_do_not_hide_those_that_are`.

**Nearly full servers repaired scattered packs, so that no floor fell.** A repair that found no room counted as failed, and lost its place in the order.
Test: `full_servers_that_were_away_during_the_deletes_take_part_in_compaction_again`.

## Found by a review of the order

**Voters that needed a snapshot still waited for each other for a minute if their only source failed once.** Every peer gets a turn before any gets
a second, and each turn took 6 s. Only the first source is now waited for. Test: `voters_that_lose_their_only_source_for_a_moment_soon_return_to_it`.

**After 30 s without a leader, candidates stopped waiting even for voters that had answered all along.** If such a voter had the only
reachable copy of an entry, and then restarted, took back a late disk, or refused 100 ms too late, an old disk could elect a leader without that entry.
The time that a peer has spent voting is now forgotten when it starts again or refuses a pre-vote. Only the time in which it could not vote adds up.
That rule has since [been replaced](../decisions/recovering-before-voting.md).

## Found by holders of presigned URLs

**Two presigned URLs with 450 stalled uploads got their key's own PUTs refused** (outside testing). The throttle on slow uploads counted a key
together with its URLs. They are now separate parties, and [thresholds](../decisions/exhaustion.md#stalled-uploads-and-presigned-urls) have replaced the throttle.
Test: `stalled_uploads_to_two_urls_get_neither_their_key_nor_its_other_urls_refused`.

**One URL with 1,000 stalled uploads held up every other bulk write** (outside testing), since the bulk queue was first come, first served. So were the
limits on other writes, on reads and on memory. Tests: `a_thousand_stalled_bulk_uploads_to_one_url_do_not_hold_up_other_bulk_writes`,
`segments_that_stall_after_admission_get_nobody_else_refused`, and their neighbours.

**At the limit on connections, viewers with many URLs got their key's encoders disconnected** (outside testing). Each URL counted as the equal of all the
key's own requests. A connection in the middle of an upload could also go before idle ones. Tests:
`viewers_with_many_urls_do_not_get_their_keys_encoders_disconnected`, `a_key_loses_its_idle_connections_before_one_that_carries_an_upload`.

## Found by faults that sit on the bound

**One server with an old disk and broken links forked the history** (outside testing), because only the candidate judged who could be reached.
**A sick server with the fullest log kept a sound majority leaderless** (outside testing). [One new design](../decisions/recovering-before-voting.md) mends both.
Tests: `tests/cluster/recovery/one_faulty_server.rs` and `sick_minorities.rs`, and the stories of the same names.

**A voter whose Raft log was out of sight for a second replaced it, and its index** (outside testing). It now [looks first](../decisions/recovering-before-voting.md#files-that-are-out-of-sight).
Tests: `tests/cluster/recovery/hidden_logs.rs`.

**Sound servers that had no link to a faulty leader served nothing** (the simulator's check of progress). A follower now passes their messages on.

**Reads failed for good while a few disks hung** (the same check). The wait before a hedge follows the usual wait, which the hedged reads themselves
raised, until it reached the request's timeout. It is now at most an eighth of that, and a read that has taken a quarter asks every server.
Such reads are still slow: the wait rises to that limit whenever more than about a quarter of them meet a silent server.
Test: `reads_go_on_being_served_while_f_disks_hang`.

**A full leader with broken links refused every write** (the same check), because it took the voters that it reached for the only majority. A voter
that only its peers can reach now counts as having room. Test: `a_full_leader_that_reaches_a_bare_majority_does_not_take_all_voters_for_full`.

**One broken link between two borrowers failed every lent write,** if `request_timeout_ms` was 1,000 or less (the same check). The first attempt at a
dispersal now has at most a quarter of the request's time. Each such write still waits for that attempt to fail, which takes 1 s by default.
Test: `a_write_outlasts_a_fan_out_source_that_only_its_gateway_reaches`.

**Queued bulk writes waited for each other's memory,** until they were refused after 25 s (the same check, on a server with little memory). The bound
on the memory of that queue prevents it. Test: `bulk_writes_that_hold_most_of_the_memory_do_not_wait_for_each_other`.

**A voter that was away copied its snapshot from a follower with a slow disk,** and served nothing meanwhile (the same check). That source answered every
request in the end, so it was never given up. One whose lag is over 250 ms and ten times another voter's is now treated as silent, until the others have had their turn.
Test: `a_voter_that_was_away_serves_in_time_though_the_only_other_follower_has_a_slow_disk`.

**Two voters that both needed a snapshot chose each other as its source,** and waited 6 s for a newer checkpoint (the same check). A voter that has not applied
the offered entry now comes after the leader. Test: `two_voters_that_need_a_snapshot_do_not_wait_for_each_other`. In another run, a voter that a majority
needed waited 10 s for a source that had lost its disk, after an election of 10 s. The least such wait is now 5 s.

**A copied table that rotted before it was installed kept its voter restarting for good** (the simulator). Copies outlast a restart, and were verified only on arrival.
A run that follows damage now drops them. Test: `a_copied_table_that_rots_before_it_is_installed_is_copied_again`.

## Found by the model checker

**A found disk retired again and again while one peer's disk hung,** and so kept a sound majority from writing. It took peers that had their seats for a majority
without it. It now [runs for 25 s](../decisions/model-checking.md#what-it-found-in-the-new-design) after it has retired in vain. Test: `with_a_hidden_directory`.

**A voter that was cut off added up the moments of many failovers to an inquiry's deadline,** and an old disk then lost a write. This was in the new design, before
it ran anywhere. The deadline now begins again. Test: `no_write_is_lost_while_the_second_fault_moves`.

## Found by the sweep after the new election

**A subscriber kept a relay that it could reach on the lane for ordering only** (seeds 1052557, 1054338, 1060684 and 1075835 at e21e5b2). Its feed, on the background lane,
got no answer, but the relay passed every probe. A probe now uses both lanes. Test: `a_subscriber_leaves_a_relay_that_it_can_reach_on_one_lane_only`.

**A leader that reached a single sound voter stayed in office for good** (seed 1058892). It sent nothing by detours, so that it would lose its majority, but a faulty
follower's answers came to it by one. It now drops those. Test: `a_leader_does_not_stay_in_office_on_answers_that_come_by_a_detour`.

**A late refusal of entries was taken for an old disk, and cost a snapshot** (seed 1073439 at e21e5b2, on full voters, one of which had no room for it). The leader forgot how
far that follower had got, and so stopped waiting for it. Our first fix only probed at a later entry, and another seed failed in the same way. The leader now forgets only when a probe at the
last acknowledged entry is refused too. The cause was read from the traces. Test: `a_leader_forgets_acknowledgements_only_after_a_probe_at_the_last_one_is_refused`.

**A voter that had waited for room copied its snapshot twice.** It said that it was waiting until its first table was stored, so the log that it would need was not kept
meanwhile. The wait now ends when the room is there. Test: `a_receiver_whose_disk_fills_waits_and_says_why`.

**The leader closed the session of a voter on a detour every 5 s,** so slow uploads through that voter got 503. It took a voter whose pings it did not get for silent. An independent
reader found this from an error that the stories tolerated. They no longer do. Test: `a_voter_that_reaches_the_leader_through_one_follower_is_not_cut_off`.
Our first fix covered only voters, and a second reader found the same in other sets. A server now counts as silent only if no peer hears it. Test: `a_subscriber_that_cannot_reach_the_first_of_its_set_keeps_its_session`.

**On a starved machine, eight stalled URLs got their key's other URLs refused,** in 2 runs of 16, 2 of 24 and 2 of 32. When their places all ended at once, the first few URLs could take two each, and together
they filled what a key's URLs may have. A URL is now held to its equal share once they have a sixth of the limit, not a third. Test: `segments_that_stall_after_admission_get_nobody_else_refused`.

**One late write could lower the limit on bytes in flight to 4 MiB,** which one stalled upload fills. We found this by reading, as a first and insufficient guess at the failure above. A request that was
nearly alone no longer lowers the limit. Test: `a_late_request_that_was_alone_is_not_taken_for_overload`.

**A full set freed its dead bytes at one small volume a second,** and in one run of ten was still doing so when writers had given up. After each round the compactor found no room yet, and slept for a second.
Its waits now begin at 125 ms. Test: `so_do_two_such_sets`, whose ten runs now refill to 97.6% or more, where one reached 93.4%. A simulated full set of five with quotas of 1 MiB settles 4.5 s after a seventh of its values is deleted, where it took 9.6 s (means of ten seeds).

**The simulator could fill a halted cluster for ever,** with `--garble`, because it took puts without an answer for growth. It now counts only those that were answered.

## Found by losing shares during an upload

**A PUT got 200 although its first pack was gone.** Servers that had lost shares kept their incarnations, so their acknowledgements of an uncommitted
pack still counted. They now [retract](../decisions/retractions.md) them. Tests: `a_put_is_not_acknowledged_after_three_of_five_have_lost_its_first_pack` and its neighbours.

**Nothing reported a pack that could not be rebuilt.** It is now a `PROBLEM` and an alert, and [a command lists its keys](../decisions/lost-values.md).
Test: `lost_values_are_a_problem_and_are_listed_until_they_are_deleted`.

**A running server stayed `up` when its whole `shares/` directory was removed,** until the scrub or a read met the loss.
Test: `a_running_server_notices_that_its_whole_directory_of_shares_is_gone`.

## Found with large segments, a proxy and a long network

**Every segment over 4 MiB was taken for an import, and any latency for congestion,** so with 50 ms between servers a 4K stream fell ever further behind.
A write's class now follows from [its key, kind and size](../decisions/admission.md). Test: `large_segments_keep_pace_on_a_long_network`.

**So were encoders behind a proxy that keeps its connections alive,** since their segments came back to back. Timing no longer plays a part.
Test: `segments_that_come_back_to_back_through_a_proxy_keep_pace`.

**The limit on bytes in flight also took a long network for overload,** and fell to 4 MiB for reads and writes alike. Its target now leaves out the round trips.
Test: `a_long_network_is_not_taken_for_overload`.
**A server that was cut off from a majority kept each request for 8 s.** It now [refuses them within a second](../decisions/isolation.md).
Test: `a_server_that_hears_no_majority_refuses_requests_instead_of_keeping_them`.

**Writes waited for the file system to free blocks,** in the Raft log and in the share store. [They no longer do](../decisions/freeing-blocks.md).
Tests: `writes_go_on_while_every_disk_is_slow_to_free_blocks` and `under_load_appends_free_no_blocks_and_emptied_files_are_used_again`.
## Found by the audit of restarts

**A server could die of SIGABRT as it exited.** Its threads were still running when `exit` ran the destructors of AWS-LC, and a TLS handshake that then
needed random bytes aborted the process. No data was at risk, but a replaced or stopped server must exit with 0. A replaced machine that was started again and
again aborted once in 385 starts, and 20 times in 57 when a preloaded destructor made the exit last 0.3 s. A server now ends with `_exit`, which runs no
destructor, and aborted in none of 166 such starts. The audit's `replacement` check found it. Test: `a_server_exits_without_running_the_destructors_of_c_libraries`.

## Found with players, SDKs and MinIO's tools

- **Parameters and headers that S3 ignores were refused,** so CMCD, CDNs' tokens, `mc mirror -a`, `mc ilm` and the renaming of a large
  file by s3fs all failed. See [the decision](../decisions/ignoring-parameters.md). Tests: `a_read_ignores_parameters_that_mean_nothing_to_s3`,
  `mc_mirrors_with_attributes`, `mc_manages_lifecycle_rules`, `s3fs_renames_a_file_of_40_mb`.
- **The default presigned URLs of the JavaScript and Go SDKs got 501,** because they carry headers in the query. Tests:
  `urls_that_the_javascript_sdk_presigns_work`, `urls_that_the_go_sdk_presigns_work`.
- **`mc anonymous set download` got 501,** because its policy also allows listing. Test: `mc_opens_a_prefix_or_a_bucket_for_download_and_closes_it`.
- **CreateBucket dropped its tags,** and once XML was read strictly it called them malformed. They now get 501. Test:
  `a_new_bucket_gets_its_tags_and_one_that_exists_keeps_its_own`.
- **A lifecycle rule's `Prefix` read back as a `Filter`.** Test: `boto3_configures_buckets_through_servers_of_any_set`.
- **`examples/transcoder` called itself for ever** unless `SHARDWRIGHT` was set, since a shell function had the program's name. Its test
  always set that variable, and now does not: `a_transcoder_that_is_killed_goes_on_from_its_last_position`.

## Found by tests that failed once

**A full set said `settled` between two steps of compaction,** and the next step then filled its disks again, so a write could get 507 just after the status had shown room.
The compactor had found no room for the next volume, and its verdict that nothing was due stood for up to a second after the old shares had been freed.
That verdict [now counts only](../decisions/compaction.md#when-compaction-is-over) if every server had finished freeing. We came to this from one failure of
`a_full_cluster_recovers_though_its_sparse_packs_are_volumes`, whose message was lost. That failure did not recur in about 300 starved or paused runs, but
the status was wrong in this way in 10 runs of 12. Test: `a_full_set_is_not_settled_between_two_steps_of_compaction`.

**Keys from a clock that was far ahead kept a cluster from ever being `settled`,** in one simulated run of 3,000 with expiry. Their runs are read once in each lifetime, each
reading is a record, and `settled` required that no record come at all. It now overlooks records that only move times in expiry's schedule.
Test: `a_cluster_stays_settled_while_keys_from_a_fast_clock_wait_to_expire`.

**A repeated request to drain a set could get 404 although the drain had succeeded.** An empty set is removed within about two seconds, which is sooner than a
client gives up on a slow server and asks another. Draining a removed set now succeeds. This would explain the one failure of
`a_json_log_tells_of_leaders_failures_repairs_and_sets_but_not_of_requests_or_secrets`, which now repeats its request. With its servers paused at random, that test also
failed twice by its own fault: it took a line about a slow server for the line about the killed one. It now reads the latest line about each server.

## Found by giving each stream a token

**Shaka Packager could not authenticate, and nor could ffmpeg's DASH muxer.** They now give a token as [a password](../decisions/tokens.md#encoders-that-can-set-no-header).
Tests: `shaka_packager_publishes_with_a_token_in_its_urls` and `ffmpegs_dash_muxer_publishes_with_a_token_in_its_url`.

**An admin of 16 buckets could use up the whole cluster's configuration.** Such a key now gets [an eighth](../decisions/tokens.md#one-keys-share-of-the-configuration).
Test: `a_key_for_some_buckets_leaves_most_of_the_configuration_to_others`.

**A request that changed nothing wrote an audit line on every voter, and had the catalog sent to every server.** A refused revocation had it sent too.
Tests: `a_request_that_changes_nothing_is_not_audited_and_leaves_the_catalog_alone` and `every_voter_logs_each_change_of_access_with_its_author`.

## Found behind a load balancer

- **The documented ffmpeg command lost its segments behind a default nginx, and listed them early behind HAProxy.** `cluster balancer` now prints
  [configurations that suit it](../decisions/load-balancers.md). Test: “ffmpeg loses no segment and lists none early although the leader dies” (since removed or renamed).
- **Behind a proxy, a stranger's connections displaced other anonymous viewers,** since all had the proxy's address. Test:
  `only_a_trusted_proxy_can_tell_its_clients_apart`.
- **The example's expiry rule deleted a running stream's init segment and master playlist,** which are written only once. It now covers only
  segments. Test: `a_browser_plays_without_a_stall_while_its_server_and_the_leader_are_killed`.

## Found by a review of the balancers and the mirror

- **A stranger could make nginx refuse everybody.** A request with the method `PROXY` was taken for a broken PROXY protocol header, and the server hung up.
  nginx counted that as a failure, and after six such requests it had none of three servers left. Test: `a_stranger_cannot_make_the_servers_look_dead`.
- **The mirror deleted the copies of its pending keys if an empty cluster took the source's address,** since they were absent there. It now checks before each
  delete that the source's log reaches as far as it did. Test: `an_empty_cluster_in_the_sources_place_does_not_have_pending_keys_deleted`.
- **Pointed at another cluster whose log was trimmed, the mirror emptied the copy.** Test: `another_cluster_whose_log_cannot_be_compared_does_not_empty_the_copy`.
- **Resumed with a key for only some buckets, the mirror called the copy complete without the others.** Test:
  `a_mirror_does_not_go_on_with_a_key_from_which_part_of_the_log_is_hidden`.
- **A token that may watch was refused at the metrics as a Basic password.** Test: `a_token_that_may_watch_opens_the_metrics_as_a_password_too`.

## Found by a change in the simulator's timing

**A subscriber took its own pause for a slow relay.** An answer that had waited in its socket for 10 s made it wait 20 s for the next one. If that one was lost,
some of its requests timed out meanwhile. A wait now counts for no more than its timeout. Test: `a_subscriber_does_not_take_its_own_pause_for_a_slow_relay`.

**Shedding one client's requests cut everybody's queue timeout to 25 ms,** so an attacker's downloads could get another client's reads refused on a slow machine. Only the timeouts of
principals that are being shed are cut now, unless there are several. Test: `shedding_one_principals_requests_does_not_cut_the_timeout_of_anothers`. With three servers and the attacker on two cores,
`unread_downloads_from_many_urls_get_none_of_their_keys_reads_refused` still failed in 2 runs of 6, against 7 of 12 before; we did not find which wait ran out.

## Found by reading the code for certificates

**A server trusted only the first certificate in `ca.pem`,** and silently ignored the rest, so the authority could not be replaced while the cluster ran.
Test: `retiring_an_authority_closes_its_connections_even_if_they_are_idle`.

**The authority that `--https` made could vouch for any name, until the year 4096.** It now has [name constraints and a date](../decisions/certificates.md#the-authority-for-https).
Test: `its_key_vouches_only_for_the_clusters_names_and_not_for_ever`.

## Found by laying sets out on real machines

**`cluster init` accepted a layout that the loss of one machine would stop.** It cut the list of hosts into sets without looking at them. It now spreads or refuses
a layout with more than F of a set on one host, rack or zone, and warns above 4. Tests: `init_keeps_a_safe_order_and_spreads_an_unsafe_one` and `init_refuses_an_unsafe_layout_and_says_how_to_mend_it`.

**`status` said "settled: nothing to repair or prune" while 11 servers were down.** It now says "degraded". Test: `status_and_may_stop_say_what_can_be_lost_now`.

**A drive that had moved to another path could be in use at both,** and the server then removed the only file of a share as a second copy. See [drives](../decisions/drives.md#what-went-wrong-on-the-way).
Test: `servers_with_drives_pass_and_meet_every_fault_of_drives`.

**A drive that returned displaced the shares that had been repaired in its absence.** If it was damaged, good copies were dropped for bad ones. The first fix covered [only some cases](data-loss/rotten-drive-displaces-repair.md). Test: `a_drive_that_returns_damaged_does_not_displace_the_shares_that_replaced_its_own`.

**Packs on drives that were only unmounted were reported as gone,** which invites an operator to delete their values. Test: `nothing_is_lost_if_all_servers_start_before_any_drive_is_mounted`.

**The client showed every `SlowDown` as "the server is overloaded",** also when the servers' flash was full. Test: `low_flash_is_merged_early_and_full_flash_refuses_writes_clearly`.

**`format` accepted an empty data directory beside drives full of shares.** Run on every server while their flash was not mounted, it founded a new history, which dropped the old one's volumes as orphans. All 20 objects of the trial were gone once
the flash was back. It now refuses. `cluster recover` overlooked the drives too, and reported that nothing usable was left on such a server. Test: `shares_on_drives_stop_format_and_count_in_a_recovery`.

**`drive add` accepted a directory inside another drive,** or inside `data_dir` by way of a symbolic link. It also accepted a copy of a listed drive. After a restart the server could then use the stale copy,
and report the original as failed. Test: `a_new_drive_must_be_separate_from_the_servers_other_disks`.

**The simulator took an old report for the end of a drive's loss** (seed 3955 with three servers). It destroyed a drive that the server had opened 160 ms before, while the server's last report still said "up, and the drive has failed". So the audit
counted on shares that the simulator itself had destroyed. The server noticed the loss and was `recovering`, as it should. The simulator now waits for a newer report before it destroys that drive.

**Two tests of recovery failed every other time, once a deposed leader took back its uncommitted entries.** They need a voter whose log ends with a put that is not committed, and looked for the put's bytes in the log's files. Those bytes stay
there after the entry has been taken back. The tests now read the log as a restart would, and kill the leader as soon as it has the entry. What they assert is unchanged. That a leader which is left alone acknowledges nothing now has a test of its own.

**`an_old_leader_of_twenty_five_that_reaches_a_single_peer_holds_up_no_restart` failed in two of three runs of the whole suite, and never alone.** For 15 s no server reached any other through the test's proxy. The proxy runs in the tests' process, which has grown to 1.6 GB by then.
Every server that any test started forked that process, and its threads were seen waiting for the lock on its memory map. The harness now starts programs without a fork. The test is as it was, and shares the machine with the others.

**`connections_between_sets_are_opened_on_demand_and_closed_again` once found four connections that nobody was using.** Its own requests for health and the status now have [the links between sets tried](wrong-answers/links-between-sets-are-not-counted.md) in the background.
It must have seen no connection either before those were opened, or in a faulty reading of the kernel's table while they were being closed; we do not know which. It now has all links tried, sees the connections, and waits for three readings without any. Its assertions are unchanged.

## Seen and not yet fixed

**`a_full_cluster_recovers_though_its_sparse_packs_are_volumes` failed once, and its message was lost.** We fixed a bug that would explain it, in which `settled` was said too early, but about 300 runs did not reproduce the failure itself.
