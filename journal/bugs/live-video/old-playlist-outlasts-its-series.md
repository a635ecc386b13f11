# After ten minutes, an old playlist replaced the final one

**Found by** a model that tested live video. Its script was lost, so this cause comes from reading.

**How it showed.** A server was paused with a playlist that no other had received. Its balancer was reloaded, or its front restarted, and the stream ended. When the server woke over ten minutes later, it stored the old playlist.

**Cause.** The date of a playlist's latest version was forgotten with that version's id. What remained was a bound for each process, and the old playlist's process had sent nothing later.

**Fix.** From level 12, that date moves to a row like a sender's. After a week it joins the token's common bound, so the copy is refused for ever. A date that still lies ahead is dropped as before, so that a fast clock cannot hold a playlist still.

**Cost.** Two small rows for each playlist, for a week. A balancer that is restarted with its clock set back cannot replace its own playlists until that clock has caught up; it used to wait ten minutes at most.

**Test.** `an_older_playlist_is_refused_when_the_id_of_the_final_one_is_long_forgotten`.
