# One test command, and the binary that it tests

**What holds now.** `scripts/test` installs what it needs and runs every check, against the release binary. `tests/cluster` needs
only Rust and a C compiler, and the tests with other people's programs are in `tests/interop`. The server does not compile with
the simulator's planted flaws. [Contributing](../../CONTRIBUTING.md) lists the steps.

## The problem

The README said `cargo test --workspace --release`, and that failed on a fresh machine after most of the suite had run.
One test binary held both our own promises and the tests that drive other people's programs, and only `.ci/run`
installed those. On a Debian 12 machine without ffmpeg, Chromium, Prometheus and s3cmd, seven tests failed for lack of them.
Ten tests of our own promises also needed curl, Python, boto3 or the AWS CLI, merely to send a request or to get a terminal.

The same command tested the wrong binary. The simulator turned on the `flaws` feature of `core`, and Cargo builds a crate
once, with every feature that anything in the command asks for. So `--workspace` gave the server the planted flaws' hooks.

## The layout

`tests/cluster` needs only Rust and a C compiler. Its odd requests go through `tests/harness/http.rs`, and are signed by
Amazon's library, so that the signer is still not ours. `tests/interop` has `test = false`: plain `cargo test` leaves it out,
and no test has to skip itself. The price is that `--all-targets` leaves it out too, so `scripts/test` lints it by name.

The `test` profile is optimized, so `--release` is no longer needed. It keeps overflow checks in our crates.

## Keeping the flaws out

| option | why not |
|---|---|
| Leave the simulator out of the default members | `--workspace` would still turn the feature on. |
| Give the simulator a workspace of its own | It would need its own lock file, and could then run other versions of Raft than the server does. |
| Have the tests build a second binary | `cargo build --workspace` would still leave a flawed one in `target/`. |
| **Make the feature optional in the simulator, and refuse it in the server** | Chosen. The planted flaws need a command of their own. |

`crates/cli/src/lib.rs` now asserts at compile time that the feature is off. `scripts/test` checks that a build with it fails, and
`a_build_of_the_whole_workspace_has_no_flaws_unless_it_asks_for_them` checks the manifests. A side effect is that ordinary
seeds run without the hooks, as the server does.

Even so, Cargo builds the tests' binary with the features of the tests' dependencies. So `scripts/test` runs
`cargo build --release`, and names the result in `SHARDWRIGHT_BINARY`.

## What was tried, and what was not

On Debian 12, the packages were installed on a development machine and in a minimal `debootstrap` system. The Python
clients were installed, and the suite was run, only on the former. Ubuntu has not been tried; its Chromium is a snap.
