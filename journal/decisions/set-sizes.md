# Sets of different sizes

**What holds now.** The replicated state lists each set's size, and the sets take the server ids in order (`core/src/model/numbering.rs`). A server's configuration has that list up to its own set.

## The problem

A server's set was its id divided by N. So a cluster that began on three machines could only ever add sets of three. About 140 lines did that arithmetic.

## How an id finds its set

| option | what is wrong with it |
|---|---|
| Put the size in the high bits of the ids. | It needs no table, but an operator would meet set 8,193. |
| Start each set at a multiple of its size, so that a place is still a remainder. | It still needs the table, and sets of 3, 5 and 9 would have the ids 0–2, 5–9 and 18–26. |
| **A list of sizes, a byte for each set.** | Every server must learn it. |

The plan was to treat an unknown set as "refresh the catalog". That would have made each of those lines fallible. Instead, sets beyond the list are as large as the last one, so every id has a set.
A server that has not heard of a set lacks its addresses too, so it already failed and retried in just the cases where it now guesses wrongly. Its own set never depends on a guess.
The same rule makes an old cluster's list `[N]`, however many sets it has, so old entries and the migration agree with no extra code.

## Who fixes a size

`cluster add-set` reserves the id together with the whole list, so two copies of the directory cannot disagree. That is not enough: `cluster recover` can lose a reservation, and the voters would then add a set of five as one of three.
So each server sends its own list whenever it follows or rejoins, and the record that adds a set has it too. A server whose list contradicts the cluster's stops before it takes a share.

## Where values may go

A set that could not take a pack left it to any other, and at last to the drained voters. With three voters and sets of 25, a value would have survived one failure where its writer expected twelve.
Now it goes only to a set that is at least as large, and otherwise the write is refused.

A drain moves values by the same path. Forbidding that outright would make one mistaken `--nodes` permanent. So a drain that leaves only smaller sets needs `--shrink`, and its values go to the largest that are left.

The three scenarios in `sim/src/scenarios/set_sizes.rs` passed 100 seeds each. The random runs of the simulator still have sets of one size.
