# `lag_seconds` could pass a write that had not been acted on

A model found this when `a_clip_spans_pages_and_a_page_goes_with_its_last_segment` failed once in three runs, with 16 tests on three cores. The test had waited for the metric, and the record still lacked a page.

`record`, `clip` and `join` counted a write's wait from when its line came, which is after the write. They now count from the last moment at which the log was known to be complete. The cost is that the metric may be 0.1 s higher while they work.

That test shows it only on a starved machine.
