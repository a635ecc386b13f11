# A drain never ended if one server could not reach the other sets

**Fixed.**

## How it showed

One server of the drained set had no link to the set that took the values. The drain stood still with a third of the packs left, and `status` had no problem. Killing that server ended it in 3 s.

## The cause

The packs are divided among the servers that ping, and nobody looked at another's part.

## The fix

A server whose own part has been empty for 5 s works on another's. Each takes a different one, and every 10 s they all go on to the next, so each server tries every part. A move takes effect only
if its value is still in the old place, so two servers at one pack can only waste work. `status` names the servers that reach no set with room.

## The cost

Near the end of a drain, a pack may be copied twice.

## The tests

`a_drain_ends_though_one_of_its_servers_reaches_no_set_that_takes_values`, in the simulator, and `a_drain_that_has_nowhere_to_go_says_so_and_ends_when_it_has`.

## What was tried against it

The drain ended within 13 s when two of its three servers were cut from the target, when one or all reached only one server there, when one reached no voter, and beside a dead server in each set.
With all three cut off, `status` said why, and it ended when the links were back.
