# An event's playlist lost its beginning

**Found by** a model that tested live video.

**How it showed.** A late or restarted encoder's short playlist won at the end, after a restart, or after a pause of the leader.

**Cause.** Only a winner that the clock called alive defended the playlist's length.

**Fix.** The start rises only as an encoder's window slides, and not while another encoder's is longer or has yet to slide. Any other playlist is joined to the stored one.

**Cost.** A joined playlist is written twice.

**Test.** “an event keeps its beginning when a late encoder restarts and ends last” (since removed or renamed).
