# The front and the balancers removed a client's write id

**How it showed.** A model that checked a record of requests against the promises found it. A put that its client repeated with one id took effect twice.

**Cause.** All three replaced the header with their own, or removed it.

**Fix.** They add an id only if there is none. An id counts only for its credential, so a client can harm nobody else with it.

**Cost.** None.

**Test.** `a_clients_own_write_id_reaches_the_servers`, “only reads and encoders writes are sent twice” (since removed or renamed).
