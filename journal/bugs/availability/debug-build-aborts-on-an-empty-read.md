# A server from a plain `cargo build` aborted

**Found by** a model, while it ran a server from the dev profile.

**How it showed.** The server aborted while it opened a table. Release builds did not, and nor did the tests' builds.

**Cause.** `OsFile::read_at` was asked for no bytes, and gave `rustix` a vector with no capacity. That library has a debug assertion against this, which the test profile turns off in all dependencies.

**Fix.** The vector has room for at least one byte.

**Test.** `many_parts_are_written_end_to_end_and_reads_are_exact` in `store/src/os_disk/tests.rs` also reads nothing. Without the fix it fails only with `cargo test --profile dev`, so the suite would not notice the bug's return.
