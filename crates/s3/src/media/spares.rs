//! Telling the voters how long an input's segments are, where their frames cannot be counted.
//!
//! The voters keep such a segment as a *spare* if it loses. Once playlists have shown it to be longer than
//! the winner, this puts it in that one's place. Both happen before the playlist is ordered, so that its
//! viewers find the whole segment, and so that its repeat finishes the work of a server that has failed.
//!
//! Behind a balancer a playlist can overtake its segments, and a stopped encoder sends no later one.
//! So a segment that its input has yet to put is awaited, and measured when it comes. In case this server dies
//! first, the playlist's row keeps the length of one that may be a stub, for a rival's playlist to pass on.
//! None follows a stream's end, so a read of the playlist does it too.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use shardwright_api::{
    Client, Command, Condition, Content, Download, Error, Foretold, Grantee, Info, Key, Name,
    Position, Refusal, Result, Service, TokenSerial, UploadId, Window,
};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::{MAX_PLAYLIST_BYTES, hls};

/// A playlist may be the first to list many segments. It waits until this many of them are measured.
const MOST_MEASURED: usize = 64;
/// An older segment that no input has put is taken to be deleted.
const MOST_OVERTAKEN: usize = 2;
const MAX_KEY_BYTES: usize = 1024;
const MAX_URI_BYTES: usize = 8 << 10;
/// So many segments of one input are awaited at a time.
const MOST_AWAITED: usize = 128;
/// One is awaited for this long, not counting the time in which the cluster fails to answer.
const PATIENCE: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// The pause between looks grows to this. A playlist waits as long for its last segment.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// So many versions of playlists are known to need no [`Spares::resume`].
const MOST_RESUMED: usize = 4096;

pub struct Spares {
    service: Arc<dyn Service>,
    awaited: Mutex<HashMap<TokenSerial, HashSet<Listing>>>,
    resumed: Cache<(Position, Vec<(TokenSerial, u64)>), ()>,
    /// Its holder has a stored playlist in memory.
    turn: tokio::sync::Mutex<()>,
}

/// What an input's playlist says of a segment.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Listing {
    input: TokenSerial,
    playlist: Arc<Key>,
    number: u64,
    uri: String,
    duration_ms: u32,
    is_short: bool,
    ends_stream: bool,
}

/// What has come of trying to measure an input's copy of a segment.
enum Finding {
    Measured,
    MeasuredBefore,
    /// Its frames tell its length.
    Counted,
    /// Only other inputs have put it.
    Late,
    Missing,
}

impl Spares {
    pub fn new(service: Arc<dyn Service>) -> Arc<Spares> {
        Arc::new(Spares {
            service,
            awaited: Mutex::default(),
            resumed: Cache::new(MOST_RESUMED),
            turn: Default::default(),
        })
    }

    /// Awaits the segments that a finished stream's playlists have overtaken, in case their server has died.
    pub fn resume(self: &Arc<Self>, playlist: &Key, found: &Download) {
        if found.foretold.is_empty() {
            return;
        }
        let segments = found.foretold.iter().map(|it| (it.input, it.number));
        let version = (found.info.position, segments.collect());
        if self.resumed.get(&version).is_none() {
            self.resumed.insert(version.clone(), ());
            let (spares, playlist) = (self.clone(), Arc::new(playlist.clone()));
            tokio::spawn(async move {
                if spares.expect_foretold(playlist).await.is_err() {
                    spares.resumed.remove(&version);
                }
            });
        }
    }

    async fn expect_foretold(self: &Arc<Self>, playlist: Arc<Key>) -> Result<()> {
        let _turn = self.turn.lock().await;
        let Download { body, foretold, .. } =
            read(&*self.service, &playlist, MAX_PLAYLIST_BYTES as u64).await?;
        let text = body.map_ok(Vec::from).try_concat().await?;
        let text = String::from_utf8_lossy(&text);
        let Window { first, has_ended, .. } = hls::Outline::of(&text).unwrap_or_default().window;
        if !has_ended {
            return Ok(());
        }
        let segments = hls::segments(&text);
        for Foretold { input, number, duration_ms, is_short } in foretold {
            let listed = number.checked_sub(first).and_then(|at| segments.get(at as usize));
            if let Some(&(uri, _)) = listed.filter(|it| (1..=MAX_URI_BYTES).contains(&it.0.len())) {
                let (playlist, uri) = (playlist.clone(), uri.into());
                self.expect(Listing {
                    input,
                    playlist,
                    number,
                    uri,
                    duration_ms,
                    is_short,
                    ends_stream: false,
                });
            }
        }
        Ok(())
    }

