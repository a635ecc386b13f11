//! Seeing by its segments that an encoder is publishing, although none of its playlists has come.
//!
//! With `-hls_playlist_type vod`, ffmpeg writes its only playlist when it stops. So if the first playlist of
//! a key has an end, and a rival has put some of its segments, a [`StandIn`] goes first, in that rival's
//! name. The voters then ignore the end as any other, and a [`Trail`] shows whether the rival goes on.

use super::MAX_PLAYLIST_BYTES;
use super::summary::window_of;
use futures::TryStreamExt;
use shardwright_api::Download;
use shardwright_api::{Client, Condition, Key, Result, Service, Tags, TokenSerial};

use super::hls;
use super::merge::Merged;
use super::spares::{find, look_up, read, unless_refused};

/// A rival is looked for in so many of a playlist's last segments.
const MOST_LAG: usize = 64;

/// What is needed to put an open playlist ahead of an input's end.
pub struct StandIn {
    pub input: TokenSerial,
    pub key: Key,
    pub headers: Vec<u8>,
    pub tags: Tags,
}

impl StandIn {
    /// Puts it, if `text` would otherwise end the stream of a rival that the key does not know.
    pub async fn put(self, service: &dyn Service, text: &str) -> Result<()> {
        let StandIn { input, key, headers, tags } = self;
        let Some(open) = hls::reopened(text) else { return Ok(()) };
        let (mut segments, mut condition) = (hls::segments(text), Condition::Absent);
        if look_up(service, key.clone()).await?.is_some() {
            // A rival that has ended may have started again. It has then put more than its stub.
            let Some(listed) = listed_of(service, &key, text).await? else { return Ok(()) };
            segments.drain(..segments.len().min(listed));
            condition = Condition::Always;
        }
        for (uri, _) in segments.iter().rev().take(MOST_LAG).chain(segments.first()) {
            let Some((_, found)) = find(service, &key, uri).await? else { continue };
            if let Some(input) = found.inputs.into_iter().find(|&it| it != input) {
                let text = open.into();
                let merged = Merged { input, key, headers, lock: None, tags, text, condition };
                return unless_refused(merged.put(service, Client::default(), None).await)
                    .map(drop);
            }
        }
        Ok(())
    }
}

/// How many of a VOD playlist's segments the stored one has, with the one after its end, if that goes on.
async fn listed_of(service: &dyn Service, key: &Key, text: &str) -> Result<Option<usize>> {
    let Some(own) = hls::Outline::of(text).filter(|_| text.contains("#EXT-X-PLAYLIST-TYPE:VOD"))
    else {
        return Ok(None);
    };
    let body = read(service, key, MAX_PLAYLIST_BYTES as u64).await;
    let Some(Download { body, .. }) = unless_refused(body)? else { return Ok(None) };
    let held = window_of(&body.map_ok(Vec::from).try_concat().await?).filter(|it| !it.has_ended);
    Ok(held.map(|it| it.edge.segment.saturating_add(1).saturating_sub(own.window.first) as usize))
}

/// The next segment that an ended input's rivals have yet to put.
pub struct Trail {
    ended: TokenSerial,
    bucket: String,
    names: Names,
    next: u64,
}

impl Trail {
    /// It is `None` unless this is an HLS playlist whose segments' names count up.
    pub async fn of(
        service: &dyn Service,
        ended: TokenSerial,
        playlist: &Key,
        text: &str,
    ) -> Result<Option<Trail>> {
        let segments = hls::segments(text);
        let Some((outline, (uri, _))) = hls::Outline::of(text).zip(segments.last()) else {
            return Ok(None);
        };
        let Some((Key { bucket, key }, _)) = find(service, playlist, uri).await? else {
            return Ok(None);
        };
        let sequence = outline.window.edge.segment.saturating_sub(1);
        let Some((names, last)) = Names::of(&key, sequence) else { return Ok(None) };
        let mut trail = Trail { ended, bucket, names, next: last.saturating_add(1) };
        for number in (0..=last).rev().take(MOST_LAG) {
            if trail.is_rivals(service, number).await? {
                trail.next = number.saturating_add(1);
                break;
            }
        }
        trail.advance(service).await?;
        Ok(Some(trail))
    }

    /// Says whether a rival has put further segments since the last call.
    pub async fn advance(&mut self, service: &dyn Service) -> Result<bool> {
        let before = self.next;
        while self.next < u64::MAX && self.is_rivals(service, self.next).await? {
            self.next += 1;
        }
        Ok(self.next > before)
    }

    async fn is_rivals(&self, service: &dyn Service, number: u64) -> Result<bool> {
        for key in self.names.spell(number) {
            let found = look_up(service, Key { bucket: self.bucket.clone(), key }).await?;
            if let Some(found) = found {
                return Ok(found.inputs.iter().any(|&it| it != self.ended));
            }
        }
        Ok(false)
    }
}

/// Keys that differ only in a number before their extension.
struct Names {
    stem: String,
    /// How many digits the number had, with the zeros before it.
    width: usize,
    extension: String,
}

impl Names {
    /// With the key's own number. The stem may end in a digit, so that is its place in the stream if it can be.
    fn of(key: &str, sequence: u64) -> Option<(Names, u64)> {
        let (name, extension) = key.split_at(key.rfind('.')?);
        let stem = name.strip_suffix(&sequence.to_string());
        let stem = stem.unwrap_or(name.trim_end_matches(|it: char| it.is_ascii_digit()));
        let width = name.len() - stem.trim_end_matches('0').len();
        let number = name[stem.len()..].parse().ok()?;
        Some((Names { stem: stem.into(), width, extension: extension.into() }, number))
    }

    /// Zeros before a number may pad it, or belong to the stem.
    fn spell(&self, number: u64) -> Vec<String> {
        let Names { stem, width, extension } = self;
        let padded = format!("{}{number:0width$}{extension}", stem.trim_end_matches('0'));
        let mut keys = vec![format!("{stem}{number}{extension}"), padded];
        keys.dedup();
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_segments_name_is_foreseen() {
        for (key, sequence, next) in [
            ("a/9.ts", 9, "a/10.ts"),
            ("ch19.ts", 9, "ch110.ts"),
            ("ch109.ts", 9, "ch1010.ts"),
            ("seg009.m4s", 9, "seg010.m4s"),
            ("v-0009.m4s", 8, "v-0010.m4s"),
        ] {
            let (names, number) = Names::of(key, sequence).unwrap();
            assert!(names.spell(number + 1).contains(&next.into()), "{key}");
        }
    }
}
