//! Ending a stream whose last encoder stopped while the other, which had died, still counted as publishing.
//!
//! The voters note such an [`IgnoredEnd`] in the playlist's row, and forget it if any input outlives it.
//! The server that took it keeps its text, and offers it again if the note stays. In case that server
//! dies, so does any other that sees the note in a read, by adding an end to the stored playlist.
//!
//! Only the time in which the cluster answers counts as an encoder's silence, and a segment breaks that too.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use shardwright_api::{
    Client, Condition, Download, Edge, Error, IgnoredEnd, Info, Key, Result, Service, Window,
};
use tokio::sync::Semaphore;

use super::merge::{self, Merged};
use super::rivals::Trail;
use super::spares::{read, unless_refused};
use super::summary::window_of;
use super::{MAX_PLAYLIST_BYTES, dash};
use crate::object::stored;

const LOOK_EVERY_MS: u64 = 500;
/// A server that lacks the encoder's text leaves the one that has it this long to be first.
const DEFERENCE_MS: u64 = 1000;
/// No encoder that is locked to another lags by this much.
const LONGEST_LAG_MS: u64 = 60_000;
const OFFERS: usize = 3;
/// All buckets share this. An end whose text does not fit is watched without it.
const MEMORY_BYTES: usize = 32 << 20;
/// Each bucket may take this much whatever the others hold. Its further ends are left to a later read.
const BUCKET_BYTES: usize = 1 << 20;
/// A look that takes longer than this shows an outage.
const SLOWEST_LOOK: Duration = Duration::from_secs(1);
const TASK_BYTES: usize = 8 << 10;
/// Each of these has a stored playlist in memory.
const PARALLEL_OFFERS: usize = 2;

pub struct Endings {
    service: Arc<dyn Service>,
    /// The ends that this server is watching, whether it has their text, and the bytes that each takes.
    watched: Mutex<HashMap<(Key, IgnoredEnd, bool), usize>>,
    turns: Semaphore,
}

/// The playlist with which an encoder ended.
pub struct LastPlaylist {
    pub text: Vec<u8>,
    pub headers: Vec<u8>,
}

impl Endings {
    pub fn new(service: Arc<dyn Service>) -> Arc<Endings> {
        let turns = Semaphore::new(PARALLEL_OFFERS);
        Arc::new(Endings { service, watched: Mutex::default(), turns })
    }

    /// Keeps an end that has just lost, if it may be needed.
    pub async fn keep(self: &Arc<Self>, key: &Key, last: LastPlaylist) {
        if let Ok(Download { ignored_end: Some(end), .. }) = read(&*self.service, key, 0).await {
            self.watch(key, end, Some(last));
        }
    }

    pub fn watch(self: &Arc<Self>, key: &Key, end: IgnoredEnd, last: Option<LastPlaylist>) {
        let bytes = TASK_BYTES + last.as_ref().map_or(0, |it| it.text.len() + it.headers.len());
        let (endings, entry) = (self.clone(), (key.clone(), end, last.is_some()));
        let mut watched = self.watched.lock();
        if watched.contains_key(&entry) {
            return;
        }
        let of_bucket = watched.iter().filter(|(it, _)| it.0.bucket == key.bucket).map(|it| it.1);
        let fits = of_bucket.sum::<usize>() + bytes <= BUCKET_BYTES
            || watched.values().sum::<usize>() + bytes <= MEMORY_BYTES;
        watched.extend(fits.then(|| (entry.clone(), bytes)));
        drop(watched);
        if !fits && last.is_some() {
            self.watch(key, end, None);
        } else if fits {
            tokio::spawn(async move {
                let trail = tokio::sync::Mutex::new(None);
                for _ in 0..OFFERS {
                    let look = |ms| endings.look_after(ms, &entry.0, end, &trail);
                    if !stays(end, last.is_some(), look).await
                        || endings.offer(&entry.0, end, last.as_ref()).await.is_some()
                    {
                        break;
                    }
                }
                let renewed = match &last {
                    Some(last) => endings.follow_rival(&entry.0, end, last).await,
                    None => None,
                };
                endings.watched.lock().remove(&entry);
                if let Some(end) = renewed {
                    endings.watch(&entry.0, end, last);
                }
            });
        }
    }

    /// The end that the playlist's row notes. It fails if the pause does not count as silence.
    async fn look_after(
        &self,
        pause_ms: u64,
        key: &Key,
        end: IgnoredEnd,
        trail: &tokio::sync::Mutex<Option<Option<Trail>>>,
    ) -> Result<Option<IgnoredEnd>> {
        let mut trail = trail.lock().await;
        tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        let look = tokio::time::timeout(SLOWEST_LOOK, read(&*self.service, key, 0)).await;
        let note = look.map_err(|late| Error::Unavailable(late.to_string()))??.ignored_end;
        match &mut *trail {
            None if note == Some(end) => *trail = Some(self.trail(key, end).await?),
            Some(Some(trail)) if note == Some(end) => {
                let has_moved = trail.advance(&*self.service).await?;
                return if has_moved {
                    Err(Error::Unavailable("a rival goes on".into()))
                } else {
                    Ok(note)
                };
            }
            _ => {}
        }
        Ok(note)
    }

    async fn trail(&self, key: &Key, end: IgnoredEnd) -> Result<Option<Trail>> {
        let _turn = self.turns.acquire().await;
        let body = read(&*self.service, key, MAX_PLAYLIST_BYTES as u64).await?.body;
        let held = body.map_ok(Vec::from).try_concat().await?;
        Trail::of(&*self.service, end.input, key, &String::from_utf8_lossy(&held)).await
    }

