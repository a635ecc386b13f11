# A whole encrypted segment was lost with one server

**Found by** a model that tested the admitted limits.

**How it showed.** The segment lost to a stub and got 200. Its server crashed, and the stub stayed.

**Cause.** The spare was only in memory.

**Fix.** The voters keep it as the part of a hidden upload, in the record in which it loses.

**Cost.** It takes space until both playlists have come.

**Test.** “a spare outlives its server and is found by an absolute url” (since removed or renamed).
