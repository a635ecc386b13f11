# Rolling upgrades, by one level

**What holds now.** `ClusterMeta::format` is the cluster's level, and `cluster upgrade` raises it. A server then stamps its directory, and from then on names the new level at the start of every frame.
An older release stops at the raise, at such a frame, or at such a stamp.

## The problem

Versions 8, 9 and 10 each needed every server to be stopped, and so does 11. The handshake accepted one version, and a directory was stamped at its first start, which ruled out going back.
Whatever the next release does, it must run beside this one, which can no longer be changed by then. So this one has to be a correct older half already.

## Where the level lives

The plan was a new field in the catalog. But [the marks of format 11](formats.md) had already given the state a number that rises at the same entry on every voter, and by which replays choose their rules. That is the level.
A raise is an administrative change like a drain, so it gets their authorisation and audit line.

The gateway checks the servers' releases, and not only the command: a raise that nobody knows would stop every voter at that entry, for good. For the same reason `--ignore-down` overlooks only a minority of each set.
A subscriber whose survey has timed out sees all voters as down, and could still propose.

## Keeping an old server out

| option | what is wrong with it |
|---|---|
| Offer two versions in the handshake, and drop the old one after the raise. This was the plan. | Open connections must be found and closed. The refusal comes before anybody is authenticated, so the old server cannot safely stop on it, and would retry for ever. The simulator has no TLS, and would not run any of it. |
| Put the level in the pings. | Pings stay within a set, and other frames can come first. |
| **Put it in every frame.** | Four bytes a frame. |

Three of them are a hash of the level, since a corrupt frame must not stop a server. The first try had only its complement, and the frame fuzzer stopped a server with `7f 80` in its first run.

Stopping at the raise is needed as well. A leader can send the entries after it before its own directory is stamped, and a new rule may apply to a record that looks as it always did.

## Testing it with no earlier release

| option | what is wrong with it |
|---|---|
| Build the previous release in CI. | None has a level yet, and the suite has no time for a second build. |
| Split today's features over two levels, and let a setting pin a server to the lower. | The old half that is tested would be one that nobody runs. Clusters from version 10 would need a way to start at the higher level. |
| **Let the binary claim a made-up level, 127.** | That level changes no encoding, so it tests the mechanism and not its use. |

With the last, the old half is exactly what ships. The new half runs the code that a real one will: the check, the raise, the stamp and the frames. No real release will take 127 for its own.

The scenario in `sim/src/scenarios/upgrades.rs` passed 80 seeds, at 1.6 s of processor time each; the suite runs 6. The test with real servers passed 16 runs of 16, eight at a time.

## What is left

- Only review, and a run against the real previous binary, show that a later change waits for its level.
- A later release will found a cluster at the lower of its two levels, so that one rule covers new servers, rejoins and founders. `status` then asks for `cluster upgrade`.
- `cluster recover` may lose a raise that its voter had not applied. The stamps still keep old releases out, and `cluster upgrade` can be run again.
