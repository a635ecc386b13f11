# One wrong clock ended tokens early, or kept them alive

**How it showed.** A token that was issued through a server with a fast clock removed the rows of live tokens. They left `token list`, and some stopped working. That server
also refused live tokens, and one with a slow clock accepted expired tokens and issued ones that had expired already. Beyond 15 minutes it refused every signature.

**Cause.** Each server judged tokens, signatures and presigned URLs by its own clock, and the state machine removed rows by the issuer's.

**Fix.** The front end reads no clock for these. It asks the server for [the majority's time](../data-loss/wrong-clock-expires-early.md). Rows are removed by the lower bound that the leader has put in the log.

**Cost.** One lock for each reading of the time. While the time is in doubt, which takes a wrong clock beside servers that have not been heard since the start, a credential gets the benefit.

**Test.** `a_wrong_clock_ends_no_token_early_and_keeps_none_alive`.
