//! Saying whether the search has ended. What is done on that word cannot be undone, so it is given only
//! for a pass that began after it was asked for.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_env::{Env, Moment};
use shardwright_runtime::rpc::message::Reply;
use shardwright_runtime::rpc::peers::Responder;
use shardwright_runtime::watch::Watch;

use super::Searched;

/// How long a question waits for a pass.
const ANSWER_WAIT: Duration = Duration::from_millis(800);
/// A pass may take longer. So a question that is repeated this soon counts from when it was first asked.
const REPEAT_GAP: Duration = Duration::from_secs(5);

/// How far this server's search has got.
pub(crate) struct Progress {
    pub(super) searched: Mutex<Arc<Searched>>,
    /// When the last pass began, if it found that no value needs the kept packs.
    pub(super) over_as_of: Watch<Option<Moment>>,
    /// When the open question was first asked, and when last.
    asked: Watch<Option<(Moment, Moment)>>,
}

impl Default for Progress {
    fn default() -> Progress {
        Progress {
            searched: Mutex::default(),
            over_as_of: Watch::new(None),
            asked: Watch::new(None),
        }
    }
}

impl Progress {
    pub(in crate::maintenance) fn searched(&self) -> Arc<Searched> {
        self.searched.lock().clone()
    }

    /// Returns when a search that had ended is asked to confirm that.
    pub(super) async fn is_questioned(&self) {
        let Some(as_of) = self.over_as_of.get() else { return std::future::pending().await };
        self.asked.wait(|asked| asked.filter(|&(first, _)| first > as_of)).await;
    }

    /// Answers whether no value needs the kept packs any more.
    pub(crate) fn answer(self: Arc<Self>, env: Env, responder: Responder) {
        let now = env.now();
        let open = self.asked.get().filter(|&(_, last)| now < last + REPEAT_GAP);
        let first = open.map_or(now, |(first, _)| first);
        self.asked.set(Some((first, now)));
        env.clone().spawn(async move {
            let over = self.over_as_of.wait(|as_of| as_of.filter(|&at| at >= first));
            let is_over = env.timeout(ANSWER_WAIT, over).await.is_some();
            if is_over {
                self.asked.set(None);
            }
            responder.reply(Reply::AreKeptSearched(is_over));
        });
    }
}
