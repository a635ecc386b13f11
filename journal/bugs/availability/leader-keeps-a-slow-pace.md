# A leader never measured its link again

**Found by** a model, as a tester, before the change that caused it was released.

**How it showed.** The links were slow while the servers started. The followers found the true rate within five minutes. The leader kept the old pace, and its puts of 2 MB took 0.45 s and not 0.01.

**Cause.** To spare its clients, a leader probed only if its link had been full for a whole interval, which a load in bursts never brings about.

**Fix.** It probes after ten quiet intervals, like any server. It is still spared the early probe for a queue.

**Cost.** One probe in five minutes, as in `f2a1a64e`.

**Test.** `even_the_leader_finds_out_that_its_link_has_become_faster`.
