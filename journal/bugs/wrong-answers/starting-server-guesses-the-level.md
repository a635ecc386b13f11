# A starting server took the lowest level for the cluster's

**Found by** a model, as a tester, on real servers. It is fixed.

**How it showed.** For some seconds of each rejoin, a server answered temporary keys with 501, "needs level 13", in a cluster that was founded at 13. SDKs do not repeat a 501.

**Cause.** A server that had not heard the level gave the lowest as a plain number, and requests were refused by that. A server that has missed a raise had the same fault, also for `AssumeRole`, the newer checksums and a bucket admin's tokens.

**Fix.** What a server has heard is a `HeardLevel`, which can only prove that a level has been reached. A refusal needs `Service::has_level`, which reads the level linearizably, and so waits or gets 503.

**Cost.** Such a refusal takes a round of reads, which all callers share.

**Test.** `a_server_that_has_lost_its_disk_refuses_nothing_for_its_level`.
