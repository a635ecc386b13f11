# GStreamer's `souphttpclientsink` dropped its stream when a server froze

**Ended by** [one path for encoders](../../decisions/one-path-for-encoders.md): fronts and servers refuse this sink, and name `curlhttpsink`. What follows is from before that.

**How it showed.** With one server of three frozen for 1.9 s, 12 of 12 streams through the front were cut short. The sink reports no error, and its pipeline exits with 0.

**Cause.** Version 1.22 gives up on a request once it has heard nothing for a second, and then sends nothing more. It does the same to a stand-in server. With [quorums that share two voters](../../decisions/quorums.md), that freeze holds every write for 1.1 s or more.

**Fix.** The front sends that sink `102 Processing` every 0.2 s until its write has an answer. A server does not, and a full spool can still keep the sink from sending for over a second.

**Test.** “gstreamers impatient sink gets interim answers until its write is stored” (since removed or renamed).
