# One voter's index from before a recovery halted the whole cluster

**Fixed.**

## How it showed

After `cluster recover`, one voter got back only its old `index/`, as when that is a volume of its own. All the voters halted as diverged.

## The cause

The voter believed its `identity` about the generation of all its files. So it kept the old index as "sound", and showed the abandoned history to the others.
An old `followed` or `diverged` beside new files would have done the same, and an old `raft/` was overwritten, although it may hold lost writes.

## The fix

Each file speaks for itself. Every recovery skips far ahead in the Raft indexes, so an index says which generation wrote it (`predates`, in `core/src/recovery/disaster.rs`).
A voter does not load an index or a Raft log from an earlier generation. It sets both aside, and rejoins. Notes about an earlier generation's history are ignored.

## The cost

A voter that rejoins a recovered cluster reads its Raft log once more.

## The test

`no_mixture_of_a_voters_old_and_new_files_halts_a_recovered_cluster`.

## What was tried against it

After two recoveries in a row, 16 random subsets of a voter's files from either earlier generation, put in place of the new ones or copied over them.
Nothing halted, every write was read, and no abandoned one came back.
