//! The Debian package and the container image, built from the binary under test.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::aws::require;
use crate::harness::{binary, shardwright, succeeds};

/// Runs one of the scripts in `deploy/`, and returns the path of what it built.
async fn build(script: &str, out: &Path) -> String {
    let mut script = Command::new(format!("{}/deploy/{script}", env!("CARGO_MANIFEST_DIR")));
    succeeds(script.arg(out).env("SHARDWRIGHT_BINARY", binary())).await.trim().to_owned()
}

async fn run(dir: &Path, program: &str, arguments: &[&str]) -> String {
    succeeds(Command::new(program).current_dir(dir).args(arguments)).await
}

#[tokio::test]
async fn the_debian_package_has_the_program_its_unit_completions_and_manual() {
    require("dpkg-dev", "dpkg-shlibdeps", &["--version"]);
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let package = build("build-deb", dir).await;
    let listing = run(dir, "dpkg-deb", &["--contents", &package]).await;
    assert!(listing.lines().all(|line| line.contains(" root/root ")), "{listing}");
    run(dir, "dpkg-deb", &["--raw-extract", &package, "tree"]).await;
    let tree = dir.join("tree");
    let read = |name: &str| fs::read_to_string(tree.join(name)).expect(name);
    run(&tree, "md5sum", &["--check", "DEBIAN/md5sums"]).await;

    let unit = read("lib/systemd/system/shardwright.service");
    assert!(read("lib/systemd/system/shardwright-front.service").contains("/shardwright front "));
    let program = unit.split("\nExecStart=/").nth(1).unwrap().split(' ').next().unwrap();
    let version = succeeds(Command::new(tree.join(program)).arg("--version")).await;
    assert_eq!(version, succeeds(&mut shardwright("--version")).await);
    let control = read("DEBIAN/control");
    assert!(control.contains(&version.replace("shardwright", "Version:")), "{control}");
    assert!(control.contains("Depends: libc6 (>= "), "{control}");
    assert!(read("usr/lib/sysusers.d/shardwright.conf").starts_with("u shardwright "));

    for completions in [
        "bash-completion/completions/shardwright",
        "zsh/vendor-completions/_shardwright",
        "fish/vendor_completions.d/shardwright.fish",
    ] {
        assert!(read(&format!("usr/share/{completions}")).contains("rotate-ca"));
    }
    for (page, word) in [("shardwright", "cluster"), ("shardwright-cluster-init", "hosts")] {
        let page = format!("usr/share/man/man1/{page}.1.gz");
        assert!(run(&tree, "zcat", &[&page]).await.contains(word), "{page}");
    }
    for script in ["postinst", "prerm", "postrm"] {
        run(&tree.join("DEBIAN"), "sh", &["-n", script]).await;
    }
}

#[tokio::test]
async fn the_image_has_the_program_and_every_library_that_it_needs() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    run(dir, "tar", &["-xf", &build("build-image", dir).await]).await;
    let json = |name: &str| serde_json::from_slice::<Value>(&fs::read(dir.join(name)).unwrap());
    let manifest = &json("manifest.json").unwrap()[0];
    let config = json(manifest["Config"].as_str().unwrap()).unwrap();
    let layer = manifest["Layers"][0].as_str().unwrap();
    let digest = run(dir, "sha256sum", &[layer]).await;
    assert_eq!(config["rootfs"]["diff_ids"][0], format!("sha256:{}", &digest[..64]));
    assert_eq!(config["config"]["User"], "65532:65532");
    let data_dir = run(dir, "tar", &["-tvf", layer, "./var/lib/shardwright/"]).await;
    assert!(data_dir.starts_with("drwx------ 65532/65532"), "{data_dir}");

    run(dir, "tar", &["--one-top-level=tree", "-xf", layer]).await;
    let program = format!("tree{}", config["config"]["Entrypoint"][0].as_str().unwrap());
    let libraries = run(dir, "ldd", &[&program]).await;
    assert!(libraries.contains("libc.so"), "{libraries}");
    for library in libraries.split_whitespace().filter(|word| word.starts_with('/')) {
        assert!(dir.join(format!("tree{library}")).is_file(), "{library}");
    }
}
