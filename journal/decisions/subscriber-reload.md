# What a subscriber loads after an absence

**What holds now.** A subscriber that has missed more changes than its relay remembers loads only the ranges of pack ids in which something changed.
It serves clients while it loads.

## The problem

A relay remembers the last 32,768 changes to each set's pack table, which is seconds of a busy set. A subscriber that was paused for
longer loaded the whole table again, into a second copy, and then compared the two under the ledger's lock. If it missed changes
while it loaded, it began again from the first page, so a large table under heavy writes might never have been loaded.

## The options

Only the third was built. The sizes are calculated, for 40 sets that each change 1,500 packs a second.

1. **Remember more changes.** Ten minutes are 3.6 × 10^7 changes of 72 bytes: 2.6 GB on every voter.
2. **Keep the changes in the index.** That adds a row and a deletion to every change of a pack, on the thread that limits the order's rate.
3. **Remember where the changes were.** A pack's id counts up within its session, and it is mostly young packs that change. The relay
   notes the last Raft index at which each range of 256 batches changed. Those ten minutes are about 70,000 ranges, and it keeps up to
   524,288. The subscriber loads these ranges from the index, and a pack that a range's page lacks is dead.

## The choice

The third. A pass that misses changes is finished, and followed by another over the ranges that changed meanwhile. A relay that has
restarted knows no ranges, and says that it is busy, so the subscriber turns to a voter that does.

In `a_subscriber_that_was_away_loads_only_the_part_of_the_table_that_changed` real servers must load under half of the table. The simulator
catches two planted flaws: moving on to a state before its last page has come, and keeping pages that have missed changes.

## What is left

- Deletes that are scattered evenly over old volumes touch every range, and the subscriber then loads as much as before, though in place.
- A subscriber keeps no table on disk, so it loads the whole table when it restarts. [That is measured](pack-ledger.md#results).
