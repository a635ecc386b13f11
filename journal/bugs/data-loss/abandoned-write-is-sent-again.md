# A front sends a signed write after its client has gone

**Found by** a model, as a tester.

**How it showed.** boto3 timed out at a front that was cut off, and put new values through another. The first front then stored the abandoned writes, and 18 of 40 keys went back.

**Cause.** Only the connection's reader noticed a hang-up, and that was waiting for room in the spool. The second of grace also began only when the front noticed, however long the write had lain in the kernel.

**Fix.** Whoever is about to send asks the kernel, and the grace counts from the client's last bytes. A hang-up can be stuck behind a body in the client's own kernel. So a body that the front has kept waiting for over a second does not count as whole if a hang-up comes with its end. An attempt at a server whose health check is late ends with its client, and is called off.

**Cost.** Two more system calls for each signed write. A client that closes only its sending half, and whose write waits for over a second, gets 503.

**Test.** `a_signed_write_that_waits_for_room_ends_with_its_client` and `a_signed_write_that_was_abandoned_at_a_frozen_front_is_not_sent`.
