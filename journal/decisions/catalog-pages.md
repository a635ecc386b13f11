# The catalog in pages

The catalog's maps are divided into 256 pages each, by a hash of the name, and each page has a digest. A change copies one page. A checkpoint writes,
and a subscriber is sent, only the pages whose digests differ. So 10,000 buckets fit with 20,000 keys and 24 MiB of configuration.

## The problem

The catalog was copied whole at each change, written whole into every checkpoint, and sent whole to every subscriber. It was therefore limited to 2,000 keys and
1 MiB of configuration, which ran out at about 1,690 customers with a policy, CORS and eight rules each. Its N addresses also went to N servers at each change.

## The options

Only the last was built.

| option | why not |
|---|---|
| Configuration as rows of the index, with a cache in each gateway | Requests are authorised from the local copy. A miss would cost a round trip, and the caches would need invalidating within the keyring's lease. |
| A log of changes in each relay, as for the pack table | It needs a second path for gaps and first loads, and that path must send more than a frame while the catalog changes. |
| A Raft index on each entry | Deletions need tombstones. Voters upgrade at different entries, so their stamps would differ. After a recovery an index can name another state. |
| Pages with digests | The comparison depends only on contents. So one path serves changes, gaps, first loads, new relays and checkpoints. |

## What it gains and costs

`core/tests/state/catalog.rs` has 10,000 customers, each with a key, a policy of 1,000 bytes, CORS and eight rules. The whole is 15.4 MB.
A new key or bucket exchanges 15 to 16 kB with a subscriber, most of it the list of digests, and stores 1 to 2.5 kB. A change of configuration exchanges 71 kB, and stores 57.

On a crowded machine, through a real subscriber, 9,998 buckets were created in 6 s and given 2 kB of CORS each in 17 s. A backup of them took 3 s.

- A subscriber with more than 16 pages lists them only when told that the catalog has changed. So the first change after a quiet time takes two round trips.
- A page holds about 40 buckets at that size. A hundred changes between two polls therefore send a third of a map.
- A reply has 256 KiB of pages at first, and each further one twice as much. With a fixed size, a steady stream of changes could keep a subscriber from ever finishing.
- The limit of 24 MiB comes from backups: a snapshot has all configuration in one row, which must fit in a frame of 32 MiB.
- Creating or deleting a bucket still looks at every key, as does trimming a deletion from history.
- Entries of format 10 keep the old limits, since voters that have not been upgraded refuse what is beyond them.

## Tried against it

Two sets of three servers were upgraded from format 10 with 400 buckets, each with its own key. While 800 changes of 7 kB each were being made, three revocations reached all six servers in 0.2 to 0.3 s.
After a restart, a subscriber and a voter whose index had been deleted both had every bucket's last configuration, and refused exactly the revoked keys.

The steps of this mechanism are in [the design](../../docs/design/administration.md#keys-and-configuration).
