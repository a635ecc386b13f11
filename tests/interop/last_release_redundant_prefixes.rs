//! Upgrading from the last release while a prefix is redundant.

use std::process::Command;
use std::time::UNIX_EPOCH;

use anyhow::ensure;
use futures::future::join_all;
use shardwright_client::{Mode, NodeState};

use crate::harness::backup::{self, assert_same_objects, empty_cluster};
use crate::harness::{BUCKET, Cluster, Request, eventually, fails, files, shardwright, succeeds};

const GO_ON: &str = "start_beside_redundant_prefixes";
const STEP: &str = "give each encoder a directory of its own";

/// The same command of the last release's program.
fn as_previous(command: &Command) -> Command {
    let mut old = Command::new(crate::harness::release_before_last());
    old.args(command.get_args());
    for (name, value) in command.get_envs() {
        match value {
            Some(value) => old.env(name, value),
            None => old.env_remove(name),
        };
    }
    old
}

fn command(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = shardwright(arguments);
    command.arg("--cluster").arg(cluster.site.dir());
    command
}

fn start_old(cluster: &mut Cluster, id: usize) {
    cluster.start_with(id, &mut as_previous(&cluster.command("node", id)));
}

async fn all_are_up(cluster: &mut Cluster) {
    cluster.serving().await;
    for id in cluster.running() {
        cluster.until(id, "all", |it| it.nodes.iter().all(|it| it.state == NodeState::Up)).await;
    }
}

async fn old_cluster(sets: usize, size: usize) -> Cluster {
    let mut cluster = Cluster::formatted_sets(sets, size).await;
    cluster.all().into_iter().for_each(|id| start_old(&mut cluster, id));
    cluster.open().await;
    cluster
}

async fn upgrade(cluster: &mut Cluster, id: usize) {
    cluster.kill(&[id]);
    cluster.start(&[id]);
    all_are_up(cluster).await;
}

/// Makes `live/` redundant through an old server, and returns two encoders' tokens.
async fn encoders(cluster: &Cluster, old: usize) -> [String; 2] {
    let client = cluster.at(old);
    client.set_mode(BUCKET, "live/", Mode::Redundant(true)).await.unwrap();
    let create = format!("token create --bucket {BUCKET} --prefix live/");
    let token = async || succeeds(&mut command(cluster, &create)).await.trim().to_owned();
    let tokens = [token().await, token().await];
    for id in cluster.running() {
        assert_eq!(cluster.client_of(&[id]).modes(BUCKET).await.unwrap().redundant.len(), 1);
    }
    tokens
}

/// Sends a token's request, such as `PUT /live/1.ts`, until it is decided.
async fn ask(server: &str, token: &str, line: &str, body: &str) -> (u16, String) {
    ask_with(server, token, line, &[], body).await
}

async fn ask_with(
    server: &str,
    token: &str,
    line: &str,
    headers: &[&str],
    body: &str,
) -> (u16, String) {
    let (method, path) = line.split_once(' ').unwrap();
    eventually(line, async || {
        let request = Request::new(method, &format!("http://{server}/{BUCKET}{path}"));
        let request = request.header(&format!("Authorization: Bearer {token}"));
        let request = headers.iter().fold(request, |it, line| it.header(line));
        let answer = request.chunked(body.to_owned()).send().await;
        ensure!(answer.0 < 500, "{answer:?}");
        Ok(answer)
    })
    .await
}

/// The second encoder's copy of each thumbnail becomes a hidden upload. Of the segments, the first
/// encoder's last is short, and is replaced. Its playlists are ahead, merged, and ended too early.
async fn contend(server: &str, [a, b]: &[String; 2], channel: usize) {
    let write = async |token, method: &str, name: &str, body: &str| {
        let answer = ask(server, token, &format!("{method} /live/{channel}/{name}"), body).await;
        assert!(answer.0 < 300, "{name}: {answer:?}");
    };
    let playlist = |first: u64, last: u64, last_s: f64, tail: &str| {
        let entry = |it| format!("#EXTINF:{},\n{it}.ts\n", if it == last { last_s } else { 2.0 });
        let entries = String::from_iter((first..=last).map(entry));
        format!("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first}\n{entries}{tail}")
    };
    for number in 0..4 {
        for (token, name) in [(a, "a"), (b, "b")] {
            let is_short = number == 3 && token == a;
            let (last_s, tail) = if is_short { (0.4, "#EXT-X-ENDLIST\n") } else { (2.0, "") };
            let first = if number == 2 && token == a { 2 } else { 0 };
            write(token, "PUT", &format!("{number}.jpg"), name).await;
            write(token, "PUT", &format!("{number}.ts"), &name.repeat(1000)).await;
            write(token, "PUT", "a.m3u8", &playlist(first, number, last_s, tail)).await;
        }
    }
    for (token, name) in [(a, "0.ts"), (b, "0.ts"), (a, "1.ts")] {
        write(token, "DELETE", name, "").await;
    }
    write(b, "PUT", "a.m3u8", &playlist(0, 3, 2.0, "#EXT-X-ENDLIST\n")).await;
    eventually("the old server's own writes", async || {
        let read = async |name| ask(server, a, &format!("GET /live/{channel}/{name}"), "").await.1;
        ensure!(read("a.m3u8").await.contains("ENDLIST") && read("3.ts").await.starts_with('b'));
        Ok(())
    })
    .await;
}

