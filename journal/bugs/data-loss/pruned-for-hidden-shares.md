# Servers pruned on the word of more than F whose disks were late

**How it showed.** In the simulator, two servers of three started without the disks of their `shares/`, one after the other. In between a value was acknowledged, of which the sound server had a whole copy.
The set then closed, but the second server repaired its share. All three vouched for the pack, so the sound one pruned. The mounts hid the other two shares, and the value was lost, although no disk was.

**Cause.** [A closed set](late-mount-hides-writes.md) took no cover that rested on more than F servers without labels. But their watermarks could lower a floor to just such a cover.

**Fix.** A server without a label vouches for its shares only while it hears F+1 that have theirs. Otherwise it announces empty watermarks, which also withdraws what it has claimed before (`node/src/holder/announce.rs`).

**Cost.** While more than F servers of a set are down or without labels, those without lower no floor. So they repair up to the old floors, and the extra layers are pruned later.

**Test.** `no_floor_falls_on_the_word_of_more_servers_without_labels_than_may_fail`.
