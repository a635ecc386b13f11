# Versions of rows and records

**What holds now.** A row or a record whose type has changed since format 10 begins with a mark of two bytes. Nothing is rewritten at an upgrade: `core/src/model/migration` converts old bytes whenever they are read.
New rules begin at the first record of their format.

## The problem

Rows and records were positional postcard, so one new field broke every stored row. Three formats had got by with fields that trailed a value, and with new variants beside the old: three encodings of `ClusterMeta`, and four
records for an address. Format 11 needed a hash inside each extent, where nothing can trail.

## When to convert

| option | what it costs |
|---|---|
| Rewrite the index at the first start. | A pass over up to 83 TB while every server is stopped (projected, for 10¹² keys), room that a full voter lacks, and a cursor that survives crashes. |
| Rewrite it in the background. | Both formats must be read meanwhile, so it is the next option and more. |
| **Convert on reading.** | The old types stay for good. An old row's extents are copied once more when it is decoded. |

The Raft log could not be rewritten in any case: voters compare the bytes of entries, and take a difference for a fork.

## Telling old from new

Old rows have no version, and may begin with any byte. A key prefix for each format would double every lookup and scan. But every old row begins with a varint, and postcard never pads one. So `8b 00`, a padded 11, is free.
A type that has not changed has no mark. That saves two bytes in most tables, and keeps `history_bytes`, which counts the lengths of rows, the same on every voter.

An object's row grows by 2 bytes for the mark, 1 for `shares_second`, and 1 for each extent, or 17 with its hash. A self-describing encoding would cost a byte for each field of each row.

## Voters that upgrade at different entries

One voter has applied an entry with the old program, and another applies it with the new. So a new rule must not touch old entries. A record that raises the format would need a proposer, and writes would have to wait for it.
Each record's own mark does as well: `ClusterMeta::format` rises with the first new one, which is the first new leader's nonce. Even the empty state is of format 10, since a wiped voter may be sent the log from its start.

`tests/fixtures/version-10/steps` has 392 entries that commit `16c6663` applied in its own tests, each with the rows before and after. The test applies each to the rows before, and compares. Our first two
selections lacked `Release` and the table of fallbacks; a second test, which lists what the steps must cover, showed that.

We also rehearsed it with real servers: two sets of three, and one of five. `16c6663` wrote volumes on drives, uploads, a token, expiry rules and a trim, and was killed under load with F voters behind.
Every acknowledged value was right after the upgrade, with F servers dead, after those were wiped and F others killed, after a drain, and in a restored backup. So it was after `cluster recover` of old directories,
by either program. Only the servers' logs showed [a bug](bug-no-move-with-a-server-down.md), which was not the upgrade's.

## What could not go

`SetAddress`, `Announce` and batches without a leader's time are written by no release since format 10, but may lie unapplied in an older log, and must then do what they did. They go when formats 7 to 9 do.

## Versions of a key

No field is reserved. A version's id is its position, which `Info` has. Older versions need a table of their own, by key and inverted position, so that they slow no listing, and a variant of `Name`.
Markers, locks and tags are then fields of `Value`, with a value for old rows. `Name` is also in packs' tables of contents, and `Terms` in tokens, so those two may only gain variants.

## How it works now

Paths are under `crates/`.

### Formats

A row or a record begins with a mark of the format in which its type last changed (`core/src/model/stored.rs`). An upgrade rewrites nothing: old bytes stay until they are overwritten, and
`core/src/model/migration/mod.rs` converts them whenever they are read. Voters are upgraded at different entries, so a format's rules begin only with its first record in the log.

The format in force is the cluster's [*level*](../docs/upgrading.md#levels), which `cluster upgrade` raises by a record (`core/src/policy/upgrade.rs`). A server that sees a raise stamps its directory, and only then uses the new level
(`node/src/startup/level.rs`). Every frame begins with its sender's level, so an older release stops before it reads anything that it might misunderstand.

### A data directory

