# A set that started before its disks were mounted acknowledged writes that the mounts then hid

**Fixed.**

## How it showed

After a power cut, all the servers of a set started 12 s before their disks were mounted. They carried on beneath the mount points, and took six writes. The disks were mounted,
and all six were gone. No disk had been lost. It showed with the whole `data_dir` outside the first set, and with `shares/` alone in any set.

## The cause

An empty directory was taken for a new disk. That is safe on up to F servers, which then count as failures. But nothing limited their number, except among voters that lacked their Raft logs.

## The fix

`shares/` has a label (`node/src/holder/label.rs`). A server without one says so in its pings, and is `recovering`. While more than F of a set say so, no pack is dispersed there, whether of new values or of moved ones, and
those servers take no shares but repairs. Writes go to another set, or get 503 at once. A server that started without a label restarts when one turns up, since a disk has then been mounted.

A server labels its `shares/` when it has been repaired **while F+1 others have labels**. Repair alone would not do: an empty set has nothing to repair, and a pack that was written with F down
can be repaired from one server. So when more than F have no label, none can get one, until disks come back or an operator runs `cluster reopen`. `cluster recover --yes` counts as that word, and so does `format` for a server that has never run.

A directory of format version 7 is adopted if it has segments, and otherwise as soon as it lacks no share.

We did not limit rejoins instead. The waiting servers would have served no reads or deletes, and a late `shares/` needs no rejoin.

## What is left

Servers whose disks go missing one at a time are each repaired, as after any lost disk. If more than F of those disks are later mounted all at once, that is more than F old disks.
What they leave beneath the mount points [is recognised as old](used-mount-points.md).

## The cost

- A set that has really lost more than F servers' shares takes no values until an operator says so. Three tests of such losses have that step now.
- A server that was repaired while F others were down stays `recovering` until one of them is back.
- Each server looks for its label four times a second. The data directory's version is now 8.

## The tests

`new_values_avoid_a_set_that_started_before_its_data_directories_were_mounted`, `a_set_whose_shares_are_not_mounted_refuses_values_even_if_it_had_none`,
`a_set_whose_shares_are_unmounted_while_it_runs_refuses_values_until_they_are_back`, `a_set_that_has_lost_its_shares_takes_values_again_once_it_is_reopened`, and for version 7 `the_directories_of_the_release_without_labels_are_adopted_with_all_that_they_hold`.
