//! The raise to level 13 frees the uploads that redundant encoders have left, through a power cut.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{
    BucketSetting, Change, Command, Condition, Content, Grantee, Key, Mode, Name, Refusal, Result,
    Service, Step,
};
use shardwright_core::model::stored::Format;
use shardwright_node::{Node, Settings};

use super::lasting::play_from_level;
use super::seeds::each_seed;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request, Value};
use crate::{check, operator};

const SEGMENTS: u64 = 8;
const PATIENCE: Duration = Duration::from_secs(10);

fn key(name: String) -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: name }
}

fn value(number: u64, input: u64) -> Value {
    Value { seed: 2 * number + input, size: 1000 }
}

async fn insist<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    cluster: &Cluster,
    work: impl Fn(Arc<Node>) -> F,
) -> T {
    loop {
        let (pid, node) = cluster.process(0).expect("it runs");
        match cluster.world.call(pid, work(node)).await.expect("it keeps running") {
            Ok(found) => return found,
            Err(_) => cluster.sleep(Duration::from_millis(100)).await,
        }
    }
}

async fn change(cluster: &Cluster, change: Change) {
    insist(cluster, |node| {
        let change = change.clone();
        async move { node.change(operator::author(), change).await }
    })
    .await;
}

async fn begin(cluster: &Cluster, name: &str, count: usize, headers: &[u8]) {
    let step = Box::new(Step::Begin { headers: headers.into() });
    let commands = vec![Command::Multipart { key: key(name.into()), step }; count];
    insist(cluster, |node| {
        let commands = commands.clone();
        async move { node.commit_all(commands).await }
    })
    .await;
}

async fn uploads(cluster: &Cluster) -> u64 {
    insist(cluster, |node| async move { node.usage(PERMANENT_BUCKET).await }).await.uploads
}

/// Proposes what a server of the previous release would.
async fn contend(cluster: &Arc<Cluster>) {
    let setting = BucketSetting::Mode { prefix: "live/".into(), mode: Mode::Redundant(true) };
    change(cluster, Change::Configure { bucket: PERMANENT_BUCKET.into(), setting }).await;
    for (number, input) in (0..SEGMENTS).flat_map(|number| [(number, 1), (number, 2)]) {
        let (key, attributes) = (key(format!("live/{number}")), value(number, input).attributes());
        let put = Command::Put { key, attributes, condition: Condition::Always };
        let put = Request::Write(put.by(Some(Grantee::Encoder(input, Content::Unknown.into()))));
        let answer = Client::prompt(cluster).ask(input as usize, put, PATIENCE).await;
        let has_lost = matches!(answer, Answer::Refused(Refusal::Duplicate { .. }));
        assert_eq!(has_lost, input == 2, "{answer:?}");
    }
    // These make the search take several records.
    for _ in 0..5 {
        begin(cluster, "live/more", 500, b"").await;
    }
}

#[test]
fn a_power_cut_after_the_raise_leaves_no_hidden_upload_and_all_else() {
    each_seed(3, |seed| {
        let settings = Settings { start_beside_redundant_prefixes: true, ..Settings::default() };
        play_from_level(Format::BASE, seed, &[3], settings, |cluster| async move {
            check::recovers(&cluster).await;
            contend(&cluster).await;
            begin(&cluster, "live/of-a-client", 1, b"options").await;
            for id in cluster.ids() {
                cluster.stop(id, End::Kill);
                cluster.server(id).highest_level = Format::V13;
                cluster.start(id);
                check::serves(&cluster, &[id]).await;
            }
            change(&cluster, Change::Raise { level: Format::V13.0, ignores_down: false }).await;
            cluster.sleep(cluster.world.with_rng(|rng| rng.millis(0..=200))).await;
            cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
            cluster.ids().for_each(|id| cluster.start(id));

            // `check::recovers` would abort all uploads.
            let deadline = cluster.world.now() + 6 * PATIENCE;
            while uploads(&cluster).await > 1 {
                assert!(cluster.world.now() < deadline, "hidden uploads are left");
                cluster.sleep(Duration::from_millis(100)).await;
            }
            cluster.sleep(PATIENCE).await;
            assert_eq!(uploads(&cluster).await, 1, "aborted: a client's upload has gone");
            check::recovers(&cluster).await;
            for number in 0..SEGMENTS {
                let get = Request::Get(Name::Key(key(format!("live/{number}"))), None);
                let answer = Client::prompt(&cluster).ask(0, get, PATIENCE).await;
                assert!(matches!(answer, Answer::Fetched(..)), "{answer:?}");
            }
        });
    });
}

#[cfg(feature = "flaws")]
#[test]
fn freeing_a_clients_upload_at_the_raise_is_caught() {
    let scenario = a_power_cut_after_the_raise_leaves_no_hidden_upload_and_all_else;
    super::fails_with(crate::Flaw::FreeEveryUpload, "aborted", scenario);
}
