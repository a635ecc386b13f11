# A copy dropped all but the first line of a condition on its source

**How it showed.** By reading, and then in a test. A copy had two lines of `x-amz-copy-source-if-none-match`, and the second named the source's tag. It was carried out.

**Cause.** The copy took the first line of each such header. Everywhere else a condition that appears twice is refused.

**Fix.** It is refused here too, with 400.

**Cost.** None.

**Test.** `a_second_condition_of_the_same_name_on_the_source_is_not_dropped`.
