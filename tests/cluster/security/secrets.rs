//! Where secrets may be found, and where they may not.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use shardwright_client::Config;

use super::{Up, bearer};
use crate::harness::{BUCKET, PATIENCE, Request, fails, files, shardwright, succeeds};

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
    let mut signatures = Vec::new();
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
        let url = up.request("GET", id, &format!("/{BUCKET}/a")).presigned(&key, PATIENCE);
        signatures.push(url.rsplit("Signature=").next().unwrap()[..64].to_owned());
        for misplaced in [
            Request::get(&url.replace('?', "%3F")),
            Request::get(&url.replace('?', "%253F").replace('=', "%253D")),
            up.request("PUT", id, &format!("/{BUCKET}/{token}/a")),
            up.request("PUT", id, &format!("/{BUCKET}/{}", token.replacen('_', "%5F", 1))),
            up.request("GET", id, &format!("/{BUCKET}/a?{token}")).header(&bearer(&token)),
            up.request(&token, id, "/"),
            up.request("DELETE", id, &format!("/shardwright/keys/{}", key.secret_key)),
        ] {
            shown += &misplaced.trusting(up.file.ca.as_deref()).send().await.1;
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
    for secret in secrets.into_iter().chain(signatures.iter().map(String::as_str)) {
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

#[tokio::test]
async fn no_key_forges_a_line_or_steers_a_terminal() {
    let up = Up::new(1, "").await;
    let key = "a\nforged\u{1b}[2J\u{9b}2J\u{7f}\u{202e}/it's é";
    up.client().put(BUCKET, key, "v").await.unwrap();
    let shown = async |arguments: &str| succeeds(&mut up.command(arguments)).await;
    for arguments in
        ["ls test", "ls test --directories", "log read --from 2", "log read --from 2 --json"]
    {
        let line = shown(arguments).await;
        let is_plain = |c: char| c == 'é' || c.is_ascii() && !c.is_control();
        assert!(line.contains("forged") && line.trim_end().chars().all(is_plain), "{line:?}");
    }
    assert!(shown("ls test").await.ends_with("/it's é\n"));
    let line: serde_json::Value =
        serde_json::from_str(&shown("log read --from 2 --json").await).unwrap();
    assert_eq!(line["key"], key);

    // A script may pass on a key that somebody else has chosen.
    let name = format!("{BUCKET}/{key}");
    let deleted = succeeds(up.command("rm").arg(&name)).await;
    for line in [deleted, fails(up.command("get").arg(&name)).await] {
        assert!(line.contains("forged") && !line.trim_end().contains(char::is_control), "{line:?}");
    }
}

#[tokio::test]
async fn a_slip_in_a_receivers_url_is_named_without_its_password() {
    for (target, slip) in [
        ("jobs=https://hooks:s3cret@127.0.0.1:84433/events", "a port"),
        ("jobs=https://hooks:s3cret/word@127.0.0.1/events", "a port"),
        ("jobs=htps://hooks:s3cret@127.0.0.1/events", "a URL"),
        ("my/jobs=https://hooks:s3cret@127.0.0.1/events", "a queue's name"),
        ("https://hooks:s3cret@127.0.0.1/events", "must be like"),
        ("--batch=jobs=https://hooks:s3cret@127.0.0.1/events", "--batch"),
    ] {
        let said =
            fails(shardwright("notify --state b/k --endpoints 127.0.0.1:1").arg(target)).await;
        assert!(said.contains(slip) && !said.contains("s3cret"), "{said}");
    }
}
