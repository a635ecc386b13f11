# Two sets with one id were both admitted if they first started together

**How it showed.** Two sets had [one id](two-sets-with-one-id.md) and no reservation, and were started at the same moment under writes. In most of 20 runs both machines of some id took shares, until one of them stopped as a twin.
In one run an acknowledged value then could not be read, since the machines of its gateway's set had stopped.

**Cause.** A new server looked for its id in the catalog, and only later announced its address. Two could look before either had announced.

**Fix.** It claims its address with a record that takes effect only if the id has none, and looks again. It takes no share before that (`node/src/startup/newcomer.rs`).

**Cost.** A new kind of record. The first start of a server outside the first set waits for one more commit.

**Tests.** `of_two_new_machines_with_one_id_at_most_one_is_admitted` and `the_first_machine_to_claim_an_id_keeps_it`.

**Tried against it.** Servers first started after an upgrade, at another address, or in place of one that had never run, and all were admitted. So were wiped ones. With [full voters](../availability/newcomer-and-full-voters.md) none was.
