# An encrypted stub stayed if its playlist overtook it

**Found by** a model that tested clients and connectors.

**How it showed.** Behind HAProxy, six of six streams kept a half segment, although the whole one had got 200.

**Cause.** A playlist measured only the segments that had come, and a stopped encoder sends no later one. It also measured only its last 64, and a VOD playlist is the first to list any.

**Fix.** The server awaits such a segment for a minute, and measures it when it comes. Older segments are measured after the playlist's answer.

**Cost.** A playlist that has overtaken an encrypted segment waits for up to 0.5 s. [Its server may die meanwhile.](overtaken-stub-outlives-a-server.md)

**Test.** “an encrypted stub is replaced in whatever order the segments and playlists come” (since removed or renamed) and “an encrypted stub is replaced although many segments precede the others playlist” (since removed or renamed).
