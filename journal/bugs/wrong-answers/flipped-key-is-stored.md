# A bit that flips in a write's key is stored

This bug is fixed in part. The model that wrote [the checks of values](../../decisions/verified-bytes.md) suspected it, and another reproduced it.

**How it showed.** A bit flipped in a server's copy of a put's key. The put got 200, and the value was stored under another key, where it could replace one. All voters agreed, so comparing them found nothing.

**Cause.** A value has a checksum from its arrival on. Its key, headers and conditions had one only on the wire and on disk.

**Fix.** Three checks follow each other from the request to the log. None changes a format.

| where the write lies | check | if it fails |
|---|---|---|
| In the HTTP code, while its body arrives | The head is read a second time. Every write to an object compares its key. A put also compares its headers, tags, lock and condition, and an append its headers and idempotency key. | 503 |
| In the gateway, while it is queued and dispersed | It has a checksum, which is verified after the batch's digest has been taken. | It is packed again from an intact copy, or gets 503. |
| In the relay and the leader | The digest now has 24 bits of a checksum of the writes. The leader checks the entry that it has encoded against those. | The leader drops it, and the gateway sends it again. |

The last waits for level 12, since one in 65,536 of an earlier release's digests would seem to have a wrong checksum.

**Cost,** not timed. A put's head is parsed twice, and its gateway encodes it five more times. Two batches with one id and the same writes are told apart by 24 bits, not 64, and by 48 if the writes differ. That matters only to a gateway that is resumed from a snapshot.

**What is left.** On a lone server, a put's key was copied 19 times. A flip in two of those still loses it, both while the entry is applied. With three voters or more, such a flip makes one voter differ, and comparing them finds it. A lone voter has nobody to be compared with, and would have to apply everything twice.
And no server can tell a flip in the head as it arrived, unless a signature covers that. A token's does not. The XML of a request is not read twice either, but it is used as soon as it has been parsed.

**Tests.** `no_flip_in_any_of_a_gateways_copies_of_a_key_or_a_header_is_stored` and `a_leader_does_not_order_a_key_that_has_changed_in_its_memory`.
For the lone voter, `a_put_is_refused_or_stored_under_its_key_whichever_copy_of_that_has_a_flipped_bit` is still expected to fail.
