# A bit that flips in a write's key is stored

This bug is open. The model that wrote [the checks of values](verified-bytes.md) suspected it, and another reproduced it.

**How it shows.** A bit flips in a server's copy of a put's key. The put gets 200, and the value is stored under another key, where it may replace one. All voters agree, so comparing them finds nothing.

**Cause.** A value has a checksum from its arrival on. Its key, headers and conditions have one only on the wire and on disk. They have none while the server that took the write parses them, nor while the leader decodes the record and encodes it again.

**What would fix it.** The server could hash each command from a second reading of its request, for the voters to check. That has not been tried. It would narrow the window, but cannot close it for a token's write: nothing that its client sends covers the key, nor a body without a checksum, so no server can tell a flip in the first copy.

**Remedy.** Memory with ECC.

**Test.** `a_put_is_refused_or_stored_under_its_key_whichever_copy_of_that_has_a_flipped_bit` is expected to fail.
