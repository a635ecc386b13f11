# Two operators both get a yes from `may-stop`

This bug is open. **Found by** a model, by reading, and then seen by another on real servers.

**How it shows.** One operator asks whether server 1 of three may be stopped, and another asks about server 2 before the first has stopped anything. Both get a yes. If both act, the set has no majority until one of the servers is started again. Nothing is lost.

**Cause.** `may-stop` only reads. It [reserves nothing](../../decisions/zones.md#what-was-left-out).

**What is left to try.** A yes could be a record in the log, which counts its servers as failures until they have restarted. It has not been tried, since it changes what the command means.
The cluster cannot tell a second operator from one who has changed their mind, or from a script that asks about each rack in turn, as it may today. So a reservation needs a new option, a command that withdraws it, and an expiry for those that are forgotten.

**The test.** `two_operators_are_not_allowed_to_stop_a_majority_between_them`. A passing delay can make the second answer a no, so the bug need not show in every run.
