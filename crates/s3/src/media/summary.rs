//! Summing up a value as it arrives, into the [`Content`] by which the voters judge it.

use std::sync::Arc;
use std::time::Duration;

use s3s::{S3Result, s3_error};
use shardwright_api::{Content, Window, is_playlist};

use super::frames::Frames;
use super::spares::Spare;
use super::{MAX_PLAYLIST_BYTES, dash, hls};
use crate::budget::Budgets;
use crate::budget::pool::{Reservation, UNCOUNTED_BYTES};
use crate::connections::Connection;

/// How long a segment that its encoder calls defective waits for a sound one to come first.
const DEFECT_WAIT: Duration = Duration::from_millis(500);

pub struct Summary {
    reading: Reading,
    is_defective: bool,
    /// It is known once the value has ended.
    pub content: Content,
}

enum Reading {
    /// It has a spare for as long as no frames have been found.
    Segment(Frames, Option<Spare>),
    Playlist {
        text: Vec<u8>,
        memory: Reservation,
    },
}

/// What a playlist or a manifest lists.
pub fn window_of(text: &[u8]) -> Option<Window> {
    let text = String::from_utf8_lossy(text);
    hls::Outline::of(&text).map(|outline| outline.window).or_else(|| dash::window(&text))
}

impl Summary {
    pub fn new(
        key: &str,
        is_defective: bool,
        budgets: &Budgets,
        connection: &Arc<Connection>,
    ) -> Summary {
        let reading = match is_playlist(key) {
            true => {
                Reading::Playlist { text: Vec::new(), memory: budgets.playlists.open(connection) }
            }
            false => Reading::Segment(Frames::default(), Spare::new(&budgets.spares)),
        };
        Summary { reading, is_defective, content: Content::Unknown }
    }

    /// Takes the value's next bytes, or `None` at its end.
    pub async fn note(&mut self, bytes: Option<&[u8]>) -> S3Result<()> {
        match bytes {
            Some(bytes) => self.update(bytes).await?,
            None => self.end().await,
        }
        Ok(())
    }

    async fn update(&mut self, bytes: &[u8]) -> S3Result<()> {
        match &mut self.reading {
            Reading::Segment(frames, spare) => {
                frames.update(bytes);
                let is_uncounted = frames.count().is_none() || bytes.is_empty();
                *spare = spare.take().filter(|_| is_uncounted).and_then(|it| it.with(bytes));
            }
            Reading::Playlist { text, .. } if text.len() + bytes.len() > MAX_PLAYLIST_BYTES => {
                return Err(s3_error!(
                    EntityTooLarge,
                    "a redundant encoder's playlist may have {MAX_PLAYLIST_BYTES} bytes"
                ));
            }
            Reading::Playlist { text, memory } => {
                if text.len() + bytes.len() > UNCOUNTED_BYTES {
                    memory.await_client();
                    memory.grow(bytes.len()).await?;
                }
                text.extend_from_slice(bytes);
            }
        }
        Ok(())
    }

    /// Returns when the value may be committed.
    async fn end(&mut self) {
        let content = match &self.reading {
            Reading::Segment(frames, _) => frames.count().map(Content::Frames),
            Reading::Playlist { text, memory } => {
                memory.await_server();
                window_of(text).map(Content::Playlist)
            }
        };
        self.content = content.unwrap_or_default();
        if self.is_defective {
            tokio::time::sleep(DEFECT_WAIT).await;
        }
    }

    /// The value, if it is a segment whose frames could not be counted.
    pub fn take_spare(&mut self) -> Option<Spare> {
        let Reading::Segment(_, spare) = &mut self.reading else { return None };
        spare.take().filter(|_| self.content == Content::Unknown)
    }

    /// The value, if it is a playlist.
    pub fn text(&self) -> Option<&[u8]> {
        let Reading::Playlist { text, .. } = &self.reading else { return None };
        Some(text)
    }
}
