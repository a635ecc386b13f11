# More servers are marked slow than the limit allows

**Open.**

**Found by** a model that checked the promises about the status.

**How it shows.** Two of nine servers stall together under load. In 5 of 8 runs both were marked `slow`, although the limit is a quarter of F, which is one. No loss or wrong answer was seen.

**Cause.** Each server judges itself, and gives way to the peers that are slow already or lag more. It compares its present lag with their last reports. While both lags grow, each finds itself the worst, and the mark then lasts for at least 4 s.

**Not fixed.** No fix has been tried. A marked server could give way as soon as it hears of too many with lower ids, which would cut the excess to a round of pings. A strict limit must be applied by those that read the marks. Either changes where shares go, and so needs a long run of the simulator.

**Test.** `no_more_servers_than_the_limit_declare_themselves_slow_together` is an expected failure. It feeds two detectors each other's reports, with no clock or chance involved.
