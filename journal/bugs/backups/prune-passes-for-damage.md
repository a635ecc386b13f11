# `verify` beside `prune` reported damage

A model that tested backups found this.

**How it showed.** It named lost values in a sound backup. A second prune, or a restore, could fail in the same way.

**Cause.** They listed the heads once.

**Fix.** A command that meets damage lists the floors again, and starts over if there is a new one. `verify` does not read again what it has found sound.

**Cost.** None without damage.

**Test.** `what_a_prune_deletes_meanwhile_is_not_taken_for_damage`.
