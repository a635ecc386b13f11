# A revoked token worked again

A model that tested restores found this.

**How it showed.** That took a restore without secrets, a new head, and a restore of an earlier one.

**Cause.** A cluster passes on only the revocations of tokens whose key it has.

**Fix.** The revocations of each head that was restored are read too. They are still lost if that head is damaged. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `a_restore_without_the_secrets_does_not_hide_a_revocation_from_the_next`.
