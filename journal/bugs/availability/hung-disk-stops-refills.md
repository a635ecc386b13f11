# A disk that hung during its refill stopped other servers' refills

**Found by** a model that tested repair.

**How it showed.** A sound server's refill stopped halfway, and ended within 5 s of killing the server whose disk hung.

**Cause.** Helpers invited that server to every pack that they decoded, and kept its shares in memory until it took them, which it never did. They then had none for anybody else.

**Fix.** A server whose disk hangs ends its transfers and begins none, and is neither invited nor asked to help. An asker that has a third of what the others have left of a helper's memory is sent elsewhere, so a disk that is merely slow cannot take it all either.

**Cost.** A pack may be decoded a second time for a server that was sent elsewhere.

**Test.** The scenario `a_disk_that_hangs_during_its_refill_stops_no_other_refill`. Repair's memory now shrinks with the settings for the size of shares, so that the simulator can exhaust it.
