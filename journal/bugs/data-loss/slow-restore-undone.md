# A file that was being put back was taken for an older copy, and destroyed

**How it showed.** Servers started on old copies of their drives, and the operator moved the real files back as `mv` does from another file system: it removes the target, creates it, fills it and removes the source.
24 of 48 objects were then gone for good. A real file that was shorter than the old copy with its new footer was set aside, and never read.

**Cause.** The [rescue of open files](writes-into-nameless-file.md) judged which of two versions was the newer, and acted on that guess. A half-written file looks like an earlier state, so it was replaced, and `mv` finished into a file with no name.

**Fix.** The other version is discarded only if this process gave the file its name, so that no later version can exist. Otherwise it is kept, and the share store moves it to another of its directories, where it is read like any copied file.
So it no longer matters which of the two gets the name.

**Cost.** Both versions of a segment stay until their layers are dead or have been written again. A file of the Raft log that predates the start and is replaced leaves a `.displaced-1` for the operator to delete.

**Tests.** `a_segment_that_is_put_back_slowly_over_an_older_copy_of_itself_is_kept`, `a_file_that_is_put_back_slowly_is_not_taken_for_an_older_copy` and `a_file_that_is_put_back_is_read_although_it_is_shorter_than_the_older_copy`.
