# A deposed leader's late append looked like a fork

**How it showed.** In review, and then with two instances of Raft. A leader of five makes an append, and the next leader overwrites its log before that is sent, as can happen in the first moment after a pause.
A follower that still had the old entries took the append for [proof of a fork](brief-resumption-forks.md), which halts the voters.

**Cause.** The checksums of the entries before an append are added when it is sent. They were taken by index alone, and so from the new leader's entries.

**Fix.** A sender adds them only if its log still has the entry that the append follows, with that term.

**Cost.** None.

**Test.** `an_append_that_leaves_after_its_sender_was_deposed_contradicts_nothing`.
