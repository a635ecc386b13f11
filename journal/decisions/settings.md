# Settings, and who they are for

**What holds now.** 21 keys of `[tuning]` are for operators, and [the configuration page](../../docs/configuration.md) lists exactly those.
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

The steps of this mechanism are in [the design](../../docs/design/administration.md#settings).
