//! Which `shardwright` the tests run.

use std::path::PathBuf;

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

/// The program of the last release. Only a test with `last_release` in its path may use it, since the
/// others do not wait for its build.
pub fn last_release() -> std::path::PathBuf {
    let built = std::path::Path::new(env!("CARGO_TARGET_TMPDIR"))
        .with_file_name("earlier/shardwright-ef3e5266");
    let path = std::env::var_os("SHARDWRIGHT_PREVIOUS").map_or(built, Into::into);
    assert!(path.exists(), "this test needs {path:?}; `scripts/test install` builds it");
    path
}
