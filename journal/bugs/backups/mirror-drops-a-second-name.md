# A bucket that was given two copies got one

**How it showed.** `mirror video=one video=two --once` exited with 0, and had written nothing to `one`.

**Cause.** The second name took the place of the first.

**Fix.** The command is refused.

**Cost.** None.

**Test.** `a_mistaken_command_does_not_harm_the_copy`.
