# `may-stop` said yes just after a link had broken

**Found by** a model that checked the promises about the status.

**How it showed.** The link between servers 3 and 4 of five broke. For 1 to 2 s, `may-stop` still let 0 and 1 be stopped, although the other three did not all reach each other.

**Cause.** Only the links between sets were tried. Those within a set were judged by the pings, which take that long to be missed.

**Fix.** For `may-stop`, each server also sends an echo to each of its peers, while the disks are being checked. The request is the one for the main links, naming only the server's own set, so no message is new.
A link still goes by the pings if neither end reports on it, as when both run an earlier release. So do those of `status --wait-up`, which tries only the main links.

**Cost.** One echo each way on each link of a set. If one is broken, the answer takes 2 s longer.

**Test.** `may_stop_counts_a_link_within_a_set_that_has_only_just_broken`, with real servers.
