# A server that lost its disk never recovered, if its peers' addresses had been edited before they first ran

**How it showed.** Two of three voters were given other ports by hand, before their first start. The third's configuration was left as it was. The cluster worked, until the third lost its disk. It rejoined, and stayed `recovering`.

**The cause.** A server's first address is no move, so [nobody told of it](lost-disk-after-moves.md). The others dialled the third for what they needed of it, but it could not dial them for a snapshot.

**The fix.** A server tells its own address to every peer that it hears and that is not `up`. The peer uses it only if it has heard that server for 5 s and still cannot dial it, since a configured address may be a better route.
Nothing is saved, and the configured address is still tried whenever the other fails.

**The cost.** A small message twice a second, to servers that are not `up`.

**The test.** `a_server_that_loses_its_disk_finds_peers_whose_addresses_changed_before_they_first_ran`.
