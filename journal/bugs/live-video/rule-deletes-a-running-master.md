# An allowed rule deleted a running channel's multivariant playlist

A model, as a tester, put a rule over the output that was as long as the manual asks. Viewers got 404 for a moment, and for good if the input's had expired too.

Only init segments and keys were renewed. A rendition that renews those now has its multivariant playlists written again too, from the output's own copy, with their session keys. That costs a write or two for each window.

The test is `a_running_streams_multivariant_playlist_is_renewed_even_without_its_input`.
