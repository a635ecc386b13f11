//! Summing up a value as it arrives, into the [`Content`] by which the voters judge it.

use std::sync::Arc;
use std::time::Duration;

use s3s::{S3Result, s3_error};
use shardwright_api::{Content, Edge, Key, Service, TokenSerial, Window, is_playlist};

use super::frames::Frames;
use super::rivals::StandIn;
use super::spares::Spares;
use super::{MAX_PLAYLIST_BYTES, MEASURING_LEVEL, dash, hls};
use crate::budget::Budgets;
use crate::budget::pool::{Reservation, UNCOUNTED_BYTES};
use crate::connections::Connection;
use crate::reply::error::from_service;

/// How long a segment that its encoder calls defective waits for a sound one to come first.
const DEFECT_WAIT: Duration = Duration::from_millis(500);

pub struct Summary {
    reading: Reading,
    is_defective: bool,
    /// It is known once the value has ended.
    pub content: Content,
    pub(super) stand_in: Option<StandIn>,
}

enum Reading {
    Segment(Frames),
    Playlist {
        service: Arc<dyn Service>,
        spares: Arc<Spares>,
        input: TokenSerial,
        key: Key,
        text: Vec<u8>,
        memory: Reservation,
    },
}

/// What a playlist or a manifest lists.
pub fn window_of(text: &[u8]) -> Option<Window> {
    content_of(text, MEASURING_LEVEL).window()
}

/// A playlist or a manifest, as voters at this level are told of it.
pub fn content_of(text: &[u8], level: u8) -> Content {
    let text = String::from_utf8_lossy(text);
    let manifest = |window: Window| match level >= MEASURING_LEVEL {
        true => Content::Manifest(window),
        false => {
            let edge = Edge { segment: 0, within: window.edge.segment };
            Content::Playlist(Window { first: 0, edge, ..window })
        }
    };
    let playlist = hls::Outline::of(&text).map(|outline| {
        match level >= MEASURING_LEVEL && hls::is_event(&text) {
            true => Content::Event(outline.window),
            false => Content::Playlist(outline.window),
        }
    });
    playlist.or_else(|| dash::window(&text).map(manifest)).unwrap_or_default()
}

impl Summary {
    pub fn new(
        service: &Arc<dyn Service>,
        spares: &Arc<Spares>,
        (input, key): (TokenSerial, &Key),
        is_defective: bool,
        budgets: &Budgets,
        connection: &Arc<Connection>,
    ) -> Summary {
        let reading = match is_playlist(&key.key) {
            true => Reading::Playlist {
                service: service.clone(),
                spares: spares.clone(),
                input,
                key: key.clone(),
                text: Vec::new(),
                memory: budgets.playlists.open(connection),
            },
            false => Reading::Segment(Frames::default()),
        };
        Summary { reading, is_defective, content: Content::Unknown, stand_in: None }
    }

    /// Takes the value's next bytes.
    pub async fn update(&mut self, bytes: &[u8]) -> S3Result<()> {
        match &mut self.reading {
            Reading::Segment(frames) => frames.update(bytes),
            Reading::Playlist { text, .. } if text.len() + bytes.len() > MAX_PLAYLIST_BYTES => {
                return Err(s3_error!(
                    EntityTooLarge,
                    "a redundant encoder's playlist may have {MAX_PLAYLIST_BYTES} bytes"
                ));
            }
            Reading::Playlist { text, memory, .. } => {
                if text.len() + bytes.len() > UNCOUNTED_BYTES {
                    memory.await_client();
                    memory.grow(bytes.len()).await?;
                }
                text.extend_from_slice(bytes);
            }
        }
        Ok(())
    }

    /// Notes that the value is whole and verified. Returns when it may be committed.
    pub async fn end(&mut self) -> S3Result<()> {
        self.content = match &self.reading {
            Reading::Segment(frames) => frames.count().map(Content::Frames).unwrap_or_default(),
            Reading::Playlist { service, spares, input, key, text, memory } => {
                memory.await_server();
                let level = service.level();
                let mut content = content_of(text, level);
                if level >= MEASURING_LEVEL {
                    let text = String::from_utf8_lossy(text);
                    let last_ms = spares.measure(*input, key, &text).await.map_err(from_service)?;
                    if let Some((window, last_ms)) = content.window().zip(last_ms) {
                        content =
                            Content::Early { window, is_event: hls::is_event(&text), last_ms };
                    }
                    if let Some(stand_in) = self.stand_in.take() {
                        stand_in.put(&**service, &text).await.map_err(from_service)?;
                    }
                }
                content
            }
        };
        if self.is_defective {
            tokio::time::sleep(DEFECT_WAIT).await;
        }
        Ok(())
    }

    pub fn is_init_segment(&self) -> bool {
        matches!(&self.reading, Reading::Segment(frames) if frames.is_init_segment())
    }

    /// The value, if it is a playlist.
    pub fn text(&self) -> Option<&[u8]> {
        let Reading::Playlist { text, .. } = &self.reading else { return None };
        Some(text)
    }
}
