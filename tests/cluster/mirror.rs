//! `shardwright mirror`, from one cluster to another.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, ensure};
use futures::future::join_all;
use rustix::process::Signal;
use shardwright_api::{
    BucketConfig, CredentialKind, Grant, IssuedCredential, NewCredential, Right, Secret,
};
use shardwright_client::{Expiry, LogOp, LogQuery, Status};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use crate::harness::mirror::{
    self, assert_same, caught_up, progress, put_with_headers, start, tags, write_every_kind,
};
use crate::harness::{
    BUCKET, Cluster, KIB, Load, Values, eventually, fails, shardwright, succeeds,
};

const REFUSAL: &[u8] =
    b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";

fn command(source: &Cluster, copy: &Cluster, options: &str) -> Command {
    let endpoints: Vec<_> = copy.all().into_iter().map(|id| copy.endpoint(id)).collect();
    mirror::command(source, (&endpoints.join(","), &copy.credentials()), options)
}

async fn assert_copied(source: &Cluster, copy: &Cluster) {
    assert_same((&source.client(), BUCKET), (&copy.client(), BUCKET)).await;
}

/// Checks the mirror's promise: each key of the copy is as the source had it at the position that
/// the mirror calls complete, or at a later one.
async fn assert_complete_as_claimed(source: &Cluster, copy: &Cluster) {
    let complete = progress(source).unwrap()["complete"].as_u64().unwrap();
    let copied = tags(&copy.client(), BUCKET).await;
    let everything = LogQuery { limit: Some(1 << 30), ..LogQuery::from(1) };
    let lines =
        eventually("the log", async || Ok(source.client().read_log(everything).await?)).await;
    let mut allowed: BTreeMap<String, BTreeSet<Option<String>>> = BTreeMap::new();
    for line in lines.into_iter().filter(|line| matches!(line.op, LogOp::Put | LogOp::Delete)) {
        let states = allowed.entry(line.key.unwrap()).or_insert([None].into());
        if line.position <= complete {
            states.clear();
        }
        states.insert(line.etag);
    }
    assert!(copied.keys().all(|key| allowed.contains_key(key)));
    for (key, states) in allowed {
        let held = copied.get(&key).cloned();
        assert!(
            states.contains(&held),
            "at {complete}, {key} holds {held:?} and not one of {states:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_copies_what_was_there_and_then_follows_writes_deletes_expiry_and_new_buckets() {
    let (source, copy) = (Cluster::new(3).await, Cluster::new(1).await);
    let client = source.client();
    write_every_kind(&source, "before/").await;
    let mut command = shardwright("mirror --to-cluster");
    command.arg(copy.site.dir()).arg("--state").arg(source.site.path("mirror"));
    let mut mirror = start(&source, command.arg("--cluster").arg(source.site.dir()));
    caught_up(&source).await;
    assert_copied(&source, &copy).await;

    write_every_kind(&source, "after/").await;
    put_with_headers(&source, "before/headers", "2").await;
    client.delete(BUCKET, "before/film").await.unwrap();
    client
        .set_expiries(BUCKET, &[Expiry { prefix: "before/a/".into(), after_s: 1 }])
        .await
        .unwrap();
    eventually("an expiry", async || {
        ensure!(client.head(BUCKET, "before/a/b/c").await?.is_none());
        Ok(())
    })
    .await;
    // The mirror must not be kept waiting for a key that has been deleted.
    client.set_wait(BUCKET, BucketConfig::MAX_WAIT_S).await.unwrap();
    client.delete(BUCKET, "before/empty").await.unwrap();
    client.create_bucket("later").await.unwrap();
    client.put("later", "key", "value").await.unwrap();
    let complete = caught_up(&source).await;
    assert_copied(&source, &copy).await;
    assert_same((&client, "later"), (&copy.client(), "later")).await;
    let (_, headers) =
        copy.client().head_with_metadata(BUCKET, "before/headers").await.unwrap().unwrap();
    let expected = [Some("2"), Some("video/mp2t"), Some("max-age=5")];
    assert_eq!(
        ["x-amz-meta-take", "content-type", "cache-control"].map(|it| headers.get(it)),
        expected
    );

    mirror.signal(Signal::TERM);
    assert!(mirror.exit().await.success());
    let log = fs::read_to_string(source.site.path("mirror.log")).unwrap();
    assert!(
        log.contains(&format!("complete up to position {complete}, ")) && log.contains("s behind"),
        "{log}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_is_as_complete_as_it_claims_while_it_and_servers_of_both_sides_are_killed() {
    let (mut source, mut copy) = (Cluster::new(3).await, Cluster::new(3).await);
    let mut load = Load::start(&source).await;
    // With so few workers, the copying falls behind the log that the mirror has read.
    let mut command = command(&source, &copy, "--parallel 4");
    let mut mirror = start(&source, &mut command);
    caught_up(&source).await;
    let mut watch = async |source: &Cluster, copy: &Cluster| {
        for _ in 0..4 {
            load.advance(50).await;
            assert_complete_as_claimed(source, copy).await;
        }
    };
    watch(&source, &copy).await;
    for round in 0..4 {
        let leader = source.leader().await;
        source.kill(&[leader]);
        watch(&source, &copy).await;
        source.start(&[leader]);
        source.recovered().await;
        if round > 0 {
            let leader = copy.leader().await;
            copy.kill(&[leader]);
            watch(&source, &copy).await;
            drop(mirror);
            copy.start(&[leader]);
            copy.recovered().await;
            watch(&source, &copy).await;
            mirror = start(&source, &mut command);
        }
    }
    caught_up(&source).await;
    watch(&source, &copy).await;

    let values = load.finish().await;
    // A write that the load gave up may still be on its way, and must not race the comparison.
    source.kill(&source.all());
    source.start(&source.all());
    source.serving().await;
    caught_up(&source).await;
    assert_copied(&source, &copy).await;
    values.check(&copy.client()).await;
    assert_eq!(mirror.ended(), None);
}

/// The address of a proxy that passes requests on, with two exceptions. It refuses every request
/// for the key `illegal`. And the first connection to bring `LATE` is cut off from its client there;
/// its server and the withheld bytes come out of the channel.
async fn proxy_to(copy: &Cluster) -> (String, mpsc::Receiver<(TcpStream, Vec<u8>)>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (proxy, server) = (listener.local_addr().unwrap().to_string(), copy.endpoint(0).to_owned());
    let ((sender, withheld), has_withheld) = (mpsc::channel(1), Arc::<AtomicBool>::default());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, server.clone(), has_withheld.clone(), sender.clone()));
        }
    });
    (proxy, withheld)
}

