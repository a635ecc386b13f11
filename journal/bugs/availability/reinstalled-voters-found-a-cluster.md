# Voters that were installed afresh founded an empty cluster

**Found by** a model that tried out the limits which the documents admitted. F+1 machines lost their data and their stubs within a week of `cluster init`, and were formatted again while the others were off. They answered 404, and took writes.

**Cause.** They were exactly as they had been before the first start, and took the others' silence for the lack of a history.

**Fix.** A formatted voter with an empty log recovers only through a leader, or once every voter that has a disk has answered and none knows of a commit. So they do not go on from the remaining disks either, which may lack acknowledged writes:
that is for `cluster recover`. `status` says so, and `cluster go-on` overrules it. A step from the operator's directory was the other option, but it changes every way to deploy, and a script that formats by mistake would run it too.
Voters that run from that very directory need not wait: `cluster init` leaves a note there, of which no copy counts, and the first server to start removes it.

**Cost.** A new cluster on several machines serves only once all its voters have started, or after `cluster go-on`. Founding without a voter cannot be told from this bug. A voter that starts on an empty directory delays the founding by 10 s.

**What no rule can do.** If every voter has lost its disk, and a majority has also lost its stubs and is formatted within that week, no server has anything that differs from a new cluster.

**Tests.** `voters_that_are_installed_afresh_found_no_second_cluster`. The model has `a_majority_that_is_formatted_again_begins_no_history_and_continues_none`, and the simulator `a_majority_that_is_formatted_again_elects_nobody_before_or_after_the_rest_return`.
