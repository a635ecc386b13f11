# A copy of a cluster, configured with other addresses, joined the original

**How it showed.** The directories of a cluster whose servers had once moved were copied for a drill, and every address in the copy's configurations was changed.
The copy's deletes took effect in the original, or the original halted as diverged.

**The cause.** The note `addresses` and the catalog remember where servers are, and came before the configuration. For other sets the catalog is the only source, moved or not.
The copy has valid certificates, so the original took it for its own.

**The fix.** A remembered address is dialled only if it is known to belong with this machine (`node/src/maintenance/addresses.rs`):

- The note has the address of the server that saved it, and the catalog has every server's. A server that is configured with another believes neither.
- When a server announces a new address, all others in the catalog become *unconfirmed*, and each server announces its own again. In a copy only the copy's servers can.

Comparing with the configuration was not enough: it names no server of another set, and a stale file looks like an edited one. Refusing in the handshake was not either,
since a copy that was given its addresses by `cluster replace` has the later certificates.

**The cost.** A new record, and two more values in the byte that said whether an address had moved. After a move every server proposes one record, and the new machine reaches other sets
up to half a second later. A note of an earlier release lacks its server's address, so its moves are [learned again](../availability/lost-disk-after-moves.md).

**The tests.** `a_copy_with_other_addresses_reaches_no_server_of_the_original`, and `a_new_address_makes_all_others_unconfirmed_until_they_are_announced_again`.
