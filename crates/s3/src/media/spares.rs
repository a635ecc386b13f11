//! Telling the voters how long an input's segments are, where their frames cannot be counted.
//!
//! The voters keep such a segment as a *spare* if it loses. Once playlists have shown it to be longer than
//! the winner, this puts it in that one's place. Both happen before the playlist is ordered, so that its
//! viewers find the whole segment, and so that its repeat finishes the work of a server that has failed.

use futures::TryStreamExt;
use shardwright_api::{
    Client, Command, Condition, Content, Download, Error, Grantee, Key, Name, Refusal, Result,
    Service, TokenSerial, UploadId,
};

use super::hls;

/// A front may drop a playlist for a later one, so each speaks for this many of its last segments.
const MOST_MEASURED: usize = 64;
const MAX_KEY_BYTES: usize = 1024;

/// Measures the segments of an input's playlist, from the last back to one that was settled before.
pub async fn measure(
    service: &dyn Service,
    input: TokenSerial,
    playlist: &Key,
    text: &str,
) -> Result<()> {
    let segments = hls::segments(text);
    let usual_ms = hls::usual_ms(&segments);
    for (age, &(uri, duration_ms)) in segments.iter().rev().take(MOST_MEASURED).enumerate() {
        let key = match find(service, playlist, uri).await? {
            Some((key, found)) if found.is_uncounted => key,
            // The last segment may still be on its way.
            None if age == 0 => continue,
            _ => break,
        };
        let is_short = hls::is_short(duration_ms, usual_ms);
        let measure = Command::Measure { key: key.clone(), duration_ms, is_short };
        let measure = measure.by(Some(Grantee::Token(input)));
        match unless_refused(service.execute(measure.clone()).await)? {
            None if age > 0 => break,
            Some(spare) if spare.0 != 0 => {
                unless_refused(promote(service, input, key, spare.0).await)?;
                // This lets go of the spare.
                unless_refused(service.execute(measure).await)?;
            }
            _ => {}
        }
    }
    Ok(())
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