    /// Measures the segments of an input's playlist, from the last back to one that was settled before.
    /// Returns the length of the last, if that has yet to come and may be a stub.
    pub async fn measure(
        self: &Arc<Self>,
        input: TokenSerial,
        playlist: &Key,
        text: &str,
    ) -> Result<Option<u32>> {
        let segments = hls::segments(text);
        let Window { edge, has_ended, target_ms, .. } =
            hls::Outline::of(text).unwrap_or_default().window;
        let is_lone = has_ended && segments.len() == 1;
        let usual_ms = if is_lone { target_ms } else { hls::usual_ms(&segments) };
        let (mut absent, mut is_uncounted) = (Vec::new(), hls::is_encrypted(text));
        let named =
            segments.iter().rev().take_while(|it| (1..=MAX_URI_BYTES).contains(&it.0.len()));
        let named = &segments[segments.len() - named.count()..];
        let playlist = Arc::new(playlist.clone());
        let listing_at = |age: usize| {
            let (uri, duration_ms) = named[named.len() - 1 - age];
            let (is_short, ends_stream) =
                (hls::is_short(duration_ms, usual_ms), has_ended && age == 0);
            Listing {
                input,
                playlist: playlist.clone(),
                number: edge.segment.saturating_sub(1 + age as u64),
                uri: uri.into(),
                duration_ms,
                is_short,
                ends_stream,
            }
        };
        for age in 0..named.len() {
            if age == MOST_MEASURED {
                if absent.len() < MOST_MEASURED {
                    tokio::spawn(
                        self.clone().measure_all((age..named.len()).map(listing_at).collect()),
                    );
                }
                break;
            }
            let listing = listing_at(age);
            let finding = listing.measure(&*self.service).await?;
            is_uncounted |= !matches!(finding, Finding::Counted | Finding::Missing);
            match finding {
                Finding::Measured => {}
                Finding::MeasuredBefore if age == 0 => {}
                Finding::Late => absent.push((age, listing)),
                Finding::Missing if age < MOST_OVERTAKEN => absent.push((age, listing)),
                _ => break,
            }
        }
        let (mut last, mut last_ms) = (None, None);
        for (age, listing) in absent.into_iter().filter(|_| is_uncounted) {
            if age == 0 && (listing.is_short || has_ended || segments.len() == 1) {
                last_ms = Some(listing.duration_ms);
            }
            last = last.or(self.expect(listing).filter(|_| age == 0));
        }
        if let Some(measured) = last {
            _ = timeout(LONGEST_PAUSE, measured).await;
        }
        Ok(last_ms)
    }

    async fn measure_all(self: Arc<Self>, listings: Vec<Listing>) {
        for listing in listings {
            if !matches!(listing.measure_on_arrival(&*self.service).await, Finding::Measured) {
                break;
            }
        }
    }

    /// Starts to await a segment, unless it or too many others are awaited already.
    fn expect(self: &Arc<Self>, listing: Listing) -> Option<JoinHandle<()>> {
        let (spares, mut awaited) = (self.clone(), self.awaited.lock());
        let of_input = awaited.entry(listing.input).or_default();
        if of_input.len() >= MOST_AWAITED || !of_input.insert(listing.clone()) {
            return None;
        }
        Some(tokio::spawn(async move {
            listing.measure_on_arrival(&*spares.service).await;
            spares.awaited.lock().retain(|_, of_input| {
                of_input.remove(&listing);
                !of_input.is_empty()
            });
        }))
    }
}

