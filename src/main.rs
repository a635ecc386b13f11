//! The `shardwright` binary. The commands are in `crates/cli`; this package adds the allocator, and
//! holds the tests that run the binary as real processes.

use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    shardwright_cli::main()
}
