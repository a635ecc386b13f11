# A full spool cut an encoder's other segments

**How it showed.** A model that tested live video found it. With DASH in three renditions and an outage of 85 s, one or two segments were missing.

**Cause.** ffmpeg has one thread. While the front held one connection back, the others fell silent, and were cut after 60 s.

**Fix.** That minute begins anew whenever the cluster does not serve, or writes wait for room that is being freed. The same goes for idle connections.

**Cost.** A silent connection causes a health check every 5 s.

**Test.** `an_outage_with_a_full_spool_cuts_no_silent_upload_and_reorders_no_write`.
