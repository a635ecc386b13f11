# `join` logged a false error for a rendition that comes before its multivariant playlist

A model, as a tester, ran ffmpeg with `-hls_enc` and a directory for each rendition, which puts the key beside the multivariant playlist. At each start of the stream, or of `join`, a rendition "cannot be used", and counted in `refused_playlists_total`. The stream went on all the same.

A rendition's files may be outside its directory only if [a multivariant playlist above it names it](../security/one-channel-changes-another.md). ffmpeg writes that last, and a starting `join` may read it last. The rendition is read again once it has.

Nothing says whether such a playlist will come, so the error was untrue. A rendition whose files are in a directory above its own is now said to wait for one, which needs no timer. A file in any other directory is still an error. The cost is that a rendition which waits for good is not counted as refused.

The test is `a_rendition_whose_key_is_beside_a_later_multivariant_playlist_causes_no_error`.
