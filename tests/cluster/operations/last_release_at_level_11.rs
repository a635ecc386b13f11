//! Clusters that the last release runs at level 11, which it does if it finds older directories.

use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use shardwright_api::{Acl, BackupChange, BucketConfig};
use shardwright_client::{CredentialKind, Grant, Mode, NewCredential, Right, Status};

use super::upgrade::{check_old_data, on_old_directories, raise, with_old_directories};
use crate::harness::{
    BUCKET, Cluster, Request, eventually, expect_failure, fails, files, release_before_last,
};

fn start_old(cluster: &mut Cluster, ids: &[usize]) {
    for &id in ids {
        let mut node = Command::new(release_before_last());
        cluster.start_with(id, node.args(["node", "--config"]).arg(cluster.config(id)));
    }
}

async fn one_at_level_11() -> Cluster {
    let mut cluster = with_old_directories(Cluster::formatted(1).await, "10-reused");
    start_old(&mut cluster, &[0]);
    cluster.serving().await;
    cluster.at(0).create_bucket(BUCKET).await.unwrap();
    assert_eq!(cluster.settled().await.level, 11);
    cluster
}

async fn migrate(cluster: &mut Cluster) {
    cluster.kill(&cluster.running());
    cluster.start(&cluster.all());
    assert_eq!(cluster.settled().await.level, 12);
}