    async fn offer(&self, key: &Key, end: IgnoredEnd, last: Option<&LastPlaylist>) -> Option<()> {
        let _turn = self.turns.acquire().await;
        let held = read(&*self.service, key, MAX_PLAYLIST_BYTES as u64).await.ok();
        let Download { info, body, .. } = held.filter(|held| held.ignored_end == Some(end))?;
        let held = body.map_ok(Vec::from).try_concat().await.ok()?;
        let text = match last {
            Some(last) => merge::merged(&last.text, &held, end.at_ms)?,
            None => merge::ended(&held, end.at_ms)?,
        };
        self.replace(key, info, end, text, last).await
    }

    /// Offers an end again if a rival that was behind it ends the stream before it has caught up.
    /// Returns the end's new note, if that rival's playlist has renewed it.
    async fn follow_rival(
        &self,
        key: &Key,
        end: IgnoredEnd,
        last: &LastPlaylist,
    ) -> Option<IgnoredEnd> {
        let (own, mut seen) = (window_of(&last.text)?, None);
        // A manifest with no timeline shows how far it has come only when it ends.
        let has_no_edge = own.edge == Edge::default();
        for _ in 0..LONGEST_LAG_MS / LOOK_EVERY_MS {
            let found = unless_refused(read(&*self.service, key, 0).await).transpose()?;
            if found.is_ok_and(|it| seen != Some((it.info.position, it.ignored_end)))
                && let _turn = self.turns.acquire().await
                && let Ok(Download { info, body, inputs, ignored_end, .. }) =
                    read(&*self.service, key, MAX_PLAYLIST_BYTES as u64).await
                && let Ok(text) = body.map_ok(Vec::from).try_concat().await
            {
                let is_behind = |held: &Window| match has_no_edge {
                    // The voters cannot tell whether a later one is the next show's.
                    true => {
                        held.edge == own.edge
                            && info.modified_ms.saturating_sub(end.at_ms) <= LONGEST_LAG_MS
                    }
                    false => held.edge.segment < own.edge.segment,
                };
                let held =
                    window_of(&text).filter(|it| is_behind(it) && inputs.contains(&end.input))?;
                if held.has_ended {
                    let text = match has_no_edge {
                        true => dash::as_long_as(
                            str::from_utf8(&text).ok()?,
                            str::from_utf8(&last.text).ok()?,
                        )?
                        .into(),
                        false => merge::merged(&last.text, &text, end.at_ms)?,
                    };
                    self.replace(key, info, end, text, Some(last)).await;
                    return None;
                }
                if ignored_end.is_some_and(|it| it.input == end.input && it != end) {
                    return ignored_end.filter(|_| !has_no_edge);
                }
                seen = Some((info.position, ignored_end));
            }
            tokio::time::sleep(Duration::from_millis(LOOK_EVERY_MS)).await;
        }
        None
    }

    async fn replace(
        &self,
        key: &Key,
        info: Info,
        end: IgnoredEnd,
        text: Vec<u8>,
        last: Option<&LastPlaylist>,
    ) -> Option<()> {
        let headers = match last {
            Some(last) => last.headers.clone(),
            None => stored::without_checksums(&info.attributes.headers).ok()?,
        };
        let merged = Merged {
            input: end.input,
            key: key.clone(),
            headers,
            lock: None,
            tags: info.attributes.tags,
            text,
            condition: Condition::Unchanged(info.position),
        };
        merged.put(&*self.service, Client::default(), None).await.ok().map(drop)
    }
}

/// Waits until the other inputs count as gone, and says whether the end is still owed.
async fn stays<F>(end: IgnoredEnd, has_text: bool, mut note_after: impl FnMut(u64) -> F) -> bool
where
    F: Future<Output = Result<Option<IgnoredEnd>>>,
{
    let mut silent_ms = 0;
    while silent_ms < end.patience_ms + if has_text { 0 } else { DEFERENCE_MS } {
        match note_after(LOOK_EVERY_MS).await {
            Ok(note) if note == Some(end) => silent_ms += LOOK_EVERY_MS,
            Ok(_) | Err(Error::Refused(_)) => return false,
            Err(_) => silent_ms = 0,
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// That of a stream with segments of 2 s.
    const END: IgnoredEnd = IgnoredEnd { input: 1, at_ms: 0, patience_ms: 5000 };

    /// When the end is offered, given what a read finds at each time.
    fn offered_ms(has_text: bool, note_at: fn(u64) -> Result<Option<IgnoredEnd>>) -> Option<u64> {
        let mut now_ms = 0;
        let is_owed = stays(END, has_text, |pause_ms| {
            now_ms += pause_ms;
            std::future::ready(note_at(now_ms))
        });
        is_owed.now_or_never().unwrap().then_some(now_ms)
    }

    #[test]
    fn an_end_is_offered_as_soon_as_the_other_input_counts_as_gone() {
        assert_eq!(offered_ms(true, |_| Ok(Some(END))), Some(5000));
        assert_eq!(offered_ms(false, |_| Ok(Some(END))), Some(6000));
    }

    #[test]
    fn an_outage_is_no_silence_and_an_input_that_goes_on_cancels_the_end() {
        let outage =
            |ms| if ms == 3000 { Err(Error::Unavailable("".into())) } else { Ok(Some(END)) };
        assert_eq!(offered_ms(true, outage), Some(8000));
        assert_eq!(offered_ms(true, |ms| Ok((ms < 5000).then_some(END))), None);
    }
}
