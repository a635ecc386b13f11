//! Where secrets may be found, and where they may not.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use shardwright_client::Config;

use super::{Up, bearer};
use crate::harness::{BUCKET, fails, files, shardwright, succeeds};

#[tokio::test]
async fn secrets_are_in_no_log_or_answer_and_their_files_are_private() {
    let up = Up::new(2, "--https").await;
    let key = up.create_key("--right write").await;
    let token = up.create_token(&format!("--bucket {BUCKET} --prefix a")).await;
    let watcher = up.create_token("--right watch").await;
    let token_secret = token.rsplit('_').next().unwrap();
    let monitor = fs::read_to_string(up.site.path("monitor-token")).unwrap();
    let secrets = [&up.file.secret_key, &monitor, &key.secret_key, token_secret, "PRIVATE KEY"];

    let mut shown = format!("{:?}", up.file);
    for id in [0, 4] {
        up.at(id, &key).put(BUCKET, "a", "v").await.unwrap();
        let mistaken = Config { secret_key: format!("{}x", key.secret_key), ..key.clone() };
        let swapped = Config { access_key: key.secret_key.clone(), ..key.clone() };
        for wrong in [mistaken, swapped] {
            shown += &format!("{:?}", up.at(id, &wrong).buckets().await.unwrap_err());
        }
        for path in [&format!("/{BUCKET}/a"), &format!("/{BUCKET}/b"), "/shardwright/keys"] {
            shown += &up.request("GET", id, path).header(&bearer(&token)).send().await.1;
        }
        for path in ["/shardwright/status", "/shardwright/metrics", "/shardwright/"] {
            shown += &up.request("GET", id, path).header(&bearer(&watcher)).send().await.1;
        }
        shown += &fs::read_to_string(up.site.path(&format!("node-{id}.log"))).unwrap();
    }
    for arguments in ["key list", "key list --json", "token list --json", "status"] {
        shown += &succeeds(&mut up.command(arguments)).await;
    }
    let config = fs::read_to_string(&up.file.nodes[0].config).unwrap();
    let broken = tempfile::NamedTempFile::new().unwrap();
    for mistake in ["secret_key = ", "secret = \"", "secret_key = \"\"\n", "s = 1 "] {
        fs::write(&broken, config.replace("secret_key = \"", mistake)).unwrap();
        shown += &fails(shardwright("node --config").arg(broken.path())).await;
    }
    assert!(shown.contains(&key.access_key) && shown.contains("DEBUG"), "too little was searched");
    for secret in secrets {
        assert_eq!(shown.lines().find(|line| line.contains(secret)), None);
    }

    let mut holders_of_key = 0;
    for path in files::under(up.site.dir()).iter().filter(|path| !path.ends_with("up.log")) {
        let Ok(bytes) = fs::read(path) else { continue };
        let holds = |secret: &str| bytes.windows(secret.len()).any(|at| at == secret.as_bytes());
        assert!(!holds(token_secret), "{} holds a token", path.display());
        holders_of_key += usize::from(holds(&key.secret_key));
        for entry in path.ancestors().take_while(|&entry| entry != up.site.dir()) {
            let mode = fs::metadata(entry).map_or(0, |metadata| metadata.permissions().mode());
            assert_eq!(mode & 0o077, 0, "others can use {}", entry.display());
        }
    }
    assert!(holders_of_key > 0, "the search cannot see into the Raft log");
}
