# After a recovery from a fork, the other side's readers got no 410

**Found by** a model that followed the runbooks. A reader kept three lines that were given up, and never saw three that were kept.

**Cause.** `lost_from` was the survivor's end, and not where the two sides parted.

**Fix.** Each report has digests of some lines, which show where the sides parted (`core/src/recovery/parting.rs`). If no disk of the other side is left, or the shared lines are trimmed, every position since the last gap counts as disputed.
A cursor does not say whose it is, so readers must never be served at those positions again:

| option | why not |
|---|---|
| Name the fork in a new field of the `recover` line. | Today's readers pass over it. |
| Only lower `lost_from`, and answer 410. | Readers would never see the kept side's acknowledged lines. |
| Move the kept lines and values to new positions. | Positions are also in versions' ids and links, packs, buckets' identities and backups. |
| **Show them at new positions.** | Chosen. Readers see ordinary replays, and nothing stored changes (`api/src/renumbering.rs`). |

A trim at a disputed position now stops at the fork, so the other side's reader deletes no append that it never saw. Backups, the mirror and `bucket rewind` ask for the stored positions.

A model that tested this found two mistakes. `bucket rewind` took a shown position for a stored one, and so left keys as they were. And a trim past `lost_from` hid the `recover` line, which is now always served.

**Cost.** The kept side's readers get 410 too, and read those lines again. An object keeps its old position, which its line gives as `was`.

**What remains.** Below level 12 a recovery renumbers nothing, since a server of the last release would show other positions.
A fork that is [settled without a recovery](../../../docs/runbooks/old-disks.md#without-a-recovery) has no `recover` line, so only marks show it.

**Tests.** `a_rewind_takes_either_position_of_a_line_that_was_kept`, `a_reader_of_either_side_of_a_fork_gets_410_and_then_every_line_that_was_kept` and `a_recovery_asks_which_of_two_histories_to_keep_and_tells_the_others_readers`.
