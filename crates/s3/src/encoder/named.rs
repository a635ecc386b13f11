//! Keeping a playlist back until the segments that it names are stored, however slowly those arrive.

use std::borrow::Cow;

use percent_encoding::percent_decode_str;
use tokio::sync::watch;

/// So much of a playlist's end is searched. A segment further up has held up an earlier version.
const SEARCHED_BYTES: usize = 32 << 10;

/// The segments that were still arriving when a playlist began to be read.
pub struct Arriving {
    /// The last part of each one's path, and a channel that closes when its write ends.
    segments: Vec<(String, watch::Receiver<()>)>,
    tail: Vec<u8>,
}

impl Arriving {
    pub fn new(segments: Vec<(String, watch::Receiver<()>)>) -> Option<Box<Arriving>> {
        (!segments.is_empty()).then(|| Box::new(Arriving { segments, tail: Vec::new() }))
    }

    /// Takes the playlist's next bytes.
    pub fn update(&mut self, bytes: &[u8]) {
        self.tail.extend_from_slice(bytes);
        self.tail.drain(..self.tail.len().saturating_sub(SEARCHED_BYTES));
    }

    /// Waits for those that the playlist names, once it is whole.
    pub async fn await_named(&mut self) {
        let text = String::from_utf8_lossy(&self.tail);
        for (file, write) in &mut self.segments {
            if whole_files(&text).any(|it| *it == *file.as_bytes()) {
                let _closed = write.changed().await;
            }
        }
    }
}

/// The words of an HLS playlist that may be the names of whole files. Hints are left out, and so are
/// ranges of a file that grows until the stream ends.
pub fn whole_files(playlist: &str) -> impl Iterator<Item = Cow<'_, [u8]>> {
    let is_live = !playlist.contains("#EXT-X-ENDLIST");
    let mut follows_range = false;
    let lines = playlist.lines().filter(move |line| {
        follows_range |= line.starts_with("#EXT-X-BYTERANGE");
        let is_range = match line.starts_with('#') || line.is_empty() {
            true => line.contains("BYTERANGE="),
            false => std::mem::take(&mut follows_range),
        };
        let is_hint =
            ["#EXT-X-PRELOAD-HINT", "#EXT-X-PREFETCH"].iter().any(|it| line.starts_with(it));
        !(is_hint || is_range && is_live)
    });
    lines.flat_map(|line| line.split(['/', '"', '?'])).map(|word| percent_decode_str(word).into())
}
