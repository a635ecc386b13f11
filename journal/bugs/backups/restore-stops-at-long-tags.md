# One object made a head unrestorable

A model that tested restores found this.

**How it showed.** Every restore ended with 431.

**Cause.** Its tags did not fit beside its headers, and any refusal ended the restore.

**Fix.** Long tags get their own request. A value that is refused is named as missing. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `an_object_with_the_most_headers_and_the_longest_tags_is_restored`.
