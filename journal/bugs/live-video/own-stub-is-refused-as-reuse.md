# An encoder could not replace its own stub, and restarted VOD encoders ended the stream

**Found by** a model that tested redundant encoders, on `00796559`.

| how it showed | cause | fix | test |
|---|---|---|---|
| Under a redundant prefix a `single_file` recording stayed empty. So did init segments after a failed start, and a stub stayed when its encoder restarted within it. | [The refusal of a name that is used again](../wrong-answers/restart-from-0-is-discarded.md) came before the rule that a longer copy wins. | A copy that is known to be longer is never refused. | “an encoder replaces its own empty value or stub” (since removed or renamed) |
| With `-hls_playlist_type vod`, A was restarted and then B was stopped. The stream ended with B's stub while A ran. | A VOD encoder writes no playlist while it runs, so A still counted as ended. Segments were looked at only for a key's first playlist. | They are also looked at for later VOD playlists. A rival that has put a segment beyond its stub is running. | “vod encoders that are restarted in turn do not end the stream” (since removed or renamed) |

**Cost.** A VOD playlist takes one more read, and up to 65 lookups.
