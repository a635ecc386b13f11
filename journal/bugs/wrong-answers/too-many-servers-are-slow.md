# More servers were marked slow than the limit allows

**Found by** a model that checked the promises about the status.

**How it showed.** Two of nine servers stall together under load. In 5 of 8 runs both were marked `slow`, although the limit is a quarter of F, which is one. No loss or wrong answer was seen.

**Cause.** Each server judges itself, and gives way to the peers that are slow already or lag more. It compares its present lag with their last reports. While both lags grow, each finds itself the worst, and the mark then lasts for at least 4 s.

**Fix.** Those that read the marks apply the limit too. Of the live servers that declare themselves slow, only the first by id count as that, in the status and wherever work is given out.

**Cost.** Until the marks run out, the server that is spared may not be the slower one.

**Test.** `no_more_servers_than_the_limit_count_as_slow_together`. It replaces an expected failure that fed two detectors each other's reports, since the detectors have not changed.
