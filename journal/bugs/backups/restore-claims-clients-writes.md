# Finishing a restore undid clients' writes

A model that tested restores found this.

**How it showed.** Deletes and roll-backs were undone, in spite of `--keep`.

**Cause.** Markers and known ETags passed for the earlier attempt's.

**Fix.** The cluster remembers which positions a restore took. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `finishing_a_restore_keeps_what_clients_have_written_meanwhile`.
