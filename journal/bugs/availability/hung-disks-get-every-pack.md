# Servers whose disks hung were still sent every pack

**Found by** a model, as a tester, on real servers.

**How it showed.** With four of nine servers dead, puts behind 100 Mbit/s took 0.09 s. With the same four on hung disks they took 4 s, and up to 17% were refused.

**Cause.** A dispersal did not count a server as absent that had reported a fault of its own. So every pack began at a low level, waited for holders that never answered, and was widened.

**Fix.** Such servers are absent in a pack's first attempt, as long as F+1 others take shares.

**Cost.** A server that cannot write its log or reach the voters also misses packs, and repairs them later.

**Test.** `servers_whose_disks_hang_are_sent_no_shares_unless_they_may_be_needed` in `core/src/policy/health/tests.rs`.
