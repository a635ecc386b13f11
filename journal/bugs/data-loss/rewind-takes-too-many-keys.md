# A rewind of `ch1` also rewound `ch10/`

**Who found it.** A model that checked the promises.

**How it showed.** `bucket rewind dvr/ch1` undid the writes of channels 10 to 19.

**Cause.** The name was taken as a bare prefix, as it once was by `rm -r`.

**Fix.** It means an object or a directory, and `--prefix` gives the old meaning. A name that only starts other keys gets an error, so that an old script does not succeed in doing nothing.

**Cost.** Such a script needs `--prefix`.

**Test.** `a_rewind_of_a_directory_leaves_those_that_only_start_like_it`.
