# A lost object got the head's older tags

A model that tested restores found this.

**How it showed.** `--keep` undid the newer ones in silence.

**Cause.** The object was put again, with the head's headers.

**Fix.** It is mended in place. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `a_lost_object_gets_its_bytes_and_keeps_its_newer_tags`.