async fn uploads(cluster: &Cluster) -> u64 {
    eventually("the usage", async || Ok(cluster.client().usage(BUCKET).await?.uploads)).await
}

#[tokio::test]
async fn a_new_server_exits_until_the_prefix_is_ordinary_and_the_old_one_starts_again() {
    let cluster = &mut old_cluster(2, 3).await;
    let tokens = encoders(cluster, 0).await;
    contend(cluster.endpoint(0), &tokens, 0).await;
    let (voter, other) = (1, 4);
    for id in [voter, other] {
        cluster.kill(&[id]);
        let before = files::contents(cluster.data_dir(id));
        let complaint = fails(&mut cluster.command("node", id)).await;
        for said in [&format!("{BUCKET} \"live/\""), STEP, "--off", GO_ON] {
            assert!(complaint.contains(said), "{complaint}");
        }
        assert!(files::contents(cluster.data_dir(id)) == before, "server {id} has written");
        start_old(cluster, id);
        all_are_up(cluster).await;
    }
    let refusal =
        fails(&mut command(cluster, &format!("bucket ingest {BUCKET} b/ --redundant"))).await;
    assert!(refusal.contains(STEP), "{refusal}");

    succeeds(&mut command(cluster, &format!("bucket ingest {BUCKET} live/ --off"))).await;
    for id in cluster.all() {
        upgrade(cluster, id).await;
    }
    assert_eq!(ask(cluster.endpoint(0), &tokens[1], "PUT /live/0/2.jpg", "new").await.0, 200);
    assert_eq!(cluster.client().get(BUCKET, "live/0/2.jpg").await.unwrap().unwrap().bytes, "new");
}

#[tokio::test]
async fn a_cluster_that_has_been_stopped_is_judged_by_its_last_records() {
    let cluster = &mut old_cluster(1, 1).await;
    encoders(cluster, 0).await;
    cluster.kill(&[0]);
    assert!(fails(&mut cluster.command("node", 0)).await.contains(STEP));
    start_old(cluster, 0);
    cluster.serving().await;
    cluster.client().set_mode(BUCKET, "live/", Mode::Redundant(false)).await.unwrap();
    upgrade(cluster, 0).await;
}