impl Listing {
    async fn measure(&self, service: &dyn Service) -> Result<Finding> {
        let &Listing { input, duration_ms, is_short, ends_stream, .. } = self;
        let key = match find(service, &self.playlist, &self.uri).await? {
            None => return Ok(Finding::Missing),
            Some((_, found)) if !found.is_uncounted => return Ok(Finding::Counted),
            Some((_, found)) if !found.inputs.contains(&input) => return Ok(Finding::Late),
            Some((key, found)) if found.inputs.len() > 1 => {
                self.measure_rivals(service, &key).await?;
                key
            }
            Some((key, _)) => key,
        };
        let measure = Command::Measure { key: key.clone(), duration_ms, is_short, ends_stream };
        let measure = measure.by(Some(Grantee::Token(input)));
        let Some(spare) = unless_refused(service.execute(measure.clone()).await)? else {
            return Ok(Finding::MeasuredBefore);
        };
        if spare.0 != 0 {
            unless_refused(promote(service, input, key, spare.0).await)?;
            // This lets go of the spare.
            unless_refused(service.execute(measure).await)?;
        }
        Ok(Finding::Measured)
    }

    /// Passes on what other inputs' playlists said of this segment before they had put it.
    async fn measure_rivals(&self, service: &dyn Service, key: &Key) -> Result<()> {
        let playlist = look_up(service, Key::clone(&self.playlist)).await?;
        for Foretold { input, number, duration_ms, is_short } in
            playlist.map(|it| it.foretold).unwrap_or_default()
        {
            if number == self.number && input != self.input {
                let measure = Command::Measure {
                    key: key.clone(),
                    duration_ms,
                    is_short,
                    ends_stream: false,
                };
                unless_refused(service.execute(measure.by(Some(Grantee::Token(input)))).await)?;
            }
        }
        Ok(())
    }

    async fn measure_on_arrival(&self, service: &dyn Service) -> Finding {
        let (mut waited, mut pause) = (Duration::ZERO, FIRST_PAUSE);
        while waited < PATIENCE {
            sleep(pause).await;
            match self.measure(service).await {
                Ok(Finding::Late | Finding::Missing) => waited += pause,
                Ok(finding) => return finding,
                Err(_) => {}
            }
            pause = LONGEST_PAUSE.min(pause * 3 / 2);
        }
        Finding::Missing
    }
}

/// The key that a playlist means by a URI, and what it holds.
pub async fn find(
    service: &dyn Service,
    playlist: &Key,
    uri: &str,
) -> Result<Option<(Key, Download)>> {
    for key in hls::resolve(&playlist.key, uri) {
        let key = Key { bucket: playlist.bucket.clone(), key };
        if let Some(found) = look_up(service, key.clone()).await? {
            return Ok(Some((key, found)));
        }
    }
    Ok(None)
}

/// Looks a playlist up, and fetches it unless it has over `most_bytes`.
pub async fn read(service: &dyn Service, key: &Key, most_bytes: u64) -> Result<Download> {
    let select = |info: &Info| 0..if info.size <= most_bytes { info.size } else { 0 };
    service.get_selected(Client::default(), &Name::Key(key.clone()), &select).await
}

/// What a key holds, without its bytes.
pub async fn look_up(service: &dyn Service, key: Key) -> Result<Option<Download>> {
    if key.key.len() > MAX_KEY_BYTES {
        return Ok(None);
    }
    unless_refused(service.get_selected(Client::default(), &Name::Key(key), &|_| 0..0).await)
}

async fn promote(
    service: &dyn Service,
    input: TokenSerial,
    key: Key,
    upload: UploadId,
) -> Result<()> {
    let (client, part) = (Client::default(), Name::Part { upload, number: 1 });
    let Download { info, mut body, .. } =
        service.get_selected(client, &part, &|it| 0..it.size).await?;
    let mut copy = service.upload(client, Some(info.size)).await?;
    while let Some(piece) = body.try_next().await? {
        copy.push(piece).await?;
    }
    let put = Command::Put { key, attributes: info.attributes, condition: Condition::Present };
    copy.finish(put.by(Some(Grantee::Encoder(input, Content::Spare(upload).into()))))
        .await
        .map(drop)
}

pub fn unless_refused<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Refused(refusal)) if refusal != Refusal::InDoubt => Ok(None),
        result => result.map(Some),
    }
}
