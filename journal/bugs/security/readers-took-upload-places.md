# Tokens that could not write took every upload's place

**How it showed.** Seven tokens that could only read sent 3,240 PUTs to one server, without their bodies. Every other client's upload there then got `SlowDown`. At `678a4b7` none did.

**Cause.** A write that [waits for earlier ones](connections-kept-uncounted-buffers.md) took an upload's place if its token was genuine. Nobody asked whether it could write, or had expired or been revoked.
So revoking the tokens would not have helped.

**Fix.** Only a token that may write, and still stands, gets such a place. Any other's write counts as stalled.

**Cost.** None.

**Test.** `writes_that_queue_under_a_token_that_cannot_write_take_no_uploads_place`.
