# Settings, and who they are for

**What holds now.** 21 keys of `[tuning]` are for operators, and [the configuration page](../docs/configuration.md) lists exactly those.
All others are internal: they are still accepted, and only `settings.rs` describes them. A time, a size or a rate may be written with a
unit, as in `"6h"` or `"64 MiB"`. A renamed key is still accepted under its former name.

## The problem

The page listed all 55 keys alike, so the few that an operator needs lay among those that exist for tests. Six hours was written
`21600000`, and a mistake of one zero was valid.

## Which keys are for operators

A key is on the page if a runbook tells somebody to change it, or if its right value depends on the machine or the workload: timeouts,
the link's rate, memory, disk space, the pace of repair and of the scrub, and how much of the log is kept.
The others could not simply become constants, because tests and the simulator shrink them to reach rare paths quickly.

| option for the internal keys | why not, or why |
|---|---|
| A table of their own, such as `[tuning.internal]` | Every script that sets one would break. |
| Accept them only with a flag | The same, and `cluster up` itself writes some. |
| **Accept them as before, and leave them off the page** | Chosen. `Settings::OPERATOR_KEYS` names the others, and a test compares the page with that list. |

## Units

Keys keep their suffixes, so a plain number still says what it counts, and each setting has one name. The price is the odd look of
`merge_after_ms = "6h"`. A second name without the suffix would have doubled the keys.

The command line's crate converts a string by its key's suffix, before `Settings` is read, so the server and the simulator see only numbers.
It refuses what it would have to guess or round: `64M` may mean a power of 1,000 or of 1,024, and `0.5 B` is no whole number.

## Former names

Serde's `alias` refuses a table that has both names of a field. That would happen at once, because `cluster up` writes `fan_out_bytes`,
and a script may then add `lending_bytes`. So former keys are renamed before the table is read. With `--tune` the last one given counts.
In a file that has both, the former name counts, since only a person can have put it there.

## How it works now

[The manual](../docs/configuration.md) says what an operator needs. These settings have finer rules:

| key | in full |
|---|---|
| `set_sizes` | The number of servers in each set up to its own, such as `[3, 5, 9]`, if they differ. `cluster add-set` writes it. A server stops if the cluster has other sizes. |
| `peer_labels` | The [zone and rack](../docs/deploying.md#hosts-racks-and-zones) of each of `peers`, in order, as `"zone=NAME rack=NAME"`. A server announces its own entry, and uses the others only for peers that it has not heard from. |
| `election_timeout_ms` | How long a leader may be silent before another is elected. At least 200 ms. A set of three waits up to 260 ms less for a leader that does not even ping. |
| `silence_limit_ms` | When so many voters have restarted that there is no leader, how long the others wait for a silent one. They wait twice as long for one that still pings. A voter that was left out of [a quorum](quorums.md#a-quorum) waits this long for its silent members. A server also waits this long for missing files before it rejoins. A longer limit guards better against a disk that was restored from an old copy, but delays a start with servers down. At least 1 s. |
| `memory_bytes` | The memory that the whole server is sized for, at least 512 MiB. It is no hard limit. The next five keys, and the index's caches, are in proportion to it unless you give them. Without this key, whatever you add to those five is added to it. As the process nears it, freed memory is returned at once, and the cache of values gives up to 7/8 of its room. A server that [needs more](../docs/sizing.md) all the same goes on, and logs a warning. |
| `reserve_bytes` | The free space at which new values are refused. It is capped at 1/8 of the file system. Of the reserve, new keys may use 2/8, repair 3/8 and compaction 5/8, so the last 3/8 are left for deletes. |
| `direct_bytes_per_s` | While shares reach a server faster than this, it writes them past the page cache, on ext4 and XFS. That takes less CPU and memory, but a value that is first read after more than 2.5 s comes from the disk. 0 turns it off. |
| `scrub_bytes_per_s` | The lowest rate at which the scrub reads shares back to verify their checksums. It reads faster if one pass would take over 28 days. Each pack's shares are also compared with each other, at half that pace. The index is scrubbed at a quarter of this rate, or faster if a pass would take over a month. 0 turns the scrub off. |
| `repair_window_bytes` | The bytes of packs that are being rebuilt for this server at once. A pack counts for at most 1 MiB, or up to 8 while clients write and processors are scarce. A quarter of this applies while clients write, unless the server is `recovering`. More makes repair faster, at the clients' expense. |
| `history_bytes` | How much is kept of the log's lines other than appends, at least 4 KiB. This default, and no other value, grows to hold the last hour, which takes more above some 3,500 writes a second. It is capped at 1/8 of the file system. The leader's setting and disk count. |
| `log_keep_ms` | After `log_grace_ms`, they keep that log up to this age, but only while it is small: under 16 MiB, or under the size of the index, or under 1/16 of the live bytes for all voters together. A larger one keeps the cluster from being `settled`. With 4 of 25 down and over 1 GiB of values, the limit is 1/256 of those, and applies after 30 s unless `log_grace_ms` has been raised. |

Two variables are not for operators:

- `SHARDWRIGHT_FORMER_CERT_VERSION` is set by a server that restarts itself, for its next run. Do not set it.
- `SHARDWRIGHT_TEST_AS_PREVIOUS_RELEASE` is for tests of [upgrades](../docs/upgrading.md): the server claims to know only the previous release's level.
