# Journal

One file for each decision: the problem and how we knew, the options with their numbers, the choice,
and what went wrong on the way.

The baseline is commit `d21590e`. Later versions are compared with [its figures](baseline.md).

## The design

- [Shares first, order second](shares-first.md)
- [The pruning rule](pruning-rule.md), and [why its watermarks go through Raft](marks-in-the-log.md)
- [Compaction](compaction.md) and [healing](healing.md)
- [The Raft library](raft-library.md)
- [Lost disks and old disks](old-disks.md)
- [What really limits FlexRaft](flexraft.md)

## The main job

- [The layered code](layered-code.md)
- [Who codes, and what a pack is](who-disperses.md)
- [The way of a read](read-path.md)
- [The slowest server owns the tail](strain.md), and [giving up on stragglers sooner](stragglers.md)
- [A home for each small value](homes.md)
- [The slowest server owns the tail](strain.md)

## The parts

- [The share store](share-store.md), [the Raft log](raft-log.md) and [the index](index.md)
- [The network](network.md)
- [Memory](memory.md), [spare segments](spare-segments.md), [CPU for each request](cpu-per-request.md)
  and [shedding load](overload.md)
- [Fewer rounds and fewer syncs](rounds-and-syncs.md)
- [Multipart uploads and copies](multipart.md) and [everyday S3](everyday-s3.md)
- [The S3 front end](s3-front-end.md) and [everyday S3](everyday-s3.md)
- [Keys, tokens and revocation](keys.md)
- [Expiry, open buckets and encoders](lifecycle.md)
- [What the client retries](client-retries.md)
- [The load generator](load-generator.md)
- [The commands for many sets](cluster-commands.md)
- [Monitoring](monitoring.md)
- [Replacing a machine](replacing.md) and [stopping a server](stopping.md)
- [The simulator](simulator.md)
- [Failing disks under real processes](failing-disks-in-tests.md)
- [Failing real servers under load](fault-tests.md)
- [Bugs](bugs.md)
