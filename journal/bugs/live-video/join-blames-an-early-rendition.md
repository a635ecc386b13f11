# `join` logs a false error for a rendition that comes before its multivariant playlist

This is open. A model, as a tester, ran ffmpeg with `-hls_enc` and a directory for each rendition, which puts the key beside the multivariant playlist. At each start of the stream, or of `join`, a rendition "cannot be used", and counts in `refused_playlists_total`. The stream goes on all the same.

A rendition's files may be outside its directory only if [a multivariant playlist above it names it](../security/one-channel-changes-another.md). ffmpeg writes that last, and a starting `join` may read it last. The rendition is read again once it has.

No fix has been tried. Nothing says whether such a playlist will come, so holding the error back would take a timer, and dropping it would hide a real refusal.

The test is `a_rendition_whose_key_is_beside_a_later_multivariant_playlist_causes_no_error`, which is expected to fail.
