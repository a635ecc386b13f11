# The slowest links were never measured, and so not paced

**Found by** a model, with `benchmarks/overload`.

**How it showed.** Behind links of 20 Mbit/s, twice the peak of ranges had 43% of it served, and an encoder lost segments. Twice the peak of 64 KB puts changed the leader twice.

**Cause.** A server's first probe moves 9 MB, and has 3 s. Under about 25 Mbit/s it always timed out, and so did every later one, since only a known rate makes a probe smaller.

**Fix.** A probe that times out is repeated with the least window (`runtime/src/link_rate.rs`). The same floods then had 97 and 96% served, with no election.

**Cost.** Such a link is probed for up to 6 s. One of 10 Mbit/s is still not measured if all servers start together, and needs `link_mbit`.

**Test.** `a_link_that_is_too_slow_for_the_first_probe_is_measured_too`.
