# An import sometimes takes a long network for a queue

**Open.** It slows bulk writes. No data is at risk, and no answer is wrong.

## How it shows

With round trips of about 125 ms and live writes beside it, an import of 100 packs should pause for less than a second in all. In two runs of the scenario it pauses for 1.06 and 1.20 s.

## The cause

It is not known, and no fix has been attempted yet. The test passed at `c670145`. Either a later fix has made the pauses longer, or it has only shifted the runs so that an old weakness shows. Bisecting would tell.

## The test

`an_import_does_not_take_a_long_network_for_a_queue` is expected to fail. Its limit, workload and seeds are unchanged. `SCENARIO=3:3` plays the worse run.
