# A server that was frozen while a bucket was opened turned its viewers away

**Who found it.** A model that asked what follows from a setting's waiting only 2 s for a frozen server.

**How it showed.** One server is paused. A bucket is opened, or gets CORS rules, and that is answered. The server is resumed, and gives 403 to viewers or preflights that were sent after the answer.

**Cause.** Its copy of the configuration counts as recent for 4 s. A read that this copy allows was always checked again, but a refusal was not.

**Fix.** The server confirms its copy before it refuses a read or a preflight.

**Cost.** Such a refusal takes a round of confirmation, as a read does, and without a majority it becomes 503 up to 4 s sooner.

**What such a server may still do,** until it has caught up: allow a preflight by the old rules, and treat a read or an upload by the old default wait or mode. The bytes and the 404s that it gives are current, and the voters decide every write.

**Test.** `a_server_that_was_frozen_while_a_bucket_was_opened_turns_no_viewer_away`.
