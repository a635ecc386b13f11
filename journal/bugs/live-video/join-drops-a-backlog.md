# `join` dropped stored segments after an outage, without a word

A model, as a tester, took the cluster down for 50 s under two ffmpegs with fronts. All segments were stored afterwards, but `join` left out 5 to 11, and a clip lacked them with status 0.

A front empties its spool faster than `join` copies. `join` read the input again only after its step, by when the cursor had left the window, and took that for a restart.

It now also reads each version that it hears of while it is busy, and an input keeps the segments that have left its playlist until the output has passed them, up to 8 MiB of playlists. A manifest keeps its timelines likewise. What is still left out, as when no `join` ran, is logged and counted. In HLS the next segment gets a tag, which `record` keeps, so a clip across the hole is refused. A pause before a run whose first version `join` has read is no such hole.

That costs more reads while it is behind. A change to an encoder whose clock is over two target durations ahead looks like a hole too.

The tests are `what_is_listed_while_nothing_can_be_copied_is_published_afterwards` and `what_was_listed_while_no_join_ran_is_reported_and_no_clip_crosses_it`.

That fix published wrong bytes. A model, as a tester, used a ring of five names, as `-segment_wrap` does, and held copying up for nine segments. Four segments had the bytes of later ones, since unlisted segments were found by name and compared only with the newest version. An unlisted segment is now dropped once a later one has its file, or if its file is newer than the last version that listed it, and the hole is reported. The cost is that a segment which is first stored after it has left the playlist is left out too. The test is `a_segment_whose_name_is_used_again_before_it_can_be_copied_is_left_out`.
