# A recovery freed the shares of every write that its source had missed

**Fixed.**

## How it showed

A second after the servers had started, they dropped every pack of the lost history as an orphan. Those were acknowledged writes, and volumes into which that history had merged older values.
A disk with a longer history that turned up afterwards was of no use any more.

## The cause

A recovery closes all sessions, and a pack of a closed session that is not in the table was taken for one that never committed.

## The fix

The state remembers where the last recovery began (`core/src/model/losses.rs`). A share from before that is not dropped, unless its holder has seen the pack die while no write was in doubt, as when a client deletes it.
`cluster give-up --yes` ends that, and `status` names the command until then.

The bytes are only kept. Reading them takes an index that knows them, from a better disk.

## The cost

Until an operator gives them up, the disks also keep shares that are really dead: those that died just before the recovery, or while their holder was down. Promise 5 yields to that, and `settled` does not wait for it.

## The test

`the_shares_of_lost_writes_are_kept_until_an_operator_gives_them_up`.
