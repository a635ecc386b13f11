# A rewind gave up under its own load

**Who found it.** A model that tested a user's daily work.

**How it showed.** On links of 100 Mbit/s, a rewind of 32 films of 20 MiB got `SlowDown`, gave up after 12 s, and had restored none.

**Cause.** It ran 32 copies at once whatever their size, and the first failure cancelled the others.

**Fix.** It copies 64 MiB at once, or four large values. For five minutes, while the servers answer, it tries a key again whose write has definitely not happened. Copies that are under way are finished.

With only that, one of two runs still failed. A copy that takes over 5 s reports its failure after the status 200, and the client took that for a malformed answer. It now repeats and settles it like any other failure.

**Cost.** Large values are copied four at a time, where it was 32. That was not timed on fast links.

**Test.** `a_rewind_outlasts_servers_that_tell_it_to_slow_down`, `a_rewind_outlasts_a_copy_that_fails_after_its_status`.
