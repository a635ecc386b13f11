# Checking every byte by a hash

A read of a whole extent checked its BLAKE3 hash. A range, and so each step of a slow download, was checked only by CRCs, and [five changed bytes could keep them all](../bugs/wrong-answers/share-with-same-crc-is-served.md).
A value from before format 11 had no hash at all. The rule now is that no byte from shares is served or moved before it has matched a hash in the index.

## Ranges

| option | verdict |
|---|---|
| Read the whole extent for each range. | Up to 4 MiB cross the network for a few bytes. That [refused small reads](../bugs/data-loss/miscoded-share.md#the-fix) on slow links. It remains for extents without a tree. |
| Holders hash their own pieces, where they used to send CRCs. | It needs no new format. But each first range has the whole extent read from disk, and it works only while a fragment is one run of the value. Packs may be interleaved later. |
| Put the tree in the index. | 4 KiB for an extent of 4 MiB on every voter, where a key takes 61 bytes now. |
| **Store the tree's nodes for every 32 KiB behind the extent.** | Chosen. They take 0.1% of the value, are coded with it, and count from its first byte, so no layout of rows matters to them. |

The root is the hash that extents have had since format 11. An extent of up to 128 KiB has no tree and is read whole, so values of 64 KB take no more disk than before.

**Nothing says whether an extent has a tree.** A flag would have changed every row, record and message that carries an extent, each with a frozen copy for level 12.
A reader takes the bytes behind the extent, and believes them only if they give the root. So an absent tree, a wrong one and an unreadable one are one case: the extent is read whole, and its tree is computed and remembered.
An old extent in a shared pack pays one small read for that. A move at level 13 gives it a tree.

**Trees are not dead bytes.** A pack's row counts only its values' bytes, and the table of contents used to begin right after that many. We first meant to count trees as part of the values.
But freeing an extent would then have to know whether it has one, and otherwise every pack would look sparse to compaction. So a pack with trees ends with four bytes that give its table's length.
The last of them is 0xff, with which no table can end. One rule of the voters changes at level 13: a pack that holds one value and its tree still has that value's name in its row.

## What it costs

The tree and the root come from one pass. These are microseconds, each the best of 200 trials on one core of a busy machine with AVX-512, with the bytes in its cache.

| bytes | the hash alone | the hash and the tree |
|---|---|---|
| 500,000 | 77 | 81 |
| 1 MiB | 162 | 171 |
| 4 MiB | 697 | 746 |

The value's MD5 takes [1,510 µs for each MiB](verified-bytes.md#what-it-costs). An upload's buffer keeps room for the tree, so a value that is alone in its pack is still never copied. A whole GET does not read the tree.
A move hashes its bytes twice, once to check them and once for the tree. The whole server was not measured.

We reused one `blake3::Hasher` for all leaves at first. `reset` keeps the input offset, and the second leaf panics.

## Values without a hash

Such a value, or part, is read whole and compared with its ETag before any of it is served or moved. The hashes of those bytes become its extents'.
A move would store them, but would rewrite up to 5 GiB because someone read a byte. So a small record stores them, from level 13 on. Until then each server remembers them. The cross-check does the same for values that nobody reads.

If the ETag differs, any extent may be the wrong one. So the check collects every other content that a choice of shares gives with the right CRC, and tries their combinations.
Only an extent's own set can do that. A reader in another set accuses a holder, whose audit replaces the share.

A value that no choice gives its ETag used to be served, and logged when it was moved. It is now refused, and listed as damaged.

## Audits and repairs

Both code shares from a whole pack, which has only a CRC. A repair would have copied a change that keeps it into the new share, and so have turned one wrong share into two.
It now asks the index for the pack's live values, and compares their hashes. That is one query and one pass of BLAKE3 for each pack. Without a leader it compares the shares' fingerprints instead.
An old value that lies whole in the pack is compared with its ETag there. At first each was looked up and fetched again, one after another, and a volume holds thousands.
An audit believed the CRC whenever the index did not answer, and could then overwrite right shares. It now waits.

Both still believed the CRC for the values that a pack's table of contents omits. Seed 34, with `--spoil-tables`, lost a value that way: two shares of five were wrong, and audits overwrote two right ones.
An audit now searches the whole index for such values, as compaction does. A repair does so only if the shares contradict each other.
Refusing to judge such a pack would have needed no search, but would have left an accused holder `recovering` for good.

## The search

Where upper layers are needed, each choice of shares takes a whole decoding. The search tried a million random orders, 128 for each failed read, and then gave up for good.
It now walks through all the choices of each level, once each, in strides that favour no row (`erasure/src/subsets.rs`). A task goes on with it after the read has failed, and rests as long as it works.
Searches take turns of 10 s, so an endless one starves no other. A set of 25 has at most 5.2 million choices at each level. A set of 37 has 18 billion, so no new set may have over 25 servers.
A root over each pack's shares would serve larger sets, but takes disk that promise 5 cannot spare with four servers down.

Each server searches for itself, and a restart begins again. So the holders of the wrong shares repeat the reader's search before they replace them.

**Tests.** `crates/sim/src/scenarios/hashes.rs` and `unhashed.rs`, with the flaws `TrustLeaves` and `TrustOldChecksums`; and `tests/cluster/hashes.rs`. A third of the simulator's miscoded shares now keep their CRCs.
