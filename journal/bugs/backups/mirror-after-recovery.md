# After `cluster recover`, the mirror destroyed the only copies of lost writes

**How it showed.** It put older values over those that the source had lost. If it was over 1,000 lines behind, it also deleted objects.

**Cause.** It learnt of a recovery only on reaching its line in the log, and even then stopped only its deletes. Workers read a key's current value, whatever line they are at.

**Fix.** Every answer names the cluster's generation, and the mirror's clients refuse one of another. So no value and no absence from after a recovery reaches the copy. A mirror that has lost its progress does not begin on a copy that has objects. The mirror stops until it is given `--start-over`.

**Cost.** Nothing is copied between a recovery and the operator's command.

**Test.** `a_mirror_that_is_far_behind_leaves_the_copy_alone_after_a_recovery`.
