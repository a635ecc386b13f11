# Of two machines with one id, the one at the address sometimes exited

**Found by** a model that tested the operator's promises.

**How it showed.** Three voters were up, and a copy of one started at another address. In about 6 tries of 190, on busy cores, the original exited with 0, so its unit would not restart it.
Three times the copy exited too. Otherwise the copy ran on, although nobody could dial it.

**Cause.** The original [restarts instead of stopping](../availability/unreachable-clone-survives.md) only if the copy calls its address, which the copy did only once it had heard that all its peers were `up`. Three things could keep it from that.

- The original went on dialling and pinging while it waited for that call. A peer for which the two competed stayed `recovering` until the original had exited.
- Peers may hear the two in different orders, and tell each to stop. The copy then stopped without calling.
- A peer sends on its newest connection alone, and the end with the lower id dials again if that leaves it out. A peer with a lower id that had moved to the original's connection was never heard by the copy again.

**Fix.** A machine that is told to stop leaves the peers alone. It calls its address in any case, and exits at once if a twin answers. And until a machine can be spared, it dials again the peers that have left its connection, unless it listens at the very address that they dial.

With whole servers on three busy cores, the original exited in 5 tries of 74 before, and in none of 276 after. A first fix, in which it still competed for the peers, left 2 of 103.

**Cost.** One more handshake for a twin that stops. A starting server that listens at a wildcard or behind NAT may dial once more when its connection crosses a peer's.

**Tests.** `of_twins_that_are_both_told_to_stop_the_one_at_the_address_outlasts_the_other` and `a_twin_regains_a_peer_that_has_moved_to_the_machine_at_the_address`. They use real sockets but no whole servers, with which neither order can be forced.
