# A pack that could no longer commit kept other writes out

**How it showed.** In the simulator (seed 101130 at `66caff2a`), a sound server of a sound majority took no write for 20 s. Its window for dispersal had room for one pack.

**Cause.** Each pack of a large value is dispersed by a task of its own, which holds room in the window and a permit. If the upload ended early, its batch was released, and no server would take the pack any more.
The task took that for a lack of servers, and tried again until the request's timeout, 8 s later. The next upload got the window just as it timed out itself, and so left another such pack behind.
The packs of an upload whose session had been closed did the same.

**Fix.** Before each try, the task checks that its batch still has a ticket and a session. A try that has begun is not cut short, since its shares are in the link's queue and must count against the window.

**Cost.** None. An upload whose session was closed now fails at once, and not after 8 s.

**Test.** `a_pack_of_an_abandoned_upload_does_not_keep_other_writes_out` and `nor_does_a_pack_whose_session_has_been_closed`.
