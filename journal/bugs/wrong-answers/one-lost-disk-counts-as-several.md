# One lost disk makes sound servers `recovering`, and `spare_failures` negative

This bug is open. **Found by** a model, as a tester of limits.

**How it shows.** Five servers take puts, and one loses its disk. As it rejoins, servers that were never away show `recovering`, and `spare_failures` falls to −1 or −2 for 0.1 to 0.5 s.
That happened in 3 rounds of 4. If another server had just returned with packs to repair, it fell to −2 or −3, in 5 of 5. It errs on the safe side, and the alert waits for 30 s.

**The cause,** by reading. When the wiped server's claims are withdrawn, every server that was forgiven a pack on their strength [owes it again](../availability/forgiven-on-a-withdrawn-claim.md). Each then counts as a whole failure, although that pack is short by only one server.

**What is left to try.** Count the failures by the worst pack's cover, and not by adding up the servers that owe something. `may-stop` rests on that count, so a mistake there could lose data. It has not been tried.

**The test.** `one_lost_disk_beside_a_server_that_was_away_counts_as_two_failures_at_most`.
