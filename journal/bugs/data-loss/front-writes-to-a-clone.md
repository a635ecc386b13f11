# A front stored writes in a clone on a removed set's machines

**Found by** a model that tested the operator's tools. It acknowledged 20 writes, and the real cluster had none.

**Cause.** A listed address that the status did not report was preferred for ever. A clone has the same id and keys.

**Fix.** A front, a backup or a mirror drops an address that the cluster has left. `cluster clone` refuses a removed set's addresses, which also protects balancers, and listings that know the servers by other names.
`cluster replace` notes the address that it leaves, and that is refused too. Those that an earlier release left are not known.

**Cost.** A drill on such machines needs another port.

**Test.** `a_front_sends_nothing_to_the_addresses_of_a_removed_set`, `an_address_is_dropped_for_as_long_as_the_cluster_has_left_it`, `a_clone_gets_no_address_that_a_replaced_machine_had`.
