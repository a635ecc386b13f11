# A disk that was mounted late went unnoticed, and its set stayed closed

**How it showed.** In a random run of the simulator, one of three servers lost its disk, and another started without its `shares/`. That came back within a second, but the set took no values until an operator would have reopened it. Nothing was lost.

**Cause.** The server had crashed earlier, between [raising its label's number](../data-loss/used-mount-points.md) and noting that. So it watched for a label with the old number, and the one that turned up had the new.

**Fix.** A server that has no label also restarts for one with a higher number, which it would have accepted at its start.

**Cost.** It lists `shares/` four times a second while it has no label.

**Test.** `a_late_disk_is_noticed_although_its_label_is_newer_than_any_that_was_noted`.
