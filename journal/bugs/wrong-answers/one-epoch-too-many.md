# A long history told 1,025 epochs, not 1,024

**Found by** a model that checked its record of clients' requests against the promises.

**Cause.** The answer was the servers' own summary, which has 1,024 earlier epochs and the current one.

**Fix.** A client is told the first and the last 512.

**Test.** `a_client_is_told_the_first_and_last_512_epochs`.
