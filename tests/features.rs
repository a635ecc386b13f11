//! No ordinary build gives the server the simulator's flaws.
//!
//! If one did, `src/main.rs` would not compile. This test finds the cause in the manifests, also
//! when only the root package is being tested.

use std::process::Command;

/// The features of `shardwright-core` in a build of the whole workspace and its tests.
fn features_of_core(options: &[&str]) -> String {
    let mut tree = Command::new(env!("CARGO"));
    tree.current_dir(env!("CARGO_MANIFEST_DIR"));
    tree.args(["tree", "--locked", "--workspace", "--invert", "shardwright-core"]);
    let output = tree.args(["--depth", "0", "--format", "{f}"]).args(options).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_build_of_the_whole_workspace_has_no_flaws_unless_it_asks_for_them() {
    assert!(!features_of_core(&[]).contains("flaws"));
    assert!(features_of_core(&["--all-features"]).contains("flaws"));
}
