# A test forked the history that it meant to keep

**How it showed.** `voters_on_the_originals_of_their_data_directories_lose_no_values_while_they_catch_up` failed once, with every voter halted for a fork.

**Cause.** It takes two of three voters back to older directories, and relies on the third to have the whole history. But the two had just committed entries that the third lacked, and it wrote others in their place.

**Fix.** One of the two is killed first, and a delete is committed, which needs the third. The servers are unchanged.

**Cost.** None.

**Test.** That one.