#[tokio::test]
async fn a_directory_of_level_11_is_not_raised_while_it_has_a_redundant_prefix() {
    let cluster = &mut Cluster::formatted(1).await;
    cluster.take_old_directories("10-reused");
    start_old(cluster, 0);
    assert_eq!(cluster.settled().await.level, 11);
    cluster.at(0).create_bucket(BUCKET).await.unwrap();
    let tokens = encoders(cluster, 0).await;
    for (token, body) in tokens.iter().zip(["first", "second"]) {
        assert_eq!(ask(cluster.endpoint(0), token, "PUT /live/1.jpg", body).await.0, 200);
    }
    cluster.kill(&[0]);
    let before = files::contents(cluster.data_dir(0));
    assert!(fails(&mut cluster.command("node", 0)).await.contains(STEP));
    assert!(files::contents(cluster.data_dir(0)) == before);
    start_old(cluster, 0);
    cluster.serving().await;

    cluster.switch_on(GO_ON);
    upgrade(cluster, 0).await;
    let server = cluster.endpoint(0);
    assert_eq!(ask(server, &tokens[1], "PUT /live/1.jpg", "third").await.0, 409);
    assert_eq!(ask(server, &tokens[1], "GET /live/1.jpg", "").await, (200, "first".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_and_new_voters_agree_on_an_old_servers_contests_and_the_raise_ends_them() {
    let cluster = &mut old_cluster(1, 3).await;
    // The prefix is made while a new server runs, which must go on.
    upgrade(cluster, 1).await;
    let tokens = &encoders(cluster, 0).await;
    let (old, new) = (&cluster.endpoint(0).to_owned(), &cluster.endpoint(1).to_owned());
    join_all((0..20).map(|channel| contend(old, tokens, channel))).await;
    for line in [
        "PUT /live/new.ts",
        "PUT /live/0/2.jpg",
        "DELETE /live/0/2.jpg",
        "POST /live/new.ts?uploads",
    ] {
        let answer = ask(new, &tokens[0], line, "").await;
        assert!(answer.0 == 409 && answer.1.contains(STEP), "{line}: {answer:?}");
    }
    cluster.client_of(&[1]).put(BUCKET, "live/signed", "value").await.unwrap();
    cluster.settled().await;
    // The first to end may have begun before the last write.
    cluster.compared().await;
    cluster.compared().await;

    // The old program knows no such setting, but reads its file only when it starts.
    cluster.switch_on(GO_ON);
    upgrade(cluster, 2).await;
    join_all((20..40).map(|channel| contend(old, tokens, channel))).await;
    cluster.settled().await;
    cluster.compared().await;
    cluster.compared().await;
    upgrade(cluster, 0).await;
    assert_eq!(ask(old, &tokens[0], "PUT /live/new.ts", "value").await.0, 409);

    let (client, hidden) = (cluster.client(), uploads(cluster).await);
    assert!(hidden >= 40 * 4, "{hidden}");
    let before = client.list_all(BUCKET, "").await.unwrap();
    assert_eq!(ask(old, &tokens[0], "GET /live/0/2.jpg", "").await, (200, "a".into()));
    eventually("the raise", async || Ok(client.raise_level(13, false).await?)).await;
    assert_eq!(uploads(cluster).await, 0);
    assert_eq!(client.list_all(BUCKET, "").await.unwrap(), before);
    assert!(client.modes(BUCKET).await.unwrap().redundant.is_empty());
    assert_eq!(ask(new, &tokens[1], "PUT /live/0/2.jpg", "new").await.0, 200);
    assert_eq!(ask(old, &tokens[0], "GET /live/0/2.jpg", "").await, (200, "new".into()));
    cluster.settled().await;
    cluster.compared().await;
}

#[tokio::test]
async fn a_backup_with_a_redundant_prefix_is_restored_whole_under_an_ordinary_one() {
    let (source, store) = (&mut old_cluster(1, 1).await, &Cluster::new(1).await);
    contend(source.endpoint(0), &encoders(source, 0).await, 0).await;
    source.client().set_mode(BUCKET, "live/", Mode::Streamed(true)).await.unwrap();
    let key = store.credentials();
    let backup = |cluster: &Cluster, arguments: &str| {
        backup::command(cluster, (store.endpoint(0), &key), arguments)
    };
    succeeds(&mut as_previous(&backup(source, "run"))).await;

    let target = &empty_cluster().await;
    for _ in 0..2 {
        let said = succeeds(&mut backup(target, "restore --head 1")).await;
        assert!(said.contains(&format!("{BUCKET}/live/* was redundant")), "{said}");
        assert!(said.contains(STEP), "{said}");
    }
    // The old server would shorten the lifetimes that it shows.
    source.switch_on(GO_ON);
    upgrade(source, 0).await;
    assert_same_objects(source, target).await;
    let modes = target.client().modes(BUCKET).await.unwrap();
    assert_eq!((modes.redundant.len(), modes.streamed.len()), (0, 1));
    eventually("the raise", async || Ok(source.client().raise_level(13, false).await?)).await;
    assert!(succeeds(&mut backup(source, "restore --head 1")).await.contains("wrote 0 values"));
    succeeds(&mut backup(target, "run")).await;
    succeeds(&mut backup(target, "verify")).await;
}

#[tokio::test]
async fn the_copies_of_a_tokens_write_get_one_answer_from_old_and_new_servers() {
    let cluster = &mut old_cluster(1, 3).await;
    upgrade(cluster, 1).await;
    let [token, _] = &encoders(cluster, 0).await;
    let (old, new) = (cluster.endpoint(0), cluster.endpoint(1));
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis();
    let copy = async |server, method, name: &str| {
        let id = format!("Shardwright-Write-Id: {now_ms} front {method}-{name}");
        ask_with(server, token, &format!("{method} /live/{name}"), &[&id], "value").await
    };
    for name in ["1.jpg", "1.ts"] {
        for server in [old, new] {
            assert_eq!(copy(server, "PUT", name).await.0, 200, "{name} at {server}");
        }
        for server in [old, new] {
            assert_eq!(copy(server, "DELETE", name).await.0, 204, "{name} at {server}");
        }
    }
    for name in ["2.jpg", "2.ts", "2.m3u8"] {
        for server in [new, old, new] {
            let (status, text) = copy(server, "PUT", name).await;
            assert!(status == 409 && (server == old || text.contains(STEP)), "{status} {text}");
        }
    }
    assert!(cluster.client().list_all(BUCKET, "live/").await.unwrap().is_empty());
}
