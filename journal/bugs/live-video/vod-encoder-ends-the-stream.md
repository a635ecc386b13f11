# A stopped encoder of a VOD playlist ends the stream

**Found by** a model that tested live video.

**How it showed.** With `-hls_playlist_type vod`, a stopped encoder's end was served until the other ended too.

**Cause.** That is the key's first put, so its row knew of no rival.

**Fix.** The gateway looks for a rival in the rows of the listed segments. If it finds one, it first puts the playlist in that rival's name, as an event with no end and no stub. The end is then ignored like any other.
A server that watches an ignored end now also follows the numbers in the segments' names, and each that a rival puts restarts the silence. That also covers a front which sends a long backlog of segments before its next playlist.

**Cost.** A lookup or two every half second for each ignored end. Names that do not count up, as with `-strftime`, cannot be followed: the end is then published after the silence, and the other encoder's replaces it.

**Test.** “an encoder that writes its only playlist at its stop does not end the stream” (since removed or renamed).
