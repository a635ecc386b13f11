# With one server down, a short freeze of the rest was a long outage

**How it showed.** One server of five was down, and the other four froze for 2.5 s. They then served nothing for 6 s more. If that recurred every 7.5 s, they served nothing at all.

**Cause.** After [a silence of 2 s](resumed-server-trusted.md) they all recovered as after a restart. So their inquiries waited 5 s for the dead server, afresh each time.

**Fix.** An inquiry for a voter that has only been out of contact does not wait for the *absent*: those whose ports refuse connections, or that have already been silent for 5 s (`core/src/recovery/attendance.rs`).
A voter's own freeze does not count as its peers' silence, and after one, even a peer that was absent gets 0.8 s to show that it has come back.

We did not end the inquiry once F+2 have answered. That would not help with F down, and would give up the cover for several voters that are resumed together.
An inquiry after a real restart still waits for all, since the others may be booting.

**Cost.** In the simulator, the first write after such a freeze takes a median of 0.5 s if the dead refuse connections, and 1.2 s if they are silent, with one of three, and one or two of five, down.

**Test.** `a_short_freeze_of_the_survivors_is_a_short_outage_however_many_are_dead` in the simulator, and `survivors_of_a_freeze_do_not_wait_for_a_dead_server` with real servers.
