# A front sent its whole backlog at once

**Found by** a model that tested clients and connectors.

**How it showed.** On an uplink of three times the bitrate, an outage of 30 s ended a redundant stream, or cut an event's beginning, although one encoder ran on. On one of 1.5 times, a pause of 5 s left the playlist 179 s behind after 197 s.

**Cause.** All segments shared the link, so none was stored until nearly all were. Each playlist waited for later segments too, so its encoder seemed silent. And a second in the kernel's buffer counted as a stall, for which the front sent up to two copies over the same link.

**Fix.** A token's segment waits while two older ones of its directory are whole and unstored. A playlist waits for a segment that came over a second later only if it names it. The time before a copy doubles, up to 16 s, whenever a copy was in vain.

**Cost.** A backlog is stored two segments at a time for each directory. After vain copies, a write that is stuck at a healthy server is copied later.

**Test.** `a_backlog_goes_oldest_first_and_each_playlist_follows_only_its_own_segments`. The doubling has no test in the suite: it was tried on a link that the kernel shaped.
