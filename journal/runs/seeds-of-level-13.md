# A search of fresh seeds, with level 13

## What ordinary runs reach

The first 1,500 seeds replaced a stalled leader 17 times, since only sets of nine or more do so, and 19 of those runs had such sets. They rebuilt 15,544 interleaved packs.
No value had a hash tree: that takes over 128 KiB, and their packs have 40 kB at most. So the simulator got two options, each with a test in the suite.

| option | what it reached |
|---|---|
| `--stalls --servers 9` | In 60 seeds, 29 takeovers and 68 handovers by a slow leader. Its counters showed passed packs, late covers and hedges, each after over 100 spells of starving. |
| `--large-packs` | Packs of 256 KiB, and values of up to eight packs. Trees were not counted. |

Takeovers come from the set's size and not from the stalls: 400 seeds of nine had 147 without them, and 300 had 123 with them.
Refusals by admission, and values kept in free memory, were not counted either. Five clients seldom overload a gateway, so admission still rests on its scenarios.

## The seeds

| build | first seeds | seeds | with stalls | with large packs | garbled | failed |
|---|---|---|---|---|---|---|
| `f2a1a64e` | 71,000,000 | 4,124 | 0 | 0 | 500 | 0 |
| the same, with the options | 74,000,000 | 1,764 | 1,144 | 220 | 200 | 0 |
| with a first draft of `3ac6ba43`, `819f3112` and `c8167045` | 75,000,000 | 672 | 360 | 12 | 0 | 0 |
| with a later draft of those | 76,000,000 | 700 | 300 | 0 | 0 | 1 |
| `dfce10af` | 77,000,000 | 2,300 | 300 | 0 | 0 | 0 |

That is 9,560 seeds, far fewer than the 100,000 that a change to safety calls for. A seed takes about a second of one core, and the machine was shared. No search ran on the release's own commit, or with the `flaws` feature.

## Two failures, both the simulator's

**Seed 0 with large packs,** in the new test. The ending that fills the voters leaves 512 KiB free. With 6 MB of shares the reserve is more than that, so keys were rightly refused from the start. Such runs now have another ending.

**Seed 76,000,088, with `--stalls --servers 9 --sets 1`: `no progress`.** Two voters had just booted, three were cut off, and one had a full disk and waited for room for its log. That left a bare majority, which rightly waited and advised `cluster go-on`.
The simulated operator never gave the word. `has_a_spare_voter` goes by `disk_failures`, which the ending's `FullDisk` in `faults/lasting.rs` does not raise, so it counted the full voter as sound. That fault now counts there too. The cause was found by reading the replay. The seed was of a draft build, so it could not be run again with the remedy.

## A second reading of the last fixes

A model that had not written them looked for an assumption in each, by reading alone, and broke none.

| fix | what was tried |
|---|---|
| [The canvass's last voter](../bugs/data-loss/canvass-passes-over-the-only-holder.md) | The restarted holder recovers before it agrees: its inquiry has then waited for the spared voter, and it has that tail. It canvasses itself: it cannot before it has recovered. It is still down: that is one fault more than F. |
| [A repair's witnesses](../bugs/data-loss/repair-spreads-changed-dead-bytes.md) | A witness that gives no fingerprints counts as having none. So if the sources then fail to give theirs too, the pack passes unchecked. That needs F silent servers beside a change that keeps the checksum, which is beyond the bound. |
| Packs that are passed to a peer | Two peers and the gateway may all disperse one pack. They send the same bytes under the same id, and each cover says as of which state it holds. |
