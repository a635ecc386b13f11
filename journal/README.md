# Journal

One file for each decision: the problem and how we knew, the options with their numbers, the choice,
and what went wrong on the way. An entry tells of its own time; [the documents](../README.md#documents) say what holds now.

The baseline is commit `d21590e`. Later versions are compared with [its figures](baseline.md), and [those of the versions up to `80c4248`](earlier-figures.md) are kept too.

## The design

- [What really limits FlexRaft](flexraft.md)
- [Shares first, order second](shares-first.md)
- [The pruning rule](pruning-rule.md), and [why its watermarks go through Raft](marks-in-the-log.md)
- [The layered code](layered-code.md)
- [The Raft library](raft-library.md)
- [Lost disks and old disks](old-disks.md), then [restarting without trusting a disk](restarts.md), which [recovering before voting](recovering-before-voting.md) replaced; and [histories that diverge](divergence.md)
- [Shares that are lost before their pack commits](retractions.md), and [finding the values that cannot be rebuilt](lost-values.md)
- [Compaction](compaction.md), [on full and unequal disks](unequal-disks.md), and [healing](healing.md)
- [Many sets](sets.md), and [what ten cost beyond one](ten-sets.md)

## The main job

- [Who codes, and what a pack is](who-disperses.md)
- [Packers, and why they went](packers.md)
- [What limits 25 small machines](small-machines.md)
- [A queue in front of each link](link-queue.md), and [not adding to one's own load](hedge-budget.md)
- [Writing with twelve down](lending.md)
- [The way of a read](read-path.md), and [a home for each small value](homes.md)
- [The slowest server owns the tail](strain.md), and [giving up on stragglers sooner](stragglers.md)
- [Refusing requests when cut off](isolation.md)
- [Fewer rounds and fewer syncs](rounds-and-syncs.md), then [one beat for writes and reads](beat.md)
- [CPU for each request](cpu-per-request.md) and [memory](memory.md)
- [Admission control, and imports beside live video](admission.md), which replaced the first way of [shedding load](overload.md); and [slow clients](slow-clients.md)
- [Clients that try to exhaust a server](exhaustion.md)

## Disk and network

- [The share store](share-store.md), [its spare segments](spare-segments.md), and [not waiting for blocks to be freed](freeing-blocks.md)
- [Shares that cannot be read, and files that say whose they are](unreadable-shares.md)
- [The Raft log](raft-log.md)
- [The index](index.md)
- [Voters that fill](full-voters.md)
- [The network](network.md), and [the cost of a byte and of a wake-up](cost-of-a-byte.md)

## Keeping a year

- [A share store with 1.5 million segments](many-segments.md)
- [Voters that hold no values, and their room for the index](dedicated-voters.md)
- [The index at 10^9 keys and beyond](index.md#a-year-of-keys), and [the alternatives to it](index.md#other-ways-to-hold-a-year)
- [Snapshots as table files](snapshots.md)
- [Lookups ahead of applying](lookahead.md), and [what limits the order](order-rate.md)
- [Expiry's schedule in the index](expiry-schedule.md), and [what else grew with the keys](bounded-upkeep.md)
- [The Raft log served from disk, and servers that lag](log-archive.md)
- [Tables of contents in packs](tables-of-contents.md), and [merging old packs into volumes](merging.md)
- [Packs of 64 MiB on every path](volumes.md)
- [The ledger of 20 million packs](pack-ledger.md), and [what a subscriber loads after an absence](subscriber-reload.md)

## Clients

- [The S3 front end](s3-front-end.md) and [everyday S3](everyday-s3.md)
- [Multipart uploads and copies](multipart.md)
- [Keys, tokens and revocation](keys.md), and [administration in the replicated order](administration.md)
- [Ignoring what S3 ignores](ignoring-parameters.md)
- [A token for each stream](tokens.md): signed tokens, Basic authentication, imported keys and the share of configuration
- [Reading XML strictly](strict-xml.md)
- [Expiry, open buckets and encoders](lifecycle.md)
- [Reads that wait for a put](waiting-reads.md)
- [Load balancers, and routing by key](load-balancers.md)
- [What the client retries](client-retries.md)

## Operations

- [The commands for many sets](cluster-commands.md)
- [Monitoring](monitoring.md), and [buckets' sizes and the access log](usage-and-access-log.md)
- [The mirror](mirror.md)
- [Going on after the first set is lost](losing-the-first-set.md)
- [Replacing a machine](replacing.md) and [stopping a server](stopping.md)

## Testing

- [The simulator](simulator.md), and [its fault budget and aimed schedules](aimed-faults.md)
- [Model checking restarts and elections](model-checking.md)
- [The load generator](load-generator.md)
- [Failing real servers under load](fault-tests.md), and [their disks](failing-disks-in-tests.md)
- [One test command](test-command.md)
- [Assertions, and peers that talk nonsense](assertions.md)
- [Bugs](bugs.md)