async fn relay(
    mut client: TcpStream,
    server: String,
    has_withheld: Arc<AtomicBool>,
    withheld: mpsc::Sender<(TcpStream, Vec<u8>)>,
) -> std::io::Result<()> {
    let mut server = TcpStream::connect(server).await?;
    let (mut request, mut answer) = (vec![0; 64 * KIB], vec![0; 64 * KIB]);
    loop {
        tokio::select! {
            len = client.read(&mut request) => match &request[..len?] {
                [] => return Ok(()),
                bytes if bytes.ends_with(b"LATE") && !has_withheld.swap(true, Ordering::Relaxed) => {
                    withheld.send((server, bytes.to_vec())).await.unwrap();
                    return Ok(());
                }
                bytes if String::from_utf8_lossy(bytes).contains("/illegal HTTP") => {
                    client.write_all(REFUSAL).await?;
                    return tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop);
                }
                bytes => server.write_all(bytes).await?,
            },
            len = server.read(&mut answer) => match &answer[..len?] {
                [] => return Ok(()),
                bytes => client.write_all(bytes).await?,
            },
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_reaches_the_copy_after_a_later_one_is_undone_before_the_copy_is_complete() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (proxy, mut withheld) = proxy_to(&copy).await;
    let _mirror = start(&source, &mut mirror::command(&source, (&proxy, &copy.credentials()), ""));
    caught_up(&source).await;
    let holds = async |value: &str| {
        eventually(&format!("the copy to hold {value}"), async || {
            ensure!(copy.client().get(BUCKET, "key").await?.context("no key")?.bytes == value);
            Ok(())
        })
        .await
    };

    source.client().put(BUCKET, "key", "LATE").await.unwrap();
    let (mut server, rest) = withheld.recv().await.unwrap();
    source.client().put(BUCKET, "key", "newer").await.unwrap();
    holds("newer").await;
    server.write_all(&rest).await.unwrap();
    let mut status = [0; 12];
    server.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
    assert_complete_as_claimed(&source, &copy).await;
    caught_up(&source).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_the_destination_refuses_holds_back_only_the_position_until_it_is_deleted() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (proxy, _) = proxy_to(&copy).await;
    let _mirror = start(&source, &mut mirror::command(&source, (&proxy, &copy.credentials()), ""));
    caught_up(&source).await;
    let refused = source.client().put(BUCKET, "illegal", "").await.unwrap().position;
    source.client().put(BUCKET, "legal", "value").await.unwrap();
    eventually("a second attempt, and the other key", async || {
        let totals = &progress(&source)?["totals"];
        ensure!(
            totals["failures"].as_u64() >= Some(2) && totals["copied_objects"] == 1,
            "{totals}"
        );
        Ok(())
    })
    .await;
    assert!(progress(&source).unwrap()["complete"].as_u64() < refused);
    let log = fs::read_to_string(source.site.path("mirror.log")).unwrap();
    assert!(log.contains("cannot copy \"illegal\""), "{log}");

    source.client().delete(BUCKET, "illegal").await.unwrap();
    caught_up(&source).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_whose_history_is_trimmed_lists_both_stores_and_copies_only_what_differs() {
    let (source, copy) = (Cluster::new(3).await, Cluster::new(1).await);
    let client = source.client();
    // A listing has 1,000 keys in a page.
    let keys: Vec<_> = (0..2500).map(|number| format!("{number:04}")).collect();
    for keys in keys.chunks(100) {
        join_all(keys.iter().map(async |key| client.put(BUCKET, key, "1").await.unwrap())).await;
    }
    put_with_headers(&source, "headers", "1").await;
    client.create_bucket("doomed").await.unwrap();
    client.put("doomed", "key", "value").await.unwrap();
    let once = async || succeeds(&mut command(&source, &copy, "--once")).await;
    once().await;
    assert_copied(&source, &copy).await;

    for keys in keys[900..2100].chunks(100) {
        join_all(keys.iter().map(async |key| client.delete(BUCKET, key).await.unwrap())).await;
    }
    client.put(BUCKET, "2400", "2").await.unwrap();
    client.put(BUCKET, "new", "1").await.unwrap();
    put_with_headers(&source, "headers", "2").await;
    client.delete("doomed", "key").await.unwrap();
    let last = client.delete_bucket("doomed").await.unwrap().unwrap();
    client.trim(last + 1).await.unwrap();
    let report = once().await;
    assert!(report.contains("; 3 copied"), "{report}");
    assert_copied(&source, &copy).await;
    assert!(tags(&copy.client(), "doomed").await.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_recovery_a_mirror_goes_on_and_keeps_the_objects_that_the_source_has_lost() {
    // The values are in the second set, so that they outlive the voters' disks.
    let mut source = Cluster::formatted_sets(2, 3).await;
    source.open().await;
    let copy = Cluster::new(1).await;
    source.client().drain_set(0).await.unwrap();
    let mut values = Values::write(&source.client(), [KIB; 20]).await;
    source.until(0, "set 0 to hold nothing", |it: &Status| it.sets[0].live_bytes == 0).await;
    source.settled().await;
    let mut mirror = start(&source, &mut command(&source, &copy, ""));
    source.kill(&[0]);
    let lost = Values::write(&source.client(), [KIB; 5]).await;
    let last_lost = caught_up(&source).await;

    source.kill(&source.running());
    source.wipe(&[1, 2]);
    succeeds(shardwright("cluster recover --yes --dir").arg(source.site.dir())).await;
    source.start(&source.all());
    source.serving().await;
    values.write_more(&source.client(), [KIB; 5]).await;
    values.delete_some(&source.client(), 0.3).await;
    assert!(caught_up(&source).await > last_lost + 1_000_000);
    lost.check(&copy.client()).await;
    mirror::assert_same_contents((&source.client(), BUCKET), (&copy.client(), BUCKET)).await;

    mirror.signal(Signal::TERM);
    mirror.exit().await;
    succeeds(&mut command(&source, &copy, "--once --delete-extra")).await;
    assert_copied(&source, &copy).await;
    values.check(&copy.client()).await;
}

#[tokio::test]
async fn a_mirror_does_not_go_on_with_a_key_from_which_part_of_the_log_is_hidden() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    client.create_bucket("hidden").await.unwrap();
    client.put(BUCKET, "key", "1").await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    client.put("hidden", "key", "1").await.unwrap();
    client.put(BUCKET, "key", "2").await.unwrap();

    let grant = Grant { buckets: Some([BUCKET.into()].into()), ..Grant::everywhere(Right::Read) };
    let key = client.create_credential(&NewCredential::new(CredentialKind::Key, grant)).await;
    let key = key.unwrap();
    let (from, to, credentials) = (source.endpoint(0), copy.endpoint(0), copy.credentials());
    let mut limited = shardwright(&format!("mirror --once --endpoints {from} --to {to} --state"));
    limited.arg(source.site.path("mirror"));
    limited.env("AWS_ACCESS_KEY_ID", key.id).env("AWS_SECRET_ACCESS_KEY", key.secret.0);
    limited.env("MIRROR_ACCESS_KEY_ID", credentials.access_key);
    limited.env("MIRROR_SECRET_ACCESS_KEY", credentials.secret_key);
    let complaint = fails(&mut limited).await;
    assert!(complaint.contains("all buckets"), "{complaint}");
}

#[tokio::test]
async fn another_cluster_whose_log_cannot_be_compared_does_not_empty_the_copy() {
    let (source, copy, other) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    let values = Values::write(&source.client(), [KIB; 3]).await;
    succeeds(&mut command(&source, &copy, "--once")).await;

    for _ in 0..10 {
        other.client().append("").await.unwrap();
    }
    other.client().trim(10).await.unwrap();
    fs::rename(source.site.path("mirror"), other.site.path("mirror")).unwrap();
    succeeds(&mut command(&other, &copy, "--once")).await;
    values.check(&copy.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_cluster_in_the_sources_place_does_not_have_pending_keys_deleted() {
    let (source, copy, empty) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    source.client().put(BUCKET, "key", "1").await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    source.client().put(BUCKET, "key", "2").await.unwrap();

    // The source is replaced between the mirror's reading of the log and its reading of the key.
    let key = source.credentials();
    let import = IssuedCredential { id: key.access_key, secret: Secret(key.secret_key) };
    let wanted = NewCredential::new(CredentialKind::Key, Grant::everywhere(Right::Read));
    let wanted = NewCredential { import: Some(import.clone()), ..wanted };
    // It is refused if the harness has given both clusters the same founding key.
    _ = empty.client().create_credential(&wanted).await;
    let (from, to) = (replaced_at_first_get(&source, &empty).await, copy.endpoint(0));
    let mut mirror = shardwright(&format!("mirror --endpoints {from} --to {to} --state"));
    mirror.arg(source.site.path("mirror"));
    mirror.env("AWS_ACCESS_KEY_ID", import.id).env("AWS_SECRET_ACCESS_KEY", import.secret.0);
    mirror.env("MIRROR_ACCESS_KEY_ID", copy.credentials().access_key);
    mirror.env("MIRROR_SECRET_ACCESS_KEY", copy.credentials().secret_key);
    let complaint = fails(&mut mirror).await;
    assert!(complaint.contains("not the cluster that this copy was made from"), "{complaint}");
    assert!(copy.client().head(BUCKET, "key").await.unwrap().is_some(), "the copy was deleted");
}

/// The address of a proxy that leads to `old` until it is asked for an object, and then to `new`.
async fn replaced_at_first_get(old: &Cluster, new: &Cluster) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = listener.local_addr().unwrap().to_string();
    let (servers, is_replaced) =
        ([old, new].map(|it| it.endpoint(0).to_owned()), Arc::<AtomicBool>::default());
    let pass_on = async |mut client: TcpStream,
                         servers: [String; 2],
                         is_replaced: Arc<AtomicBool>| {
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            head.push(client.read_u8().await?);
        }
        let head = String::from_utf8(head).unwrap();
        is_replaced.fetch_or(head.starts_with(&format!("GET /{BUCKET}/")), Ordering::Relaxed);
        let server = &servers[usize::from(is_replaced.load(Ordering::Relaxed))];
        let mut server = TcpStream::connect(server).await?;
        server.write_all(head.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes()).await?;
        tokio::io::copy_bidirectional(&mut client, &mut server).await
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(pass_on(client, servers.clone(), is_replaced.clone()));
        }
    });
    proxy
}

#[tokio::test]
async fn a_mistaken_command_does_not_harm_the_copy() {
    let (source, copy, other) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    let values = Values::write(&source.client(), [KIB; 3]).await;
    let complaint = fails(&mut command(&source, &copy, "mistyped")).await;
    assert!(complaint.contains("no bucket mistyped"), "{complaint}");
    assert!(fails(&mut command(&source, &source, "")).await.contains("the source itself"));

    let renamed = format!("{BUCKET}=backup");
    // The source is idle during this run, so the mirror has no new line by which to remember it.
    succeeds(&mut command(&source, &copy, &format!("{renamed} --once"))).await;
    assert_eq!(progress(&source).unwrap()["last_line"]["op"], "put");
    let mut mirror = start(&source, &mut command(&source, &copy, &renamed));
    caught_up(&source).await;
    assert!(fails(&mut command(&source, &copy, &renamed)).await.contains("another mirror"));
    mirror.signal(Signal::TERM);
    mirror.exit().await;

    // A new and empty cluster takes the source's place, first with the old state and then without.
    let once = &mut command(&other, &copy, &format!("{renamed} --once"));
    fs::rename(source.site.path("mirror"), other.site.path("mirror")).unwrap();
    assert!(fails(once).await.contains("not the cluster that this copy was made from"));
    fs::remove_dir_all(other.site.path("mirror")).unwrap();
    succeeds(once).await;
    assert_eq!(tags(&copy.client(), "backup").await.len(), values.keys().count());
    assert_same((&source.client(), BUCKET), (&copy.client(), "backup")).await;
}
