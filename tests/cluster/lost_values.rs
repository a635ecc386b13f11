//! Beyond the fault bound, the cluster says which values it has lost, and which are only out of reach.

use anyhow::ensure;
use futures::TryStreamExt;
use futures::future::join_all;
use shardwright_api::{DefaultRetention, NodeState, Period, RetentionMode, Versioning, checksum};
use shardwright_client::{ClusterFile, Loss, LostValue, Status, ValueName};

use crate::harness::monitoring::watch;
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, UNCACHED, Value, Values, eventually, files, refusal, shardwright,
    succeeds,
};

pub fn lose_shares(cluster: &mut Cluster, ids: &[usize]) {
    cluster.kill(ids);
    ids.iter().for_each(|&id| files::remove(cluster.data_dir(id).join("shares")));
    cluster.start(ids);
}

/// Changes the first five bytes, in a way that no CRC shows.
pub fn forge(bytes: &mut [u8]) {
    let unseen = [&[1], &(checksum(&[1]) ^ checksum(&[0])).to_le_bytes()[..]].concat();
    bytes.iter_mut().zip(unseen).for_each(|(byte, error)| *byte ^= error);
}

async fn run(cluster: &Cluster, arguments: &str) -> String {
    succeeds(shardwright(arguments).arg("--cluster").arg(cluster.site.path(ClusterFile::NAME)))
        .await
}

