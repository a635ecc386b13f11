//! A voter's side of `cluster go-on`.
//!
//! The operator's word is an empty file in the data directory, and the voter replaces it with its
//! [`GoOnAnswer`]. A word that is there when the voter starts may have come back with a snapshot, so it
//! is removed and gets no answer. The command then gives it again.
//!
//! Only the voter removes an answer, since its disk gives a file that it has written its name back.
//! On a disk that has no room for the answer's text, it gives the word the answer's name instead.

use std::io::ErrorKind;
use std::sync::Arc;

use shardwright_runtime::context::{Context, on_disk};

/// The name of that file.
pub const GO_ON: &str = "go-on";
const DRAFT: &str = "go-on.draft";

/// What a voter has made of the word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GoOnAnswer {
    /// It doubted its disk, and no longer does.
    Obeyed,
    /// It had no doubt of its disk.
    Needless,
}

impl GoOnAnswer {
    /// Every answer.
    pub const ALL: [GoOnAnswer; 2] = [GoOnAnswer::Obeyed, GoOnAnswer::Needless];

    fn text(self) -> &'static [u8] {
        match self {
            GoOnAnswer::Obeyed => b"This voter goes on with the disk that it has.\n",
            GoOnAnswer::Needless => b"This voter does not doubt its disk.\n",
        }
    }

    /// The name that the word gets if the text cannot be written. The command removes that file.
    pub fn name(self) -> &'static str {
        match self {
            GoOnAnswer::Obeyed => "go-on.obeyed",
            GoOnAnswer::Needless => "go-on.needless",
        }
    }

    /// The answer that a file with these contents gives, if any.
    pub fn read(contents: &[u8]) -> Option<GoOnAnswer> {
        GoOnAnswer::ALL.into_iter().find(|it| it.text() == contents)
    }
}

/// Looks out for the word during one run of a voter.
#[derive(Default)]
pub(super) struct Listener {
    /// No word from before this run is left.
    is_cleared: bool,
}

impl Listener {
    /// Removes any word from before this run.
    pub(super) async fn clear(&mut self, context: &Arc<Context>) {
        let clear = |it: &Context| it.disk.stamp(GO_ON).and_then(|_| it.disk.remove(GO_ON));
        let failure = on_disk(context, clear).await.err();
        self.is_cleared = failure.is_none_or(|error| error.kind() == ErrorKind::NotFound);
    }

    /// Whether a word that was given during this run awaits its answer. It removes the last answer.
    pub(super) async fn has_word(&mut self, context: &Arc<Context>) -> bool {
        if !self.is_cleared {
            self.clear(context).await;
            return false;
        }
        let look = |Context { disk, .. }: &Context| {
            let Ok(file) = disk.stamp(GO_ON) else { return false };
            if file.size > 0 {
                _ = disk.remove(GO_ON);
            }
            file.size == 0
        };
        on_disk(context, look).await
    }
}

/// Replaces the word, whose file may be another user's, in one step.
pub(super) async fn answer(context: &Arc<Context>, answer: GoOnAnswer) {
    let replace = move |Context { disk, .. }: &Context| {
        let written = disk.create(DRAFT).and_then(|draft| draft.write_at(0, &[answer.text()]));
        written.and_then(|()| disk.rename(DRAFT, GO_ON)).or_else(|_| {
            _ = disk.remove(DRAFT);
            disk.rename(GO_ON, answer.name())
        })
    };
    if let Err(error) = on_disk(context, replace).await {
        tracing::warn!(%error, "cannot answer `cluster go-on`");
        on_disk(context, |it| _ = it.disk.remove(GO_ON)).await;
    }
}
