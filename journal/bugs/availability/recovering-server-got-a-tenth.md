# A server that counted as a failure got only a tenth of a busy link

**How it showed.** The black-box checker's [seed 3011](../../runs/fault-tests.md#the-audit-of-live-video-and-drives), on five servers with `link_mbit = 1000`, left a wiped server `recovering` for about 80 s, where 60 are allowed.

**The cause.** While live bytes waited, all background work got a tenth of each link, which is 12 MB/s. A server that repaired while clients wrote also used only a quarter of its window.

**The fix.** While any server of a set is `recovering` and lacks shares or a snapshot, the set's links give background work half. That server uses its whole window.

Seed 3011 was then run once, on four cores of a busy machine. The slowest recovery took 28 s, with 3.3 GB live, and `recovers` and `at_the_bound` passed.
The clients made 372,000 requests, against 527,000 in the first run. `slow_downloads` was violated by 21 downloads of one crowd. Their server restarted itself when the checker hid its `raft/`,
which that check does not yet count as a fault.

    python3 tests/blackbox run RECORD --nodes 5 --seed 3011 --tune link_mbit=1000 --seconds 1 --processes 2 --threads 8 --mb-per-s 10 --faults ...

The faults were the 16 that precede the deck. The first runs' load was not recorded, so these options are those of the audit before it, which made as many writes.

**The cost.** Clients may get only half of a full link until the repair ends, and their disks are busier. Imports and merging are in the same class as repair, and share its half.

**The test.** `a_recovering_server_gets_half_of_links_that_clients_keep_full`.
