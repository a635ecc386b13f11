//! Refusing a write that ends after a later one of its token and key has given up waiting for it.
//!
//! With `-hls_flags single_file`, ffmpeg keeps an empty put of its file open, and may end that last.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use s3s::{S3Result, s3_error};
use tokio::sync::OwnedMutexGuard;

/// A token's hash, a host, which may name the bucket, and a target.
type Name = ([u8; 32], Option<Vec<u8>>, String);

/// The writes that are under way.
#[derive(Default)]
pub struct Races(Mutex<HashMap<Name, Race>>);

#[derive(Default)]
struct Race {
    runners: usize,
    entries: u64,
    /// A write holds this from the end of its body until it has its answer.
    finish: Arc<tokio::sync::Mutex<Mark>>,
}

/// The number of an [arrival](crate::encoder::arrivals) may be too low, so entries into the race are counted too.
#[derive(Clone, Copy, Default)]
struct Mark {
    arrival: u64,
    entries: u64,
}

pub struct Runner {
    races: Arc<Races>,
    name: Name,
    start: Mark,
    finish: Arc<tokio::sync::Mutex<Mark>>,
    held: Mutex<Option<OwnedMutexGuard<Mark>>>,
}

impl Races {
    pub fn enter(self: &Arc<Self>, name: Name, arrival: u64) -> Arc<Runner> {
        let mut races = self.0.lock();
        let race = races.entry(name.clone()).or_default();
        let (start, finish) = (Mark { arrival, entries: race.entries }, race.finish.clone());
        race.runners += 1;
        race.entries += 1;
        Arc::new(Runner { races: self.clone(), name, start, finish, held: None.into() })
    }
}

impl Runner {
    /// Notes that the write is whole. It fails if that has been overtaken.
    pub async fn finish(&self) -> S3Result<()> {
        if self.held.lock().is_some() {
            return Ok(());
        }
        let stored = self.finish.clone().lock_owned().await;
        if stored.arrival > self.start.arrival && stored.entries > self.start.entries {
            return Err(s3_error!(
                OperationAborted,
                "a later write of this key by this token is stored"
            ));
        }
        *self.held.lock() = Some(stored);
        Ok(())
    }

    /// Notes that the write has taken effect, ahead of earlier ones.
    pub fn overtake(&self) {
        let entries = self.races.0.lock()[&self.name].entries;
        if let Some(stored) = &mut *self.held.lock() {
            **stored = Mark { entries, ..self.start };
        }
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        let mut races = self.races.0.lock();
        let race = races.get_mut(&self.name).expect("a race lasts as long as its runners");
        race.runners -= 1;
        if race.runners == 0 {
            races.remove(&self.name);
        }
    }
}
