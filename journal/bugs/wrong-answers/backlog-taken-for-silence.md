# A front's backlog ended a stream, and erased an event's beginning

**Found by** a model that tested clients and connectors.

**How it showed.** After an outage of 30 s, a stopped encoder's end was published while the other ran. If the first had restarted, its playlist replaced the event.

**Cause.** The running encoder's front sent its whole backlog at once, and its playlists last, so nothing of it was heard for 30 s. And a playlist after a gap replaced the stored one.

**Fix.** A front sends a backlog oldest first, with its playlists in between. An event is joined across a gap, so a wrong guess that an input has gone does not cost its beginning.

**Cost.** A player that does not know `#EXT-X-GAP` gets 404 for the missing segments. [Playlists with no type, and manifests with `$Number$`,](../live-video/gap-erases-an-untyped-event.md) were joined only later.

**Test.** “a playlist stays whole while its encoders restart in turns” (since removed or renamed) and “an event keeps its beginning across a gap that no encoder fills” (since removed or renamed).
