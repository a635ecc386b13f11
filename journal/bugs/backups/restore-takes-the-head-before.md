# A restore takes the head before one that the store has lost

A model that read the documents for admitted gaps found this. It is fixed, also for the case under "What remains": without `--head`, a restore now fails if it finds any value, page or note of a later head, and prints the `--head` to give.

| option | verdict |
|---|---|
| Warn, as before | The exit status still says that all is restored. |
| Always demand `--head` | It breaks every script, and an operator would copy the number from `backup list`, which knows no more. |
| **Demand it where there is a trace of a later head** | Chosen. It breaks a script only after a run that was killed. Otherwise the restore takes "the last head that the store lists", and no text calls that the newest. |

**How it showed.** With the newest head's manifest and its receipt both gone, a restore warned, took the head before, and exited with 0.

**Cause.** The store then held, byte for byte, what a run leaves that is killed just before its manifest.

**Fix.** A run writes a copy of the manifest into `spares/`. `restore` and `verify` then fail and name the manifest, and putting the copy in its place gives the head back.

**What remains.** If all three are lost, the restore still only warns. It could refuse whenever it warns. But every run that is killed or still running looks so, and that is how a disaster usually finds `run --every`.
The manual promises that any command may be killed and that several may run at once, so the printed restore would fail just when it is needed, and its operator would know no more than it does.

**Cost.** One more write and one more listing for each head, and one more read in `verify`. An earlier release's prune leaves the copies behind.

**Test.** `a_restore_fails_if_the_store_has_lost_every_trace_of_the_newest_manifest`.
