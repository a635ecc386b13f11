//! The `shardwright` binary. The commands are in `crates/cli`; this package adds the allocator, and
//! holds the tests that run the binary as real processes.

use std::process::ExitCode;

use shardwright_sys::Allocator;

// Cargo unifies features across one command. So building the server together with the simulator's
// `flaws` feature would put the planted bugs into the server.
const _: () = assert!(
    !shardwright_cli::HAS_FLAWS,
    "the server must not be built with the simulator's flaws: build the simulator by itself"
);

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// How long freed memory is kept. The allocator's own second is shorter than the pause between two bursts
/// of live video, and on a virtual machine new pages can be very slow: see `journal/decisions/cold-memory.md`.
const PURGE_DELAY_MS: std::ffi::c_long = 30_000;

fn main() -> ExitCode {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    }
    shardwright_cli::main()
}
