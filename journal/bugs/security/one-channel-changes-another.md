# One channel could stop another, or have its files published

A model, as a tester, wrote a multivariant playlist that named `../news/index.m3u8`, with a token for its own directory only. `join` took the two channels for renditions of one stream, and gave the other 390,000 discontinuities, until its playlist reached 8 MiB. A playlist could also name any file under its input, and have that published.

`join` had no notion of whose a file is. It now goes by what a token can give: whoever may write a directory may write all below it. A multivariant playlist relates only the playlists in or below its own directory, and only while it names them. A playlist's files must be in or below its own directory, or that of such a multivariant playlist. `clip` allowed all of the recorded directory, and now only that of the playlist which it is given.

Allowing only a playlist's own directory would have been simpler, but stops ladders whose renditions share `../key`. Taking the first word of a name for the channel fails for `customer/channel/`. The cost is that a playlist with `../` and no multivariant playlist above it is refused, and that channels which share a directory are still one.

The tests are `a_channel_cannot_change_another_or_have_its_files_published` and `a_channel_cannot_have_anothers_files_put_in_its_clip`.
