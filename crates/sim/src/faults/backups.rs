//! The [schedule](super::targeted::Schedule::BackupSnapshot) that reads a backup's snapshot, after its
//! values have had time to die and to move.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{Either, join, select};
use shardwright_api::{
    Author, BackupAnswer, BackupChange, BackupQuery, Change, Error, Item, Key, Name, Position,
    Result, Service, SnapshotId,
};

use super::targeted::Stage;
use crate::cluster::End;
use crate::history::Value;

const ATTEMPT_LIMIT: Duration = Duration::from_secs(20);
const ATTEMPTS: usize = 30;

impl Stage<'_> {
    pub(super) async fn backup_snapshot(&mut self) {
        let (cluster, id) = (self.cluster, self.rng.within(1..=1 << 40));
        self.change(BackupChange::Take { id, parent: None, after: Position(0) }).await;
        let listed = self.list(id).await;
        let (victim, end) = (self.shuffled(0)[0], self.rng.pick(&[End::Kill, End::PowerCut]));
        let crash = async {
            cluster.sleep(Duration::from_millis(500)).await;
            cluster.stop(victim, end);
            cluster.start(victim);
        };
        join(self.work(4000), crash).await;
        self.change(BackupChange::Renew(id)).await;
        self.wait(5000).await;

        assert!(
            self.list(id).await == listed,
            "altered: a snapshot lists other values than before"
        );
        for (position, key) in listed {
            self.change(BackupChange::Renew(id)).await;
            let name = &Name::Version { key, position };
            let read = |service: Arc<dyn Service>| async move {
                let download = service.get(Default::default(), name, None).await?;
                Ok((download.info, download.body.map_ok(|it| it.to_vec()).try_concat().await?))
            };
            let (info, bytes) = self.insist(read).await;
            let is_intact =
                info.position == position && bytes == Value::of(info.attributes.etag).bytes();
            assert!(is_intact, "altered: {name:?} is not as written");
        }
        self.change(BackupChange::Release { id, is_head: true }).await;
        self.all_are_up().await;
    }

    async fn list(&self, id: SnapshotId) -> BTreeMap<Position, Option<Key>> {
        let (mut listed, mut next) = (BTreeMap::new(), Some(Vec::new()));
        while let Some(from) = next {
            let query = &BackupQuery::Values { id, from };
            let page = self.insist(|service| async move { service.backup(query.clone()).await });
            let BackupAnswer::Items(items, from) = page.await else { panic!("that is no page") };
            for item in items {
                let Item::Value(version) = item else {
                    panic!("altered: a snapshot lists {item:?}")
                };
                listed.insert(version.position, version.key);
            }
            next = from;
        }
        listed
    }

    async fn change(&self, change: BackupChange) {
        let change = &Change::Backup { change: Box::new(change), founder: "founder".into() };
        let author = || Author::FoundingKey("founder".into());
        self.insist(|service| async move { service.change(author(), change.clone()).await }).await
    }

    /// Asks one voter after another, until one answers.
    async fn insist<T, F: Future<Output = Result<T>>>(
        &self,
        ask: impl Fn(Arc<dyn Service>) -> F,
    ) -> T {
        let cluster = self.cluster;
        for id in cluster.members(0).cycle().take(ATTEMPTS) {
            if let Some((_, node)) = cluster.process(id) {
                match select(Box::pin(ask(node)), Box::pin(cluster.sleep(ATTEMPT_LIMIT))).await {
                    Either::Left((Ok(answer), _)) => return answer,
                    Either::Left((Err(Error::Refused(why)), _)) => {
                        panic!("altered: in a snapshot, {why}")
                    }
                    _ => {}
                }
            }
            cluster.sleep(Duration::from_secs(1)).await;
        }
        panic!("no progress: no voter serves a snapshot")
    }
}
