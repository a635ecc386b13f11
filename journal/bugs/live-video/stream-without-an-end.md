# A stream got no end if one encoder died just before the other stopped

**Cause.** An `#EXT-X-ENDLIST` is ignored while another input is publishing, and a dead input counts as that for 1.5 target durations and 2 s. Playlists were judged only when one was put, so if none followed, the end was never added.

**Fix.** The playlist's row notes the ignored end. The note goes if its own input starts again, or if another puts the playlist 2 s or more later.
The server that took the end keeps its text, and puts it again once the note has outlasted that silence. The voters judge it as they did the first time.
A server that sees the note in a read does the same a second later, with the stored playlist and an end. So the stream ends even if every server has restarted, though its last segment is then not listed.

A manifest is ended by stating its length and dropping `minimumUpdatePeriod`. That also ends one whose last encoder to stop was behind, which was a stated limit.

| option not taken | why |
|---|---|
| Only the timer at the gateway. | It dies with its server. |
| The leader publishes it. | It needs a table of waiting ends, which the lanes would share. A playlist that nobody reads needs no end. |
| A read publishes it at once if the time has passed. | After an outage of the cluster, a viewer could come before the living encoder's next playlist, and players never come back from an end. So a server counts only the silence during which its own lookups succeed. |

**Cost.** One byte in a contested key's row. Two lookups a second for a few seconds after an encoder stops, for each playlist and server that reads it.

**Tests.** “a stream ends if one encoder dies just before the other stops” (since removed or renamed), with and without a restart, and `an_ignored_end_is_noted_until_an_input_outlives_it_or_the_stream_ends`.
