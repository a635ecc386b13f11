# `get BUCKET/dir/ out` writes an empty file

**Found by** a model that tested the operator's tools. With a folder marker `dir/`, as consoles and s3fs make, the command wrote an empty file and exited with 0.

**Cause.** A name with a last slash meant a directory only if no object had it.

**Fix.** It also does if that object is empty.

**Cost.** To get a marker as a file, redirect the standard output.

**Test.** `get_fetches_a_directory_that_has_a_folder_marker`.
