# A rewind gave up under its own load

**Who found it.** A model that tested a user's daily work.

**How it showed.** On links of 100 Mbit/s, a rewind of 32 films of 20 MiB got `SlowDown`, gave up after 12 s, and had restored none.

**Cause.** It ran 32 copies at once whatever their size, and the first failure cancelled the others.

**Fix.** It copies 64 MiB at once, or four large values. It tries a key again after `SlowDown`, which is a definite refusal, for five minutes. Copies that are under way are finished.

**Cost.** Large values are copied four at a time, where it was 32. That was not timed on fast links.

**Test.** `a_rewind_outlasts_servers_that_tell_it_to_slow_down`.
