# A bucket took 300 MB before its quota of 1 kB refused them

**How it showed.** The client had sent `Expect: 100-continue`, and was told to continue.

**Cause.** Quotas are decided in the log, after the body.

**Fix.** Such a put is refused at once if it is larger than both the quota and all that the bucket holds. One linearizable read of the usage shows that the log would refuse it, whichever value it replaces.

**What is left.** A smaller put into a nearly full bucket still sends its body. To refuse it early takes the usage and the size of the value that it replaces, at one position.
No query gives both, and two reads could refuse a put that fitted at every moment.

**Test.** `a_put_that_is_larger_than_the_quota_is_refused_before_its_body`.
