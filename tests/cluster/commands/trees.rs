//! `put`, `get` and `rm` of whole directories.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::Path;

use futures::{StreamExt, stream};
use walkdir::WalkDir;

use crate::harness::{BUCKET, Up, Value, fails, random, succeeds};

fn files_in(dir: &Path) -> BTreeMap<String, Vec<u8>> {
    let paths = WalkDir::new(dir).into_iter().map(|entry| entry.unwrap().into_path());
    let name = |path: &Path| path.strip_prefix(dir).unwrap().display().to_string();
    paths.filter(|it| it.is_file()).map(|it| (name(&it), fs::read(&it).unwrap())).collect()
}

#[tokio::test]
async fn a_directory_comes_back_as_it_was_put_and_no_key_leaves_it() {
    let up = Up::new(1, "").await;
    let command = |arguments: String| {
        let mut command = up.command(&arguments);
        command.current_dir(up.site.dir());
        command
    };
    for number in 0..60 {
        let dir = ["", "a/", "a/b c/", "é&<%+/"][random::within(0..4)];
        let path = up.site.path(&format!("source/{dir}{number}"));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, Value::fresh(random::within(0..3) * 70_000).bytes()).unwrap();
    }
    let source = files_in(&up.site.path("source"));
    assert!(succeeds(&mut command(format!("put {BUCKET}/tree source"))).await.contains("60 files"));
    up.client().put(BUCKET, "tree-beside", "other").await.unwrap();
    succeeds(&mut command(format!("get {BUCKET}/tree/ copy"))).await;
    assert!(files_in(&up.site.path("copy")) == source);
    fails(&mut command(format!("get -r {BUCKET}/nothing copy"))).await;

    fs::create_dir_all(up.site.path("jail/inner")).unwrap();
    symlink("../victim", up.site.path("jail/inner/link")).unwrap();
    for key in ["../escaped", "/rooted", "a//b", "link", "fine"] {
        up.client().put(BUCKET, &format!("odd/{key}"), "value").await.unwrap();
    }
    let complaints = fails(&mut command(format!("get -r {BUCKET}/odd jail/inner"))).await;
    assert!(complaints.contains("3 others were not fetched"), "{complaints}");
    assert!(files_in(&up.site.path("jail")).into_keys().eq(["inner/fine", "inner/link"]));

    symlink("nowhere", up.site.path("source/dangling")).unwrap();
    let complaints = fails(&mut command(format!("put {BUCKET}/again/ source"))).await;
    assert!(complaints.contains("dangling"), "{complaints}");
    assert_eq!(up.client().list_all(BUCKET, "again/").await.unwrap().len(), 60);
}

#[tokio::test]
async fn a_file_that_a_directorys_get_replaces_keeps_its_owner_and_mode_but_not_set_user_id() {
    let up = Up::new(1, "").await;
    fs::create_dir(up.site.path("copy")).unwrap();
    let path = |mode: u32| up.site.path(&format!("copy/{mode:o}"));
    let (modes, mut owners) = ([0o600, 0o666, 0o4755], Vec::new());
    for mode in modes {
        up.client().put(BUCKET, &format!("tree/{mode:o}"), "new").await.unwrap();
        fs::write(path(mode), "old").unwrap();
        // Only root can give a file away.
        _ = chown(path(mode), Some(1234), Some(1234));
        fs::set_permissions(path(mode), Permissions::from_mode(mode)).unwrap();
        owners.push(path(mode).metadata().map(|it| (it.uid(), it.gid())).unwrap());
    }
    succeeds(up.command(&format!("get {BUCKET}/tree/")).arg(up.site.path("copy"))).await;
    for (mode, owner) in modes.into_iter().zip(owners) {
        let about = path(mode).metadata().unwrap();
        assert_eq!((about.mode() & 0o7777, (about.uid(), about.gid())), (mode & 0o777, owner));
        assert_eq!(fs::read(path(mode)).unwrap(), b"new");
    }
}

#[tokio::test]
async fn rm_empties_a_bucket_with_versions_but_for_what_is_locked() {
    let up = Up::new(1, "").await;
    let client = up.client();
    let create = up.request("PUT", 0, "/kept").header("x-amz-bucket-object-lock-enabled: true");
    assert_eq!(create.signed(&up.founding_key()).send().await.0, 200);
    let keys = ["dir", "dir", "dir/a", "dir/<&>", "dir/ \r\n\u{1} ", "dir.beside"];
    let puts = stream::iter(0..3300).map(|_| client.put("kept", keys[random::within(0..6)], "v"));
    puts.buffer_unordered(64).for_each(async |put| drop(put.unwrap())).await;
    let versions = async || client.list_all_versions("kept", "").await.unwrap();

    assert!(succeeds(&mut up.command("rm -r kept/dir")).await.contains("deleted 4 objects"));
    assert_eq!(versions().await.len(), 3304);
    succeeds(&mut up.command("rm -r --versions kept/dir")).await;
    let left = versions().await;
    assert!(!left.is_empty() && left.iter().all(|version| version.key == "dir.beside"));

    let held = &left[random::within(0..left.len())];
    client.set_legal_hold("kept", &held.key, &held.version_id, true).await.unwrap();
    assert!(fails(&mut up.command("rm -r --versions kept")).await.contains("kept/dir.beside: "));
    let stayed = Vec::from_iter(versions().await.into_iter().map(|it| it.version_id));
    let mut wanted = vec![left[0].version_id.clone(), held.version_id.clone()];
    wanted.dedup();
    assert_eq!(stayed, wanted, "the held version stays, and the newest above it");
    client.set_legal_hold("kept", &held.key, &held.version_id, false).await.unwrap();
    succeeds(&mut up.command("rm -r --versions kept")).await;
    succeeds(&mut up.command("rm kept")).await;
}

#[tokio::test]
async fn rm_brings_back_no_deleted_object_whose_old_version_is_locked() {
    let up = Up::new(1, "").await;
    let client = up.client();
    let create = up.request("PUT", 0, "/kept").header("x-amz-bucket-object-lock-enabled: true");
    assert_eq!(create.signed(&up.founding_key()).send().await.0, 200);
    client.put("kept", "film", "taken down").await.unwrap();
    let held = client.list_all_versions("kept", "").await.unwrap().remove(0);
    client.set_legal_hold("kept", "film", &held.version_id, true).await.unwrap();
    client.delete("kept", "film").await.unwrap();
    // The marker ends the listing's first page, and the held version begins its second.
    let puts = stream::iter(0..999).map(|_| client.put("kept", "before", "v"));
    puts.buffer_unordered(64).for_each(async |put| drop(put.unwrap())).await;
    for _ in ["on two pages", "on one"] {
        assert!(fails(&mut up.command("rm -r --versions kept")).await.contains("kept/film: "));
        assert!(client.get("kept", "film").await.unwrap().is_none());
        assert_eq!(client.list_all_versions("kept", "").await.unwrap().len(), 2);
    }
}

#[tokio::test]
async fn get_fetches_a_directory_that_has_a_folder_marker() {
    let up = Up::new(1, "").await;
    for (key, value) in [("dir/", ""), ("dir/a", "value")] {
        up.client().put(crate::harness::BUCKET, key, value).await.unwrap();
    }
    let out = up.site.path("out");
    succeeds(up.command(&format!("get {}/dir/", crate::harness::BUCKET)).arg(&out)).await;
    assert_eq!(fs::read(out.join("a")).unwrap(), b"value");
}