/// The first answer that is not 503.
async fn answer(request: impl Fn() -> Request) -> (u16, String) {
    eventually("an answer", async || {
        let (status, text) = request().send().await;
        ensure!(status != 503, "{text}");
        Ok((status, text))
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn beside_running_peers_a_server_exits_unchanged_and_stopping_all_loses_no_write() {
    let mut cluster = on_old_directories(11).await;
    let all = cluster.all();
    start_old(&mut cluster, &all);
    cluster.serving().await;
    cluster.at(0).create_bucket(BUCKET).await.unwrap();
    // A client of several servers gives its writes ids, which level 11 refuses.
    let (clients, written) =
        (Vec::from_iter(all.iter().map(|&id| cluster.at(id))), AtomicU64::new(0));
    let value = |number: u64| format!("{number}\n").repeat(1 + number as usize % 3 * 5000);
    let write = async |id: usize| {
        let number = written.fetch_add(1, Ordering::Relaxed);
        let put = async || Ok(clients[id].put(BUCKET, &number.to_string(), value(number)).await?);
        eventually("a write", put).await;
    };
    // A voter, a whole set without a vote, and a machine that has lost its disk.
    for (ids, is_wiped) in [(&[1][..], false), (&[3, 4, 5], false), (&[2], true)] {
        cluster.settled().await;
        cluster.kill(ids);
        if is_wiped {
            cluster.wipe(ids);
        }
        let before = files::contents(cluster.data_dir(ids[0]));
        let complaint = fails(&mut cluster.command("node", ids[0])).await;
        assert!(complaint.contains("runs at level 11"), "{complaint}");
        assert!(files::contents(cluster.data_dir(ids[0])) == before, "{ids:?} was changed");
        start_old(&mut cluster, ids);
        write(ids[0]).await;
    }
    assert_eq!(cluster.settled().await.level, 11);

    // Each server is written to throughout.
    let is_over = AtomicBool::new(false);
    let load = join_all(all.iter().map(async |&id| {
        while !is_over.load(Ordering::Relaxed) {
            write(id).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }));
    let more_writes = async || {
        let goal = written.load(Ordering::Relaxed) + 60;
        let has_them = || written.load(Ordering::Relaxed) >= goal;
        eventually("more writes", async || has_them().then_some(()).context("too few")).await
    };
    tokio::join!(load, async {
        more_writes().await;
        cluster.kill(&all);
        cluster.start(&all);
        more_writes().await;
        is_over.store(true, Ordering::Relaxed);
    });
    assert_eq!(cluster.settled().await.level, 12);
    let client = cluster.client();
    for number in 0..written.into_inner() {
        let object = client.get(BUCKET, &number.to_string()).await.unwrap().unwrap();
        assert!(object.bytes == value(number), "{number} differs");
    }
    check_old_data(&cluster.client(), 11).await;
    cluster.compared().await;
}

#[tokio::test]
async fn servers_without_a_vote_stay_unchanged_while_the_voters_refuse_the_upgrade() {
    let mut cluster = on_old_directories(11).await;
    let (all, voters, others) = (cluster.all(), cluster.set(0), cluster.set(1));
    start_old(&mut cluster, &all);
    cluster.serving().await;
    cluster.at(0).set_mode("logged", "live/", Mode::Redundant(true)).await.unwrap();
    cluster.settled().await;
    cluster.at(0).create_bucket(BUCKET).await.unwrap();
    cluster.settled().await;
    cluster.kill(&all);
    let contents = |cluster: &Cluster| {
        Vec::from_iter(all.iter().map(|&id| files::contents(cluster.data_dir(id))))
    };
    let before = contents(&cluster);

    cluster.start(&others);
    for &id in &voters {
        assert!(fails(&mut cluster.command("node", id)).await.contains("redundant"));
    }
    assert!(contents(&cluster) == before, "a directory was changed");
    for &id in &others {
        let says_why = |it: &Status| it.problem.iter().any(|it| it.contains("earlier format"));
        cluster.until(id, "an explanation", says_why).await;
    }

    // They exit beside the old voters, and follow the new ones.
    let leaving = cluster.release(&others);
    start_old(&mut cluster, &voters);
    for mut server in leaving {
        assert_eq!(server.exit().await.code(), Some(1));
    }
    assert!(contents(&cluster)[voters.len()..] == before[voters.len()..]);
    cluster.kill(&voters);
    cluster.switch_on("start_beside_redundant_prefixes");
    migrate(&mut cluster).await;
    check_old_data(&cluster.client(), 11).await;
}

/// An older release may have run since, which moves no bookmark. So the disk could be a snapshot.
#[tokio::test]
async fn a_bookmark_from_level_11_vouches_for_no_disk() {
    let mut cluster = on_old_directories(11).await;
    let all = cluster.all();
    start_old(&mut cluster, &all);
    cluster.settled().await;
    cluster.kill(&all);
    cluster.start(&[0, 1]);
    let waits = |status: &Status| status.problem.as_ref().is_some_and(|it| it.contains("go-on"));
    cluster.until(0, "a wait for the third voter", waits).await;
    cluster.start(&all[2..]);
    assert_eq!(cluster.settled().await.level, 12);
}

#[tokio::test]
async fn a_reader_hears_of_a_buckets_deletion_that_was_trimmed_at_level_11() {
    for was_raised_earlier in [false, true] {
        let mut cluster = one_at_level_11().await;
        let client = cluster.at(0);
        let from = client.status().await.unwrap().position + 2;
        client.create_bucket("event").await.unwrap();
        client.delete_bucket("event").await.unwrap();
        client.trim(u64::MAX).await.unwrap();
        cluster.settled().await;
        if was_raised_earlier {
            eventually("the raise", async || Ok(client.raise_level(12, false).await?)).await;
        }
        migrate(&mut cluster).await;
        let client = cluster.client();
        client.create_bucket("event").await.unwrap();
        let (endpoint, key) = (cluster.endpoint(0).to_owned(), cluster.credentials());
        let resume = async |bucket: &str, from: u64| {
            let url = format!("http://{endpoint}/shardwright/log?bucket={bucket}&from={from}");
            answer(|| Request::get(&url).signed(&key)).await.0
        };
        assert_eq!([resume("event", from).await, resume(BUCKET, from).await], [410, 200]);
        raise(&cluster).await;
        assert_eq!([resume("event", from).await, resume(BUCKET, from).await], [410, 200]);

        // What is trimmed from now on is known exactly.
        let from = client.status().await.unwrap().position + 1;
        client.put(BUCKET, "key", "value").await.unwrap();
        client.trim(u64::MAX).await.unwrap();
        cluster.settled().await;
        assert_eq!([resume("later", from).await, resume(BUCKET, from).await], [200, 410]);
    }
}

#[tokio::test]
async fn an_old_public_read_becomes_a_policy_that_can_be_seen_and_deleted() {
    let mut cluster = one_at_level_11().await;
    let client = cluster.at(0);
    let config = BucketConfig { acl: Acl::Open, ..BucketConfig::default() };
    let open = BackupChange::Configure { bucket: BUCKET.into(), config, is_suspended: false };
    client.change_for_backup(&open).await.unwrap();
    client.put(BUCKET, "key", "value").await.unwrap();
    migrate(&mut cluster).await;
    let url = |rest: &str| format!("http://{}/{BUCKET}{rest}", cluster.endpoint(0));
    let anyone = async |rest| answer(|| Request::get(&url(rest))).await.0;
    let policy = async |method, body: &str| {
        let request = || Request::new(method, &url("?policy=")).chunked(body.to_owned());
        answer(|| {
            request()
                .header(&format!("content-length: {}", body.len()))
                .signed(&cluster.credentials())
        })
        .await
    };
    assert_eq!([anyone("/key").await, anyone("").await], [200, 200]);

    raise(&cluster).await;
    assert_eq!([anyone("/key").await, anyone("").await], [200, 200]);
    let (status, document) = policy("GET", "").await;
    assert!(status == 200 && document.contains(&format!(":::{BUCKET}/*")), "{document}");
    assert_eq!(policy("DELETE", "").await.0, 204);
    assert_eq!([anyone("/key").await, anyone("").await], [403, 200]);
    assert!(policy("PUT", &document).await.0 < 300);
    assert_eq!(anyone("/key").await, 200);
}

#[tokio::test]
async fn a_token_of_level_11_that_old_disks_have_forgotten_opens_nothing() {
    let mut cluster = one_at_level_11().await;
    let client = cluster.at(0);
    let grant = Grant {
        right: Right::Read,
        buckets: Some([BUCKET.into()].into()),
        prefix: Some("k".into()),
    };
    let other = Grant { prefix: Some("ke".into()), ..grant.clone() };
    let [token, other] = [grant, other].map(|it| NewCredential::new(CredentialKind::Token, it));
    let kept = client.create_credential(&token).await.unwrap();
    cluster.kill(&[0]);
    cluster.back_up(0);
    start_old(&mut cluster, &[0]);
    cluster.serving().await;
    let namesake = client.create_credential(&token).await.unwrap();
    let forgotten = client.create_credential(&token).await.unwrap();
    cluster.kill(&[0]);
    cluster.restore(0);
    cluster.site.remove_bookmark(0);
    start_old(&mut cluster, &[0]);
    cluster.serving().await;
    let reissued = client.create_credential(&other).await.unwrap();
    assert_eq!(reissued.id, namesake.id);
    cluster.kill(&[0]);
    migrate(&mut cluster).await;
    let client = cluster.at(0);
    client.put(BUCKET, "key", "value").await.unwrap();
    let url = format!("http://{}/{BUCKET}/key", cluster.endpoint(0));
    let read = async |secret: &str| {
        answer(|| Request::get(&url).header(&format!("authorization: Bearer {secret}"))).await.0
    };
    let statuses = async || {
        let tokens = [&kept, &namesake, &reissued, &forgotten];
        join_all(tokens.map(|it| read(&it.secret.0))).await
    };
    assert_eq!(statuses().await, [200, 403, 200, 403]);
    raise(&cluster).await;
    let [kept, namesake, reissued, forgotten] = statuses().await[..] else { unreachable!() };
    assert_eq!([kept, reissued, forgotten], [200, 200, 403]);
    let verdict = (namesake == 403).then_some(()).context(format!("the namesake gets {namesake}"));
    expect_failure("forgotten-token-outlives-its-bucket", "gets 200", verdict);
}
