# Which of the tests that were loosened before `f2a1a64e` are still weaker

A model that had written none of them read each at `730949a2`, beside its earlier form. It ran none, and its proposals are untried. Of these, only the check of takeovers has been restored since: the suite now runs it on nine servers.
Most tests of clusters still give `recent_bytes`, so that a gateway's memory hides no lost share from their reads. That was not read.

| test | verdict | why, or the smallest change |
|---|---|---|
| `once_a_gateway_is_overloaded_it_refuses_quickly_and_afterwards_not_at_all` | **restored** | `with_slow_disks_a_write_is_stored_or_refused_early_and_none_times_out` has the old disks of 150 ms, the ceiling of 3,700, the 5% of slow refusals, and none afterwards. The floor of 500 is now asked at 600 ms, since storing all is no fault. The link's test is no longer an expected failure. |
| `a_server_that_rejoined_in_a_history_that_was_given_up_rejoins_again` | **weaker** | `settle` forgives "but not settled" and restarts the set; all else is demanded. It marks an open bug, so only that bug's fix restores it. |
| `browsers_play_a_joined_stream_through_every_failure_of_shaka_packager` | **weaker** | "gave up waiting for the player" matches every wait for either player, so even a stream that never plays passes. Catch the timeouts in `join_players.py`: reload the player once, as the known issue advises, demand that all steps then pass, and forgive only the reload. The twin with ffmpeg is strict. |
| `dropping_the_pack_of_a_session_not_yet_heard_of_is_caught` | as strict, of the flaw | It still demands `not durable` within 20,000 seeds, and `seeds.rs` still demands that the schedule is reached. Seed 207 under the default remains unexplained: that is a lead, and not this test's subject. |
| `a_merge_is_verified_while_servers_are_down_and_no_memory_is_blamed` | **weaker** | It runs at level 12 only, so the default level never verifies a merge with servers down. Run it for both levels; at 14, write the values first and kill 0 and 2 before the merge, so that they hold plain rows. |
| `a_download_has_each_volume_decoded_once_while_servers_are_down` | as strict | Case 0 has both old assertions. Case 4096 is added, with the same limit on bytes. |
| `keeps_the_newer_shares` (simulator, old directories) | **weaker**, slightly | Nothing is asked of server 0 if it has not noticed. Add: each read through it is right or refused, never absent or old. |
| `while_one_read_waits_for_its_memory_the_next_go_round_it` | **weaker** | The assertions are the same, but values that share a pack are no longer read. Add the old `join_all` as a second case, as an expected failure if readers still wait. |
| `a_voter_with_no_room_for_a_snapshot_catches_up_once_deletes_have_shrunk_the_index`, and others that strand a voter | as strict | The assertions are unchanged, and three seeds were added. The changes only take room and the archive away, so that the voter is really stranded. |
| `a_server_is_repaired_beside_one_that_hardly_repairs`, and all tests that wait for `up` | **restored** for that test; **weaker** for one other | 45% repaired beside the slow server is what `up` stood for. `servers_are_repaired_and_pruned_beside_one_whose_disk_hangs` still needs the repair for its bound on pruning. `lost_shares`, `failing_disks` and the drives' tests wait after a loss, where `up` still means that the server counts. But tests that use `recovered()` after a mere absence now go on before the repair; I did not read them all. Where repair is their subject, wait for `repair_packs == 0` too. |
| `a_date_that_was_given_in_doubt_is_right_once_the_clocks_are` | as strict | It used to pass on 412, and now demands 200. The wait is bounded, and the date is 400 days ahead, so waiting cannot pass it. |
| `a_round_that_a_restore_overtakes_deletes_nothing_until_that_has_ended` | as strict, from level 13 | Below that it pins the last release's behaviour, which mixed voters need. It is a weaker promise at 12, not a looser test. |
| `pipelined_writes_keep_their_places…`, "a delete follows its put that a full spool has left unread", `assert_last_puts_stay` | as strict, of the new rule | The two crossed puts must get 409, all others 200, and the keys' final states are as before. The spool's test (`a_put_that_a_full_spool_has_left_unread_does_not_undo_its_delete`) was an expected failure, and is now demanded. `assert_last_puts_stay` allows 409 only for pipelined ways, and demands the last 200's value. |
| `beside_running_peers_a_server_exits_unchanged_and_stopping_all_loses_no…` | **weaker**, slightly | Every write is still read back, and all six servers are written to. But no value is over about 50 KB, and none is written by a client that fails over. Level 11 refuses that client's ids, so only the size can be restored: `% 3 * 5000` to `% 3 * 20_000`. |
| `splitting_a_key_among_lanes…_is_caught` | as strict | The flaw must still fail, with one named check, and now in every seed. `two orders` is still shown by the other flaw. |
| `assert_is_table` (simulator's check of waste) | as strict | The table must still match exactly. Trees are real bytes, and are bounded by the largest ratio that one can have. A pack without trees is judged as before. |
| The simulator's runs, and four drills | **restored** | `seeds_pass_when_disks_are_trusted_after_a_boot` and its twin for 25 have no operator. In the other runs the operator acts only for a bare majority or a fork, on the status's advice, after 2 or 12 s, with no longer limit. That the default needs an operator is the product's limit. |
| The drill of balancers | **weaker**, slightly | The time is only evidence that the fault struck, and the record's checks are unchanged. But on a loaded machine a write that was sent once can take 0.5 s. Count the front's `won_hedges_total`, as `front_drills.py` does. |
| `with_five_of_25_down_a_value_takes_about_its_bytes…` | as strict | The bounds are the same, on a mean over five times as many values. It is a claim about the mean. |
| The checker's fault `stall_leaders` | **weaker in CI** | The drill `stall_leaders_behind_fronts` has nine servers, but CI runs only `quick`, and no drill. So only the simulator (`takeovers.rs`) aims at a takeover there. Add a job with `quick --nodes 9 --faults stall_leaders`, or that drill if CI is root. |
| Tests that judge promptness | as strict, of their limits | The change is of cores, and not of limits (I read only the commit's message and first hunks). They no longer meet the suite's load by chance, which only `scripts/test stress` gives. |
| "an encoders last write is made though it reads no answer" | **weaker: the behaviour is gone too** | A last put of 1 MiB on a kept connection, closed with answers unread, is lost: 2 of 2 today and on f2a1a64e, and 0 of 2 on ef3e5266 and 6bfd556f, or with the answers read. It was never acknowledged, and `encoders.md` says to read the answers, so the old test cannot pass. Bring it back as an expected failure, or record it as given up. The head of `s3/src/transport/socket.rs` still describes it as held. |
| "a fast hls muxer leaves no segment undeleted", its twin for DASH, "a delete on a new connection follows a put that the server has held back", "pipelined playlists do not wait for a segment that was opened after them" | **restored** for new connections; **weaker** for pipelines | `series.rs` has `a_fast_muxer_leaves_no_segment_undeleted_and_lists_none_early`, `a_delete_follows_a_put_that_a_frozen_server_has_held_back` and `playlists_do_not_wait_for_a_segment_that_was_opened_after_them`, with the same assertions. The delete orders of pipelines became 409. What is still allowed and not shown is the last one with its playlists on one kept connection: add that case. |
| "a request that has happened by half is not said to have changed nothing" | as strict: nothing is left to test | 4bacb28f made both requests one record (`CreateTaggedBucket`, `BucketSetting::Quota`), and removed `by_half`. No request calls `admin.nth` today. |
| "a bookmark that the last release left behind vouches for no snapshot", "a copy is recognised after cluster upgrade however its query is spelled" | **restored** for bookmarks; **weaker** for ids | `a_bookmark_from_level_11_vouches_for_no_disk` demands the wait. I found no test that sends a write's copy across `cluster upgrade`. In `last_release_rolling.rs`: put with an id and `?x-id=PutObject`, raise, put another value, send the copy, and demand the first answer and the later value. |
| "keys that an earlier release left unlisted in minio are named" | **restored**, nearly | `keys_that_a_copy_in_minio_holds_but_does_not_list_are_named` has the same keys and assertions. Only a state file without `is_all_listed`, from 6bfd556f, is not tried: delete that field after a first run. |
