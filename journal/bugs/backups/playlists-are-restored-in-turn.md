# Keys with many versions were restored one after another

**Found by** a model, as a tester of `f2a1a64e`.

**How it showed.** Five keys of 16,400 versions got 40 versions a second, all to one key. `ef3e5266` wrote 113, to all five.

**Cause.** Whole keys were taken into memory until they had 16,384 versions, and a key has one write in flight.

**Fix.** Each key's additions and removals become numbered moves, which are sorted on disk by their number. Only the keys that meet damage or a lock are remembered.

**Cost.** A move repeats its key in the temporary files.

**Test.** `keys_with_thousands_of_versions_are_restored_side_by_side`.
