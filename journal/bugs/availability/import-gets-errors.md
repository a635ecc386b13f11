# An import on a quiet set got errors, and made an encoder fail

**Found by** a model, as a tester, on real servers.

**How it showed.** boto3 began to import values of 1 MB in 300 threads, into five servers with links of 100 Mbit/s. Some 260 attempts got 503, and so did 7 to 9 of an encoder's 70 segments.

**Cause.** The bulk limit began at 32 MiB, which is 3 s of that link. The admitted bodies were therefore slow, lost their permits, and let in the rest.

**Fix.** On a paced link every import begins at the least limit, and a bulk body is read only when the inbound link has time for it. [The decision](../../decisions/escaped-work.md) has the figures.

**Cost.** An import on a paced link takes a few packs to reach its speed.

**Test.** `an_import_that_begins_on_a_quiet_set_only_waits` in `sim/src/scenarios/bodies.rs`.
