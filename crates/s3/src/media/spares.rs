//! Keeping a losing segment whose frames cannot be counted, in case the winner proves to be a stub.
//!
//! Only the winner's next playlist shows that. The whole segment can be ordered between the two, and
//! its encoder will not send it again.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Client, Error, Name, Service, Standing};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::merge::Merged;
use crate::budget::SPARE_BYTES;

/// The pauses before each look at the winner.
const PAUSES_MS: [u64; 5] = [100, 400, 1600, 6400, 25_600];
/// A spare waits for a longer one only while half of the memory is free.
const CERTAIN_PAUSE_MS: u64 = 1600;

/// A copy of a segment.
pub struct Spare {
    pub bytes: Vec<u8>,
    pub memory: OwnedSemaphorePermit,
}

impl Spare {
    pub fn new(budget: &Arc<Semaphore>) -> Option<Spare> {
        Some(Spare {
            bytes: Vec::new(),
            memory: budget.clone().try_acquire_many_owned(8 << 10).ok()?,
        })
    }

    /// Adds the next bytes, unless there is no room.
    pub fn with(mut self, bytes: &[u8]) -> Option<Spare> {
        let budget = self.memory.semaphore().clone();
        self.memory.merge(budget.try_acquire_many_owned(bytes.len().try_into().ok()?).ok()?);
        self.bytes.extend_from_slice(bytes);
        Some(self)
    }
}

/// Puts a segment again if the value that it lost to is soon disowned.
pub fn keep(service: Arc<dyn Service>, segment: Merged, memory: OwnedSemaphorePermit) {
    let name = Name::Key(segment.key.clone());
    tokio::spawn(async move {
        let is_roomy = || memory.semaphore().available_permits() >= SPARE_BYTES / 2;
        for pause_ms in PAUSES_MS {
            if pause_ms > CERTAIN_PAUSE_MS && !is_roomy() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            let outcome = match service.get_selected(Client::default(), &name, &|_| 0..0).await {
                Ok(held) if held.info.position != segment.replaces => return,
                Ok(held) if held.standing != Standing::Stub => continue,
                Ok(_) => segment.clone().put(&*service, Client::default(), None).await,
                Err(error) => Err(error),
            };
            if let Ok(_) | Err(Error::Refused(_)) = outcome {
                return;
            }
        }
    });
}
