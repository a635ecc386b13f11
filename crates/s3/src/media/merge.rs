//! A value that the server puts in an encoder's name. It is judged like any other, so it does no
//! harm if it comes late or twice.

use md5_many::Md5State;
use shardwright_api::{
    Attributes, Client, Command, Condition, Etag, Grantee, Key, Lock, Position, Result, Service,
    Tags, TokenSerial, WriteClass,
};

use super::summary::{content_of, window_of};
use super::{MAX_PLAYLIST_BYTES, dash, gaps, hls, timelines};
use crate::writer::Writer;

#[derive(Clone)]
pub struct Merged {
    pub input: TokenSerial,
    pub key: Key,
    pub headers: Vec<u8>,
    pub lock: Option<Lock>,
    pub tags: Tags,
    pub text: Vec<u8>,
    /// That the key is still as it was when this was made.
    pub condition: Condition,
}

impl Merged {
    pub async fn put(
        self,
        service: &dyn Service,
        client: Client,
        class: Option<WriteClass>,
    ) -> Result<(Position, Etag)> {
        self.put_by(Writer::default(), service, client, class).await
    }

    /// The same, for a request that may have an id.
    pub async fn put_by(
        self,
        writer: Writer,
        service: &dyn Service,
        client: Client,
        class: Option<WriteClass>,
    ) -> Result<(Position, Etag)> {
        let Merged { input, key, headers, lock, tags, text, condition } = self;
        let etag = etag_of(&text);
        let attributes = Attributes { etag, headers, lock, tags };
        let put = Command::Put { key, attributes, condition };
        let content = content_of(&text, service.level());
        let mut upload = service.upload_as(client, Some(text.len() as u64), class).await?;
        upload.push(text.into()).await?;
        let writer = Writer { sender: Some(Grantee::Encoder(input, content.into())), ..writer };
        Ok((writer.store(service, upload, put).await?.position, etag))
    }
}

pub fn etag_of(text: &[u8]) -> Etag {
    let mut md5 = Md5State::new();
    md5.update(text);
    Etag::of(md5.finalize())
}

/// A playlist that has what is new in an encoder's own, and starts where the one that is held does.
/// If the two cannot be joined it is the encoder's own, and the voters decide whether that may stand.
pub fn merged(own_text: &[u8], held_text: &[u8], at_ms: u64) -> Option<Vec<u8>> {
    let filled = gaps::filled(held_text, own_text);
    let held_text = filled.as_deref().unwrap_or(held_text);
    let (own, held) = (window_of(own_text)?, window_of(held_text).unwrap_or_default());
    if own.edge < held.edge {
        return ended(held_text, at_ms).filter(|_| own.has_ended && !held.has_ended);
    }
    let [new, old] = [own_text, held_text].map(String::from_utf8_lossy);
    let joined = match hls::Outline::of(&new) {
        _ if own.first == held.first => None,
        Some(_) if own.first < held.first => Some(hls::starting_at(&new, held.first)?),
        Some(_) => hls::continued(&old, &new),
        None => timelines::joined(&new, &old),
    };
    let joined = joined.filter(|it| it.len() <= MAX_PLAYLIST_BYTES);
    let edited = dash::lengthened(joined.as_deref().unwrap_or(&new)).or(joined);
    Some(edited.map_or_else(|| own_text.into(), Into::into))
}

/// The same playlist or manifest, as that of a stream which ended at this time.
pub fn ended(text: &[u8], at_ms: u64) -> Option<Vec<u8>> {
    let text = str::from_utf8(text).ok()?;
    let of_hls = hls::Outline::of(text).map(|_| hls::ended(text));
    of_hls.or_else(|| dash::ended(text, at_ms)).map(Into::into)
}
