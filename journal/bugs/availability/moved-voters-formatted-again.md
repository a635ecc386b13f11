# Moved voters could be formatted again

**Found by** a model that tested the operator's tools. Two of three were, and an acknowledged key got 404.

**Cause.** Only the first set had tickets.

**Fix.** Every server leaves its stubs when it first starts, and `format` checks them.

**Cost.** A server of a later set that loses its disk is started on the empty one, without `format`.

**Test.** `a_moved_voter_is_not_formatted_again_with_the_file_that_it_was_first_given`.
