# A resumed leader that is killed at once keeps entries that it should not have made

**This is open.**

**How it shows.** A leader is resumed from a snapshot with its memory, appends an entry, and is killed before it has heard a peer or given up the lead, which takes a second or two. After its restart it applies that entry where the others have
committed another, and nothing halts. It gives wrong answers from then on. Wipe such a server before it starts again.

**Cause.** It is [the same](bug-resumed-leader-rewrites-its-term.md) as for a leader that lives on, which takes such entries back. A restarted one cannot: the commit index on its disk lags, so it may have counted them towards a commit.

The same follows if nobody notices the resumption at all. That needs a snapshot that is only a few pings old, less than 2 s of silence, and connections that are not all lost at once.

**What was tried.** Taking the entries back closes every other case that we found. Doing so at a restart would lose acknowledged writes when F+1 voters restart and the rest are dead.
What is left to try is for a leader to write an entry only once a follower has acknowledged it, or to compare entries by their contents.

**Test.** `a_resumed_leader_that_is_killed_at_once_takes_back_what_it_has_appended`, which is expected to fail.
