# Refusals on a full link are slow

**How it showed.** In seed `3:1` of `once_a_gateway_is_overloaded_it_refuses_quickly_and_afterwards_not_at_all`, 501 of 1,883 refusals took over 100 ms. At most one in twenty may. The link carried half of the flood, and its rate was unknown.

**Its cause** has not been traced. The scenario passed before [late covers held a write's turn](../../decisions/useful-refusals.md#what-still-stands-in-the-way), so that rule is the first suspect. An earlier trial showed the same symptom when the limit jumped with a quick batch.

**Its test** is that scenario, with its limits and seeds unchanged, as an expected failure.
