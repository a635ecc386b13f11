//! Telling an import from a live encoder when their objects have the same size, and perhaps the same key.
//!
//! An encoder writes by the clock, so its connection rests between segments or carries playlists.
//! An importer sends its next object as soon as it has an answer. Its writes are marked as bulk, which
//! makes them yield to the others.
//!
//! An importer with a pool of connections keeps only some of them that busy. So once one has given it
//! away, its others are bulk too if they carry nothing but large uploads.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::Client;
use tokio::time::Instant;

use crate::connections::Connection;

/// Smaller writes are never bulk.
pub const LEAST_BYTES: u64 = 768 << 10;
/// An upload follows the last back to back if the rest between them exceeds by less than this the
/// time that the last waited for the server.
const GAP: Duration = Duration::from_millis(250);
/// A connection is bulk after this many such uploads, which is more than an encoder has to catch up on.
const STREAK: u8 = 6;

/// The connection of a known importer is bulk after this many large uploads in a row.
const IMPORTER_RUN: u8 = 3;
/// How long a client counts as an importer after one of its connections had a streak.
const IMPORTER_MEMORY: Duration = Duration::from_secs(30);

/// The clients that are importing, and until when that is believed.
#[derive(Default)]
pub struct Importers(Mutex<HashMap<Client, Instant>>);

/// Notes that an upload begins on a connection, and says whether it is bulk.
pub fn begin(connection: &Connection, size: Option<u64>) -> bool {
    connection.budgets.importers.begin(
        connection.client(),
        &mut connection.streak.lock(),
        Instant::now(),
        size,
    )
}

impl Importers {
    fn begin(&self, client: Client, streak: &mut Streak, now: Instant, size: Option<u64>) -> bool {
        if streak.begin(now, size) {
            let mut importers = self.0.lock();
            if importers.insert(client, now + IMPORTER_MEMORY).is_none() {
                importers.retain(|_, until| now < *until);
            }
            return true;
        }
        streak.run >= IMPORTER_RUN && self.0.lock().get(&client).is_some_and(|&until| now < until)
    }
}

/// The recent uploads of one connection.
#[derive(Default)]
pub struct Streak {
    /// It rises with each large upload that follows back to back, and falls with each that does not.
    score: u8,
    /// How many large uploads it has carried since its last small one or GET.
    run: u8,
    /// When the last large upload was answered, and how long it had waited for the server.
    last: Option<(Instant, Duration)>,
    /// When the upload under way would have begun, had its client taken no time to send it.
    waiting_since: Option<Instant>,
}

impl Streak {
    /// Notes that an upload begins, and says whether there is a streak. One of unknown size ends it, since
    /// an encoder may send a segment while it makes it, and so never rest.
    fn begin(&mut self, now: Instant, size: Option<u64>) -> bool {
        // An importer that takes servers in turn rests longer on each once it has been slowed.
        let factor = if self.score >= STREAK { 3 } else { 1 };
        let follows = self.last.is_some_and(|(at, waited)| now < at + GAP + factor * waited);
        self.score = match size {
            Some(LEAST_BYTES..) if follows => (self.score + 1).min(2 * STREAK),
            Some(LEAST_BYTES..) => self.score.saturating_sub(1),
            _ => 0,
        };
        self.run = if size >= Some(LEAST_BYTES) { self.run.saturating_add(1) } else { 0 };
        self.score >= STREAK
    }

    /// Notes that some of the body has been taken in, and that it has so far `waited` this long for the server.
    pub fn received(&mut self, now: Instant, waited: Duration) {
        self.waiting_since = Some(now - waited);
    }

    /// Notes that a request with a large body has been answered.
    pub fn answered(&mut self, now: Instant) {
        self.last = Some((now, self.waiting_since.take().map_or(Duration::ZERO, |at| now - at)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the last of 20 rounds is bulk. A round has uploads of these sizes, of 100 ms each, and a rest.
    fn is_bulk(sizes: &[Option<u64>], rest_ms: u64) -> bool {
        let mut streak = Streak::default();
        let mut now = Instant::now();
        let mut is_bulk = false;
        for _ in 0..20 {
            is_bulk = false;
            for &size in sizes {
                is_bulk |= streak.begin(now, size);
                streak.received(now, Duration::ZERO);
                now += Duration::from_millis(100);
                streak.answered(now);
            }
            now += Duration::from_millis(rest_ms);
        }
        is_bulk
    }

    #[test]
    fn an_importer_gives_away_its_other_connections_that_carry_only_large_uploads() {
        let importers = Importers::default();
        let [importer, other] = [1, 2].map(|host| Client::anonymous([10, 0, 0, host].into()));
        let now = Instant::now();
        let send = |client, sizes: &[u64], is_back_to_back| {
            let mut streak = Streak::default();
            let mut is_bulk = false;
            for &size in sizes {
                is_bulk = importers.begin(client, &mut streak, now, Some(size));
                if is_back_to_back {
                    streak.answered(now);
                }
            }
            is_bulk
        };
        assert!(!send(importer, &[LEAST_BYTES; 9], false));
        assert!(send(importer, &[LEAST_BYTES; 9], true));
        assert!(send(importer, &[LEAST_BYTES; 3], false));
        assert!(!send(importer, &[LEAST_BYTES, LEAST_BYTES, 1024, LEAST_BYTES], false));
        assert!(!send(other, &[LEAST_BYTES; 9], false));
    }

    #[test]
    fn only_large_uploads_without_a_rest_are_bulk() {
        let segment = Some(4 << 20);
        assert!(is_bulk(&[segment], 10));
        assert!(!is_bulk(&[segment], 900), "an encoder rests");
        assert!(!is_bulk(&[segment, Some(1024)], 0), "or writes playlists");
        assert!(!is_bulk(&[None], 0), "or sends a segment while it makes it");
    }
}
