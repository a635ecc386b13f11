//! Which `shardwright` the tests run.

use std::path::{Path, PathBuf};

/// The one that `SHARDWRIGHT_BINARY` names, or else the one that Cargo built with the tests.
///
/// Cargo builds that one with the tests' profile and their dependencies' features. So `scripts/test`
/// names the result of `cargo build --release` instead, which is what ships.
pub fn binary() -> PathBuf {
    let named = std::env::var_os("SHARDWRIGHT_BINARY");
    let built = option_env!("CARGO_BIN_EXE_shardwright").map(Into::into);
    let path = named.or(built).expect("without the feature `server`, set SHARDWRIGHT_BINARY");
    // Some tests run it from another directory.
    std::path::absolute(path).unwrap()
}

/// The program of the last release, which runs at levels 12 and 13.
pub fn last_release() -> PathBuf {
    earlier("f2a1a64e")
}

/// The program of the release before that, which runs at levels 11 and 12.
pub fn release_before_last() -> PathBuf {
    earlier("ef3e5266")
}

/// Only a test with `last_release` in its path may use one, since the others do not wait for their builds.
fn earlier(commit: &str) -> PathBuf {
    let built = Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("earlier");
    let directory = std::env::var_os("SHARDWRIGHT_EARLIER").map_or(built, Into::into);
    let path = directory.join(format!("shardwright-{commit}"));
    assert!(path.exists(), "this test needs {path:?}; `scripts/test install` builds it");
    path
}
