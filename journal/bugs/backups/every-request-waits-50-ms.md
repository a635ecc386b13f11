# Every request of a backup waited 50 ms

**How it showed.** `benchmarks/backup-sizes` timed out at 10^6 values. `backup run` copied 2,400 values a second at any size, while both it and the server were mostly idle.
The rate followed `--parallel`: 15,000 values took 196 s with 4, 27 s with 32, and 8 s with 128. By hand, a GET of an object took 2 ms, and a GET of the same value by its position 50.

**Cause.** A backup's routes need an admin of the cluster, whose key is confirmed by a linearizable read for each request. That used the read which unauthenticated callers share, and which pauses for 50 ms so that they cannot flood the leader.
So each connection made 20 requests a second. That also held a listing to 20,000 values a second, and slowed a restore's check and its appends. `ef3e5266` has the same limit.

**Wrong guesses.** Something quadratic in the new sorts, and then the host's stolen time. The processor time for each value was the same at 35,000 values and at a million, and a profile showed nothing, since a pause takes no processor.

**Fix.** An admin's signature has been verified by then, so it makes a read of its own, which shares the leader's rounds as any GET does. The check is as strong as it was.
Trusting the keyring's lease would have saved that round too, but would have let a revoked admin read the secrets for 4 s.

**Cost.** A revoked admin key can cause reads until its server hears of the revocation, as any other key can. [The figures](../../decisions/backups-of-any-size.md#what-has-been-measured).

**Test.** `a_backups_requests_do_not_wait_for_the_read_that_strangers_share`.
