# A front reordered the writes of one key

**How it showed.** A model that tested live video found it. A `single_file` recording ended up with 0 bytes after a pause of the leader. After a full spool, playlists were old and deletes undone.

**Cause.** A write gave up waiting for an earlier one that was not whole after 15 s, even if the front itself was holding that back.

**Fix.** [The wait has no deadline](../../decisions/front-without-deadlines.md). A long write is sent early, and only its end waits.

**Cost.** A write waits for up to a minute behind one whose client has vanished.

**Test.** `a_single_file_is_offered_as_it_grows_and_never_overtakes_an_earlier_write`, `an_outage_with_a_full_spool_cuts_no_silent_upload_and_reorders_no_write`.
