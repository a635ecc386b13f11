# A cluster that was serving failed every readiness probe

**Found by** a model, as a tester, on real servers.

**How it showed.** 7,000 clients put empty values with long keys and headers. Three servers stored 1,500 a second, but all failed the Kubernetes file's probe three times in a row.

**Cause.** The check had 1 s for a read, where a request has 8. A backlog in the log is the same at every voter, and empty puts passed no limiter that would have kept it short.

**Fix.** The check has no deadline of its own, and empty puts [are admitted like others](batch-deletes-crowd-out-everything.md).

**Cost.** A server that cannot serve, and does not know why, fails the check after 8 s and not 1. Balancers and probes have shorter timeouts of their own.

**Test.** `a_flood_of_empty_values_is_shed_and_fails_no_health_check` in `sim/src/scenarios/floods.rs`.
