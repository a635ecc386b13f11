//! A bucket mounted by s3fs-fuse. This needs `/dev/fuse`, and the right to mount.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::Command;

use anyhow::ensure;

use crate::aws::{configured, require, url};
use crate::harness::{BUCKET, Cluster, MIB, Process, Value, eventually, succeeds};

/// It is unmounted when this is dropped.
struct Mount {
    point: PathBuf,
    _s3fs: Process,
}

impl Mount {
    async fn new(cluster: &Cluster) -> Mount {
        require("s3fs-fuse", "s3fs", &["--version"]);
        let (key, site) = (cluster.credentials(), &cluster.site);
        let (point, log) = (site.path("mount"), site.path("s3fs.log"));
        fs::create_dir(&point).unwrap();
        let mut command = configured(cluster, "s3fs");
        // Version 1.90 knows only these names, and later ones know them too.
        command.env("AWSACCESSKEYID", key.access_key).env("AWSSECRETACCESSKEY", key.secret_key);
        let options = format!("url={},use_path_request_style", url(cluster, 0));
        command.arg(BUCKET).arg(&point).args(["-f", "-o", &options]);
        let mount = Mount { _s3fs: Process::logged(&mut command, &log), point };
        let point = mount.point.canonicalize().unwrap();
        eventually("s3fs to mount the bucket", async || {
            let is_mounted = fs::read_to_string("/proc/mounts")?.contains(point.to_str().unwrap());
            ensure!(is_mounted, "{}", fs::read_to_string(&log)?);
            Ok(())
        })
        .await;
        mount
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("fusermount").arg("-uz").arg(&self.point).status();
    }
}

/// Why this user may not mount. Root has no such excuse, so for root the test always runs.
fn refusal_of_fuse() -> Option<io::Error> {
    if rustix::process::geteuid().is_root() {
        return None;
    }
    File::options().read(true).write(true).open("/dev/fuse").err()
}

/// From 25 MB on, s3fs copies in parts to rename a file or to change its mode, and it repeats the
/// file's metadata with every part.
#[tokio::test]
async fn s3fs_renames_a_file_of_40_mb() {
    if let Some(error) = refusal_of_fuse() {
        // Unlike `eprintln!`, this is shown although the test does not fail.
        let why = format!("it needs root, or the right to open /dev/fuse: {error}");
        return writeln!(io::stderr(), "\nNOT RUN: {why}").unwrap();
    }
    let cluster = Cluster::new(3).await;
    fs::write(cluster.site.path("film"), Value::fresh(40 * MIB).bytes()).unwrap();
    let _mount = Mount::new(&cluster).await;
    let shell = async |line| succeeds(configured(&cluster, "sh").args(["-c", line])).await;

    shell("mkdir mount/old && cp film mount/old/draft").await;
    shell("mv mount/old/draft mount/final && rmdir mount/old").await;
    shell("chmod 640 mount/final && cmp film mount/final").await;
    assert_eq!(shell("stat --format %a mount/final").await, "640\n");
    let stored = cluster.client().list_all(BUCKET, "").await.unwrap();
    let stored = Vec::from_iter(stored.iter().map(|one| (&*one.key, one.size as usize)));
    assert_eq!(stored, [("final", 40 * MIB)]);
}
