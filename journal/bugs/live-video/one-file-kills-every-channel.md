# One small file aborted `join` or `record`

A model, as a tester, wrote a manifest of 51 kB whose 3,000 representations shared a timeline of 200,000 segments, and a playlist of 640 kB whose segments shared a long key. They needed 14 and 8 GB, so the process and its standby aborted.

Each track was bounded, but not their sum, and each segment had its own copy of the keys.

Both parsers now count what a file expands to, with all that is inherited or repeated, and refuse it at 128 MiB. Tags share their text. What was searched pairwise is bounded too: 16 formats of keys, 128 attributes of an element, 1,000 playlists in a multivariant one, and names no longer than a key.

That left a few dozen small manifests, each just within the limit, able to do the same. So a timeline now stays in runs, and a manifest may keep at most 256 times its own size. The search for a stored file gives up after 256 that are missing. The cost is those limits.

`record` still kept two pages of each playlist, and worked on any number of large ones at once. It now keeps one page, and only a small one of a running stream. Playlists of over 128 KiB share 16 MiB, and add 4,096 segments at a time, so large ones can delay each other.

The tests are `large_playlists_take_no_memory_once_they_have_been_recorded`, `small_manifests_with_long_timelines_take_little_memory`, `bad_manifests_change_nothing` and `a_malformed_or_undated_playlist_is_named_and_changes_nothing`.
