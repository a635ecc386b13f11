# A stranger's forms in chunks of one byte stalled the cluster

**Found by** a model, as a tester.

**How it showed.** 144 unsigned forms, 18 MB in all, took over 60 s of three servers' processors, and an encoder's put waited over 10 s.

**Cause.** For each chunk the parser copied all that was unread, and searched it from the start. The task never yielded meanwhile, since a turn was counted in bytes of content.

**Fix.** The fields are appended to one buffer, and only the new bytes and a delimiter's length before them are searched. The fields after the file had the same mistake twice: in gathering them, and in looking for each one's head beyond its end. Each chunk of any body now counts towards its task's turn.

**Cost.** One copy of a form's first 20 KiB.

**Test.** `any_form_means_the_same_in_pieces_of_any_size_and_takes_linear_work`, which counts the bytes that are searched.
