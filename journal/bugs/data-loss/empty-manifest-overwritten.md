# The manifest of an empty index was overwritten with that of another mount

**How it showed.** Copies of a new cluster's data directories were mounted over the running servers, and unmounted 3 s later. No server could start: each real index named a table that was only in the copy.

**Cause.** The server had made its first checkpoint in the copy, and still had that manifest open when the real one showed again. It [keeps an open file under its name](slow-restore-undone.md) if what is there is an earlier state of it.
A file that differs only by ending with zeros counted as that, for the sake of the Raft log. The manifest of an empty index is all zeros after its header.

**Fix.** That rule is applied only to the files of the Raft log.

**Cost.** None.

**Test.** `a_file_in_another_mount_is_not_taken_for_an_earlier_state_because_it_ends_with_zeros`.
