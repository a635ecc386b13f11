# `rm -r dvr/ch1` also removed `ch10/`

**Cause.** The name was taken as a prefix, as the help said, but not as anybody who knows `rm` expects.

**Fix.** It names an object and a directory. `--prefix` asks for the old meaning. If only keys that start like the name exist, the command fails and names that option, so a script that relied on it does not succeed without deleting.

**Test.** `removing_a_directory_leaves_those_whose_names_start_like_it`.
