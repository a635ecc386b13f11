# `join` changed between healthy encoders whose parts were byte ranges

A model, as a tester, saw 37 discontinuities in 38 segments, with no fault.

Such a part's file is stored only when its segment is whole. `join` took it for missing after 2.5 parts, and its encoder for silent. A range of an open segment is now waited for as long as its encoder goes on, at no cost.

The test is `parts_that_are_ranges_of_a_growing_file_do_not_count_against_their_encoder`.
