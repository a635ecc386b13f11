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
by either program. Only the servers' logs showed [a bug](../bugs/data-loss/no-move-with-a-server-down.md), which was not the upgrade's.

## What could not go

`SetAddress`, `Announce` and batches without a leader's time are written by no release since format 10, but may lie unapplied in an older log, and must then do what they did. They go when formats 7 to 9 do.

## Versions of a key

No field is reserved. A version's id is its position, which `Info` has. Older versions need a table of their own, by key and inverted position, so that they slow no listing, and a variant of `Name`.
Markers, locks and tags are then fields of `Value`, with a value for old rows. `Name` is also in packs' tables of contents, and `Terms` in tokens, so those two may only gain variants.

The steps of this mechanism are in [the design](../../docs/design/storage.md#formats).
