//! Which of several copies of a client is at work.
//!
//! The copy that has the turn rewrites one small key each second. Another takes the turn when it has read the
//! same version for three seconds. The first may only have been paused, and then both work until it next
//! tries to write that key. So the turn is never a reason to believe that nobody else writes.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shardwright_client::{Client, Error, Mark, Position};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::{Document, QUICK_TIMEOUT, Version, Warnings, is_conflict, is_denied};

const BEAT_INTERVAL: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// Looks are counted and not timed, so that an outage does not count against the holder.
const LOOKS_BEFORE_TAKING: u32 = 12;

#[derive(Serialize, Deserialize)]
struct Note {
    /// There is none after a clean stop.
    holder: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    arrival: Option<Arrival>,
}

/// Where in the log the key was first found in the history of this mark.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Arrival {
    mark: Mark,
    position: Position,
}

/// One copy's claim to be the one at work.
pub struct Turn {
    client: Client,
    bucket: String,
    key: String,
    holder: u64,
    held: Option<Version>,
    arrival: Option<Arrival>,
    arrived_at: Option<Arc<AtomicU64>>,
    warnings: Warnings,
}

impl Turn {
    /// All copies that name the same key take turns.
    pub fn new(client: &Client, bucket: &str, key: &str) -> Turn {
        Turn {
            client: client.clone(),
            bucket: bucket.into(),
            key: key.into(),
            holder: rand::random(),
            held: None,
            arrival: None,
            arrived_at: None,
            warnings: Warnings::default(),
        }
    }

    /// Has it notice a key that comes from another history, by a restore, a mirror or a recovery. Before it works, it
    /// sets `arrived_at` to where the log ended when a copy first did. That says nothing of what led to earlier writes.
    pub fn noting_arrival(self, arrived_at: Arc<AtomicU64>) -> Turn {
        Turn { arrived_at: Some(arrived_at), ..self }
    }

    async fn note_arrival(&mut self, last: Option<Arrival>) -> Result<()> {
        let Some(arrived_at) = &self.arrived_at else { return Ok(()) };
        let history = self.client.history(last.map(|it| it.mark)).await?;
        let position = match history.continues {
            Some(false) => history.mark.position,
            _ => last.map_or(0, |it| it.position),
        };
        arrived_at.store(position, SeqCst);
        self.arrival = Some(Arrival { mark: history.mark, position });
        Ok(())
    }

    /// Stands by, and runs `work` whenever it has the turn, until that ends or `stop` comes.
    pub async fn work<Work: Future<Output = Result<()>>>(
        mut self,
        work: impl Fn() -> Work,
        stop: impl Future<Output = ()>,
    ) -> Result<()> {
        let take_turns = async {
            loop {
                self.take().await?;
                tokio::select! {
                    outcome = self.keep() => outcome?,
                    outcome = work() => return outcome,
                }
                warn!("another copy has taken over");
            }
        };
        let outcome = tokio::select! {
            outcome = take_turns => outcome,
            () = stop => Ok(()),
        };
        // Without this, a standby merely waits longer.
        let _ = timeout(QUICK_TIMEOUT, self.give_up()).await;
        outcome
    }

    /// Stands by until the turn is free, or its holder is silent, and takes it.
    async fn take(&mut self) -> Result<()> {
        let (mut seen, mut looks) = (None, 0);
        loop {
            let look = async {
                let found = Document::read(&self.client, &self.bucket, &self.key).await?;
                let version = found.as_ref().map(|it| it.version.clone());
                let arrival = found.as_ref().and_then(|it| it.note::<Note>()?.arrival);
                let is_free = match found.map(|it| it.note()) {
                    None | Some(Some(Note { holder: None, .. })) => true,
                    Some(Some(Note { holder, .. })) => holder == Some(self.holder),
                    Some(None) => Err(Error::Invalid("it holds something else".into()))?,
                };
                if !is_free && seen.is_none() {
                    info!("standing by, since another copy may be at work");
                }
                looks = if version == seen { looks + 1 } else { 0 };
                seen = version;
                let may_take = is_free || looks >= LOOKS_BEFORE_TAKING;
                if may_take {
                    self.note_arrival(arrival).await?;
                    self.held = Some(self.write(seen.as_ref(), Some(self.holder)).await?);
                }
                Ok(may_take)
            };
            match look.await {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(error) => self.tolerate(error)?,
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Keeps the turn, and returns once another copy has taken it.
    async fn keep(&mut self) -> Result<()> {
        loop {
            sleep(BEAT_INTERVAL).await;
            match self.renew(Some(self.holder)).await {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                Err(error) => self.tolerate(error)?,
            }
        }
    }

    /// Lets a standby take over at once.
    async fn give_up(&mut self) -> Result<()> {
        match self.held {
            Some(_) => self.renew(None).await.map(drop),
            None => Ok(()),
        }
    }

    /// Returns whether this copy still had the turn.
    async fn renew(&mut self, holder: Option<u64>) -> Result<bool> {
        loop {
            match self.write(self.held.as_ref(), holder).await {
                Err(error) if is_conflict(&error) => {}
                written => {
                    self.held = Some(written?);
                    return Ok(true);
                }
            }
            // An unanswered write of its own may have changed the key, or a rule may have expired it.
            let found = Document::read(&self.client, &self.bucket, &self.key).await?;
            let is_own =
                |it: &Document| it.note().is_some_and(|it: Note| it.holder == Some(self.holder));
            if !found.as_ref().is_none_or(is_own) {
                self.held = None;
                return Ok(false);
            }
            self.held = found.map(|it| it.version);
        }
    }

    async fn write(&self, base: Option<&Version>, holder: Option<u64>) -> Result<Version> {
        let beat = format!("{:032x}\n", rand::random::<u128>());
        let key = (&*self.bucket, &*self.key);
        Document::replace(
            &self.client,
            key,
            base,
            beat.into(),
            &Note { holder, arrival: self.arrival },
        )
        .await
    }

    /// Passes on an error that an operator has to mend. A full bucket may have room again.
    fn tolerate(&self, error: anyhow::Error) -> Result<()> {
        let has_code = |code| error.downcast_ref().is_some_and(|it: &Error| it.has_code(code));
        let is_fatal = is_denied(&error) && !has_code("QuotaExceeded") || has_code("NoSuchBucket");
        let is_lost_race = is_conflict(&error);
        match Err(error).with_context(|| format!("using {}/{}", self.bucket, self.key)) {
            Err(error) if !is_fatal => {
                if !is_lost_race {
                    self.warnings.retrying(&error);
                }
                Ok(())
            }
            outcome => outcome,
        }
    }
}
