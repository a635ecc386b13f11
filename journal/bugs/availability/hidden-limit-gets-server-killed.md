# A server was killed for memory if its limit was set above its container

**Found by** a model, as a tester, on real servers.

**How it showed.** With default settings and a limit of 1.5 GiB on the container's parent group, the kernel killed the server after 1.6 GB of puts. The Kubernetes file set no limit, so each pod grew to half of its node.

**Cause.** A container sees no group above its own. Finding no limit, the server borrowed the whole machine's free memory for the values that it had written.

**Fix.** A server borrows only if it can see all that binds it: it sees the machine's topmost group, or its container has a limit of its own and version 1 tells of no lower one. A server that is bound to some NUMA nodes borrows nothing either.
Otherwise the values stay within `memory_bytes`. One module reads both versions of control groups, for `cluster up` too. The pods' limit is now their request. The same run then stored all 2.5 GB in 797 MiB.

**Cost.** A container without a limit keeps at most 768 MiB of new values in memory. Version 2 does not tell of a lower limit above a container that has one of its own, so that set-up still needs `memory_bytes`. Version 2 and NUMA were tried only on made-up files.

**Test.** Those of `cli/src/server/free_memory.rs`, and `a_pod_is_limited_to_the_memory_that_it_requests`.
