//! Which `shardwright` the tests run.

use std::path::PathBuf;

/// The one that `SHARDWRIGHT_BINARY` names, or else the one that Cargo built with the tests.
///
/// Cargo builds that one with the tests' profile and their dependencies' features. So `scripts/test`
/// names the result of `cargo build --release` instead, which is what ships.
pub fn binary() -> PathBuf {
    let named = std::env::var_os("SHARDWRIGHT_BINARY");
    let path = named.unwrap_or(env!("CARGO_BIN_EXE_shardwright").into());
    // Some tests run it from another directory.
    std::path::absolute(path).unwrap()
}
