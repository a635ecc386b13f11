# A front withheld playlists of byte ranges

**How it showed.** A model that tested live video found it. With `single_file`, no playlist was published until the stream ended.

**Cause.** Only `#EXT-X-PART` counted as a range of a growing file.

**Fix.** `#EXT-X-BYTERANGE`, a map's range and DASH's `mediaRange` count too. An HLS playlist that ends the stream still waits.

**Cost.** Outside a streamed prefix, such a playlist names a file that cannot be read yet, as it does at a server.

**Test.** `a_single_file_is_offered_as_it_grows_and_never_overtakes_an_earlier_write`.