| path | holds | if it is lost or damaged |
|---|---|---|
| `identity` | the server's id, the generation and the incarnation | the server rejoins |
| `raft/` | on a voter, the Raft log, which is also the index's only journal | the server rejoins |
| `raft-births` | on a voter, when the log's files were created and how far it had got, which shows if they have been copied | it is written again |
| `raft-replaced`, `unapplied/` | on a voter, the entries that Raft has just removed from its log; and those of their writes that a restart without it has dropped | those writes are not reported |
| `index/` | on a voter: keys, the log's lines and the pack table, at a checkpoint | the server rejoins |
| `shares/`, `shares/0001/`, … | append-only segments of shares, about 1,024 to a directory | those shares are repaired, or taken back if they return |
| `*.label` among them | nothing; it tells `shares/` from a mount point or an old copy. The number in its name rises at each start and when a copy takes its place, and the replicated state has it too (`node/src/holder/label.rs`) | the server counts as having lost its shares, until it is repaired |
| `*.history` among them | how far the history has got, which each batch of shares is stamped with too, so that no older state prunes them (`node/src/holder/history.rs`) | the batches' stamps are used |
| `*.hints`, `*.scrub` among them | copies of the segments' footers, for a quick start; the scrub's place | the footers are read; the scrub starts again |
| `archive/` | on a voter, older Raft entries that another voter lacks | that voter may need a snapshot |
| `ballast` | on a voter, room for the Raft log on a full disk | it is written again |
| `version` | the format's version, which `identity` has too | the other is enough |
| `addresses` | the servers that have moved, if any, and where this one was when it learned that | it is learned again |
| `cross-checked` | how far the cross-check of packs has got | it starts again |
| `miscoded` | the packs whose shares here are known to be wrong, until they are replaced | the next read of them tells it again |
| `followed` | on a subscriber, a hash of the history that it has followed | it is learned again |
| `voters` | which set votes and where it is, once that role has moved | it is learned again |
| `founded` | that the directory has been given a Raft log, by a move of the voters or a recovery | it is written again, and the log is kept |
| `suspect`, `superseded` | nothing; they say that the last run met damage, or found that a later incarnation has its id | it is found out again |
| `newcomer` | outside the first set, that the server has been formatted and has never run; or the address of another machine that has its id | it is taken for one that has moved |
| `labelled` | the number of the newest label of `shares/` | the replicated state has it |
| `unlabelled` | until the first start, that `shares/` is new or of format version 7 | as for the label |
| `used-drive-*` | the path of a drive that has been used, so that it is missed if the configuration lacks it | it is written again while the drive is listed |
| `number-of-drive-*` | the highest `number` that a drive has had, or more if it has been replaced | any copy of the drive is taken for the current one |
| `era` | on a voter that has halted, the term in which it goes on if its history is kept, once it has made sure that neither side revoked the founding key | the other voters' is enough |
| `choice` | on a voter that has halted, where its history ended; if it runs again, it takes entries only from voters that have one too, until there is a leader | a voter of the other side can halt it again |
| `diverged` | two histories that differ; the voter does not start while this is there | the other voters tell it again |

A drive has `shares/` too, and its label in `drive`. The empty file `retiring` asks the server to empty it, and becomes `retired` when that is done. `number` rises whenever the drive is opened, which tells it from its copies.

**A name may come to mean another file.** So every sync checks that the file's name still leads to its descriptor, as does a round of all open files each second and before the process ends (`store/src/os_disk`). If the file was replaced,
its bytes are copied back under the name. If it was removed or moved away, nothing more is acknowledged into it. A segment whose file is not as it was recorded is examined again. [The journal](destroying-bytes.md) lists all that removes or overwrites stored bytes.

**Under heavy load, shares bypass the page cache** (`store/src/os_disk/direct.rs`), since [growing it can take longer than the disk does](cold-memory.md). Each append is still synced. The holder then keeps the newest fragments in its own memory, for their readers (`node/src/holder/young.rs`).

Every frame in these files names its cluster and its server (`store/src/frame.rs`), as does the name of every file in
`shares/`. A server that meets another's file stops, says whose it is, and changes nothing.
