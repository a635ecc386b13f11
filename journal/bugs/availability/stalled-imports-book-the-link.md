# Stalled imports booked the inbound link

**Found by** a model, as a tester, on real servers.

**How it showed.** Behind 100 Mbit/s, 60 connections each declared 30 MB, sent 70 kB and stalled. Another key's put of 24 MB then took 10 s instead of 2.7, although the link was idle. With the same key it took 22 s. Segments were not slowed.

**Cause.** A bulk body booked the link for all the rest of its pack, whatever it had sent (`Buffer::admit_with`).

**Fix.** It books four times what has arrived, as a live one does, and keeps its place in the queue for the rest. So only a value's first pack is booked in steps.

**Cost.** Several distant clients' first packs may now be read at once, while each one's window opens. A stalled body still wastes four times what it has sent.

**Test.** `stalled_imports_do_not_slow_another`.
