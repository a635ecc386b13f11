# A clone can be given the original's directories

**Found by** a model that tested the operator's tools. `--data-dir` led to the original's data through a symbolic link. The clone started on that data, and a delete in the drill took the key from the original.

**Cause.** The command compared paths as text, and did not see where a relative one led from the clone's directory.

**Fix.** It follows both paths as far as they exist, compares the directories themselves, and refuses one inside the other too.

**Cost.** None.

**What remains.** It cannot see the links and mounts of other machines.

**Test.** `no_other_path_gives_a_clone_the_directories_of_the_original`.