async fn listed(cluster: &Cluster) -> Vec<LostValue> {
    let lines = run(cluster, "lost --json").await;
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// The lost values, once every server has answered.
pub async fn listed_as_gone(cluster: &Cluster) -> Vec<LostValue> {
    eventually("every server to answer", async || {
        let lost = listed(cluster).await;
        ensure!(!lost.is_empty() && lost.iter().all(|value| value.state == Loss::Gone), "{lost:?}");
        Ok(lost)
    })
    .await
}

/// Checks that those of `values` with these keys cannot be read, and that all others can. Returns
/// how many cannot.
pub async fn only_these_are_unreadable(cluster: &Cluster, values: &Values, keys: &[&str]) -> usize {
    let (listed, others): (Vec<_>, Vec<_>) = values.keys().partition(|key| keys.contains(key));
    let (client, server) = (cluster.client(), cluster.at(0));
    for key in others {
        values.read(&client, key).await.unwrap();
    }
    let answers = join_all(listed.iter().map(|key| values.read(&server, key))).await;
    assert!(answers.iter().all(Result::is_err), "a value that is listed can be read");
    listed.len()
}

/// The keys of the objects among some lost values, all of which must be in this state.
pub fn object_keys(values: &[LostValue], state: Loss) -> Vec<&str> {
    assert!(values.iter().all(|value| value.state == state), "{values:?}");
    let keys = values.iter().filter_map(|value| match &value.name {
        ValueName::Object { key, .. } => Some(key.as_str()),
        _ => None,
    });
    keys.collect()
}

#[tokio::test]
async fn lost_values_are_a_problem_and_are_listed_until_they_are_deleted() {
    let mut cluster = Cluster::uncached(5).await;
    let client = cluster.client();
    // These fill several pages of the listing, and the last has three packs.
    let mut doomed = Values::write(&client, [2 * KIB; 600].into_iter().chain([9 * MIB])).await;
    let position = client.append(Value::fresh(KIB).bytes()).await.unwrap();
    let completed = client.begin_upload(BUCKET, "completed", None).await.unwrap();
    let part = client.put_part(&completed, 1, Value::fresh(KIB).bytes()).await.unwrap();
    client.complete_upload(&completed, &[part], Default::default()).await.unwrap();
    let pending = client.begin_upload(BUCKET, "pending", None).await.unwrap();
    client.put_part(&pending, 7, Value::fresh(KIB).bytes()).await.unwrap();
    cluster.settled().await;
    assert_eq!(listed(&cluster).await, []);

    lose_shares(&mut cluster, &[0, 1, 2]);
    cluster.serving().await;
    cluster.reopen(0).await;
    let later = Values::write(&client, [KIB; 20]).await;
    let lost = listed_as_gone(&cluster).await;
    let keys = object_keys(&lost, Loss::Gone);
    assert!(keys.is_sorted() && keys.contains(&"completed"), "{keys:?}");
    let unreadable = only_these_are_unreadable(&cluster, &doomed, &keys).await;
    assert_eq!(lost[0].name, ValueName::Append { position });
    let next = &lost[1].name;
    assert!(matches!(next, ValueName::Part { key, number: 7, .. } if key == "pending"), "{next:?}");
    assert_eq!(lost.len(), unreadable + 3);
    assert!(
        run(&cluster, "lost").await.contains("gone         object     1.0 kB  test/completed\n")
    );

    let status = cluster.until(4, "the loss to show", |status| status.lost_packs > 0).await;
    assert!(status.spare_failures < 0);
    let overview = run(&cluster, "status").await;
    assert!(overview.contains("PROBLEM") && overview.contains("cannot be rebuilt"), "{overview}");
    assert!(!overview.contains("survives"), "{overview}");
    let metrics = watch(&cluster, 4, "metrics").await;
    let count =
        metrics.lines().find_map(|it| it.strip_prefix("shardwright_set_lost_packs{set=\"0\"} "));
    assert!(count.is_some_and(|count| count != "0"), "{count:?}");

    // These are the steps of the runbook.
    doomed.delete_all(&client).await;
    client.delete(BUCKET, "completed").await.unwrap();
    client.abort_upload(&pending).await.unwrap();
    client.trim(position + 1).await.unwrap();
    let status = cluster.settled().await;
    assert_eq!((status.lost_packs, status.spare_failures, &status.sets[0].problem), (0, 2, &None));
    assert_eq!(listed(&cluster).await, []);
    later.check(&client).await;
}

#[tokio::test]
async fn servers_come_up_although_a_version_in_compliance_mode_is_lost_for_good() {
    lose_a_version_in_compliance_mode(false).await;
    lose_a_version_in_compliance_mode(true).await;
}

async fn lose_a_version_in_compliance_mode(reopens_at_once: bool) {
    let mut cluster = Cluster::uncached(3).await;
    let client = cluster.client();
    let default = DefaultRetention { mode: RetentionMode::Compliance, period: Period::Years(1) };
    client.set_versioning(BUCKET, Versioning::Locked(Some(default))).await.unwrap();
    let id = client.put(BUCKET, "k", Value::fresh(KIB).bytes()).await.unwrap().version_id.unwrap();
    cluster.settled().await;
    lose_shares(&mut cluster, &[0, 1]);
    if reopens_at_once {
        cluster.reopen(0).await;
        eventually("the loss to show, unless that has written it off", async || {
            let status = cluster.at(0).status().await?;
            let is_shown = status.lost_packs > 0 && status.spare_failures < 0;
            let has_written_off = |id| cluster.log(id).contains("are written off as lost");
            ensure!(is_shown || cluster.all().into_iter().any(has_written_off), "{status:#?}");
            Ok(())
        })
        .await;
    } else {
        let status = cluster.until(0, "the loss to show", |it| it.lost_packs > 0).await;
        assert!(status.spare_failures < 0);
    }
    listed_as_gone(&cluster).await;
    assert_eq!(refusal(client.delete_version(BUCKET, "k", &id, true).await), 403);

    let (at, dir) = (cluster.at(2), cluster.site.dir().to_owned());
    eventually("the loss to be written off", async || {
        succeeds(shardwright("cluster reopen 0 --cluster").arg(&dir)).await;
        let states = Vec::from_iter(at.status().await?.nodes.iter().map(|it| it.state));
        ensure!(states == [NodeState::Up; 3], "some stay recovering: {states:?}");
        Ok(())
    })
    .await;
    for id in [0, 2] {
        run(&cluster, "status --wait-up").await;
        cluster.until(id, "a failure to spare", |it| it.spare_failures == 1).await;
        cluster.kill(&[id]);
        cluster.start(&[id]);
    }
    run(&cluster, "status --wait-up").await;
    listed_as_gone(&cluster).await;
    assert_eq!(refusal(client.delete_version(BUCKET, "k", &id, true).await), 403);
}

#[tokio::test]
async fn values_that_need_an_absent_server_are_unreachable_and_not_gone() {
    let mut cluster = Cluster::formatted_sets(2, 5).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    cluster.open().await;
    let of_voters = Values::write(&cluster.client_of(&[0]), [KIB; 10]).await;
    // Each gets a pack of its own, and so lies in more fragments than will be left.
    let mut values = Values::default();
    for _ in 0..10 {
        values.write_more(&cluster.client_of(&[5]), [KIB]).await;
    }
    let keys = Vec::from_iter(values.keys());
    cluster.settled().await;
    let listed_at_voter = async |cluster: &Cluster| -> Vec<LostValue> {
        cluster.client_of(&[0]).lost_values().try_collect().await.unwrap()
    };

    cluster.kill(&[9]);
    assert_eq!(listed_at_voter(&cluster).await, []);
    // Both lose their shares before either can be repaired.
    lose_shares(&mut cluster, &[5, 6]);
    let is_unreachable = |status: &Status| status.sets[1].unreachable_packs > 0;
    let status = cluster.until(0, "the problem to show", is_unreachable).await;
    assert!(status.lost_packs == 0 && status.sets[1].problem.is_some(), "{status:?}");
    assert_eq!(object_keys(&listed_at_voter(&cluster).await, Loss::Unreachable), keys);

    cluster.kill(&cluster.running_in(1));
    assert_eq!(object_keys(&listed_at_voter(&cluster).await, Loss::Unreachable), keys);

    cluster.start(&cluster.set(1));
    assert_eq!(cluster.settled().await.sets[1].problem, None);
    assert_eq!(listed_at_voter(&cluster).await, []);
    values.check(&cluster.client()).await;
    of_voters.check(&cluster.client()).await;
}

#[tokio::test]
async fn nothing_is_gone_while_a_server_is_silent() {
    let mut cluster = Cluster::uncached(5).await;
    let values = Values::write(&cluster.client(), [KIB]).await;
    cluster.settled().await;
    cluster.kill(&[4]);
    lose_shares(&mut cluster, &[0, 1, 2]);
    cluster.serving().await;
    assert_eq!(
        object_keys(&listed(&cluster).await, Loss::Unreachable),
        Vec::from_iter(values.keys())
    );
    cluster.start(&[4]);
    assert_eq!(listed_as_gone(&cluster).await.len(), 1);
}
