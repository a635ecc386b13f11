# Which known issues really lie beyond the fault bound

A review of `ef3e5266` held that nine known issues, and the case of two old disks, lie beyond the fault bound or cannot be prevented.
Another model attacked each argument, from its journal entry, its test and some of the code. It ran nothing. The verdicts and the likelihoods are model-labelled.

It asked three questions. Are over F servers faulty? Do the servers see the same as in a case that they must serve? Is there a cheap prevention?

| case | verdict | how likely |
|---|---|---|
| [old data directories](#old-data-directories-and-two-old-disks) | Beyond F, but **the argument fails** unless the machines have booted. | The likeliest: one mistake in a deployment does it. |
| [two old disks](#old-data-directories-and-two-old-disks) | The same. | Low. |
| [voters that are resumed together](#voters-that-are-resumed-together) | **Fails.** It is within F, and a wait prevents it. | Almost none. |
| [a forgotten token](#a-forgotten-token) | Beyond F, but **a new level prevents it cheaply.** | Almost none. |
| [a restore of the head before](#the-rest) | Cannot be told, but **an obligatory `--head` prevents it.** | Low. |
| [removed voters](#removed-voters) | Holds, but it takes fewer old machines than was said. | Very low. |
| [a flipped key](#the-rest) | Holds. | Very low, and almost none with ECC. |
| [another store's late write](#the-rest) | Holds. | Low. |
| [a false `--fenced`](#the-rest) | Holds. | Low, but operators of a recovery are in a hurry. |
| [moved shares](#the-rest) | Holds. Nothing is lost. | Very low. |

## Old data directories, and two old disks

Both are beyond F. F+2 answers include two holders of each write, so hiding one takes F−1 absent voters and two old disks, or more old disks.

[The argument](../bugs/data-loss/old-data-directories-empty-drives.md) is that such voters are as they would be after a power cut. That is true only if their machines have booted.
Otherwise each has [a bookmark](bookmarks.md) that is *ahead* of its log, which proves that the disk has gone back. `Currency::new` deletes that proof, and the voter then counts as one that has merely booted.
So three voters that all had the proof elect a leader, and deny a key. `voters_that_are_all_on_old_directories_deny_no_newer_key` is that very case, since it clears no bookmark.
So is the likeliest accident: all servers are stopped, their directories are put back from a backup or a mount is missing, and they are started again.

**Fix.** Keep a bookmark that is ahead of the log, and mark it as contradicted, so that the log cannot grow to fit it. Such a voter gives no answer that counts, like one without its disk, until a leader has caught it up or `cluster go-on` is given.
Within the bound that costs nothing, since the voter is one of the F. It needs no new file and no change of a message, but it is a change to voting, for the model checker first.
To go back on purpose then takes `cluster go-on`. After a boot, or in new containers, the argument holds.

## Voters that are resumed together

[That case](../bugs/data-loss/voters-resumed-together.md) has two faulty voters of five. The two other holders are sound, and only miss the 0.8 s of notice, though a sound voter may be 5 s late.
It does look like F crashes. But F crashes need only be served within 20 s, and where that would risk an acknowledged write, the write wins. So this is a trade-off, and not an impossibility.

**Fix.** An election waits for every voter that has neither refused a connection nor been silent for 5 s, unless those who have answered share over F voters with every earlier quorum. On five that is any four voters; on 25 it is 24.
Killed processes and one frozen leader of five or more would cost what they do now. A frozen leader of three, or two silent machines that include the leader, would stall writes for 5 s instead of 0.7 to 1.5 s. That breaks the limit of 2 s for live video.
Twelve leaders that freeze in turn would take about 30 s, by estimate. [A form with larger quorums](wider-quorums.md) was built later, and misses promise 4 too.

**It is not worth that.** Two virtual machines must be snapshotted and resumed within 2 s with their TCP connections intact, so no byte between them and the third voter may have been acknowledged meanwhile. Only the model checker has shown it.
List it as within the bound, or state that a voter which is late for an election's notice counts as faulty when several have been resumed.

## A forgotten token

All disks are old, so [the case](../bugs/security/forgotten-token-outlives-its-bucket.md) is beyond F. Its entry says that ending an earlier release's signing key sooner would change how old logs replay. That does not hold for a new level.

**Fix.** On entering level 13, limit a signing key that does not begin with `term-` to the numbers that have been given out, as a leader's first record does for the others.
A disk from before a token of level 11 is itself below level 12, so it must pass that step. If it is migrated at its start, do it there, and no moment is left in which the token works.

## Removed voters

[The entry](../bugs/availability/removed-voters-serve-again.md) says that a majority of whole machines must go back. Fewer do. Of five, two may have been down during the move, and never have been told. Two old images then make F+2 answers, while the fifth is rightly switched off.
That is still F+1 faults if the fifth counts, and those four see what a cluster of one set sees after a power cut. So the argument holds, but the known issue should say "old images, with voters that missed the move".

## The rest

- **[A flipped key.](../bugs/wrong-answers/flipped-key-is-stored.md)** One bad memory is enough, so this is not beyond F; the bound simply does not cover memory. A key that flips as it arrives equals one that was sent so. Another check in the voter would leave a later copy unchecked.
- **[Another store's late write.](../bugs/backups/mirror-complete-before-late-write.md)** No condition survives a delete of the key, and a delete has no form that can be called off. The mirror names the key, so it claims nothing false.
- **[A false `--fenced`.](../bugs/backups/recovery-beside-old-majority.md)** The old majority sees F voters down. A lease would not help, since that majority could renew it.
- **[Moved shares.](../bugs/data-loss/shares-moved-while-running.md)** At that start the original is the newest disk that was ever used, so the server must take it. The copies are then over F old disks. Reads get 503, and unmounting gives all back.
- **[A restore of the head before.](../bugs/backups/restore-takes-the-head-before.md)** The store is as a killed run leaves it. But the command need not guess: with an obligatory `--head` it never claims to have the newest.
