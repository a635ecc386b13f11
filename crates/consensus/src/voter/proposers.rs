//! Waking only the proposers whose records have taken effect.
//!
//! A relay may have thousands of records in flight. If each new state woke the task of every one, a
//! backlog would slow the work that clears it. So one task looks them all up.

use std::sync::Arc;

use parking_lot::Mutex;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::Record;
use tokio::sync::{Notify, oneshot};

use super::shared::Shared;

pub(super) struct Proposers {
    shared: Arc<Shared>,
    waiting: Mutex<Vec<(Arc<Record>, oneshot::Sender<Effect>)>>,
    has_some: Notify,
}

impl Proposers {
    pub(super) fn new(shared: &Arc<Shared>) -> Arc<Proposers> {
        let (waiting, has_some) = Default::default();
        Arc::new(Proposers { shared: shared.clone(), waiting, has_some })
    }

    /// Waits until the applied state shows a record's effect.
    pub(super) async fn effect_of(&self, record: &Arc<Record>) -> Effect {
        let (sender, effect) = oneshot::channel();
        // No state is published between the look and the joining.
        self.shared.state.peek(|state| {
            let mut waiting = self.waiting.lock();
            if waiting.is_empty() {
                self.has_some.notify_one();
            }
            match record.effect(&state.meta) {
                Some(effect) => _ = sender.send(effect),
                None => waiting.push((record.clone(), sender)),
            }
        });
        effect.await.expect("a proposer is kept until it is answered or has gone")
    }

    pub(super) async fn run(self: Arc<Self>) {
        loop {
            self.has_some.notified().await;
            self.shared.wait(|meta| self.answer(meta).then_some(())).await;
        }
    }

    /// Answers those whose effects show. Returns whether that leaves none.
    fn answer(&self, meta: &ClusterMeta) -> bool {
        let mut waiting = self.waiting.lock();
        let answer = |(record, sender): (Arc<Record>, oneshot::Sender<_>)| match record.effect(meta)
        {
            Some(effect) => sender.send(effect).ok().and(None),
            None => (!sender.is_closed()).then_some((record, sender)),
        };
        *waiting = std::mem::take(&mut *waiting).into_iter().filter_map(answer).collect();
        waiting.is_empty()
    }
}
