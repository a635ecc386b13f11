# A new server did not start while the voters were full

**How it showed.** The voters had no room even for a delete. A server of the second set was started for the first time, and served nothing, not even reads, without saying why.

**Cause.** It waits for [its claim](../backups/two-newcomers-at-once.md) to commit. Full voters take only the records that a starting server needs, and the claim was not among them.

**Fix.** It is now, unless it would change nothing.

**Cost.** One record of the last room for each new server.

**Test.** `a_new_server_can_claim_its_id_while_the_voters_are_full`.
