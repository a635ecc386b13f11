//! The tables of MPEG-TS. RFC 8216, 4.3.3.6: without a map, a player finds an I-frame's at the start of its file.

use anyhow::Result;
use shardwright_playlist::media::Media;

use crate::files::Source;
use crate::step::{Step, digest};

const PACKET_BYTES: usize = 188;
const MOST_BYTES: u64 = 16 * PACKET_BYTES as u64;

/// Whether the source of the output's open segment is such an I-frame.
pub fn are_needed(media: &Media, source: &Source) -> bool {
    let is_plain = media.segments.last().is_some_and(|it| {
        it.map.is_none() && it.keys.iter().all(|it| it.get("METHOD").as_deref() != Some("AES-128"))
    });
    is_plain && media.tag("-X-I-FRAMES-ONLY").is_some() && source.range.is_some_and(|it| it.0 > 0)
}

/// Copies a range after the tables of its file. Returns the range's fingerprint.
pub async fn copy_with(step: &mut Step<'_>, source: &Source, to: &str) -> Result<String> {
    let start =
        Source { range: source.range.map(|it| (0, it.0.min(MOST_BYTES))), ..source.clone() };
    let (start, frame) = tokio::try_join!(step.read_range(&start), step.read_range(source))?;
    let (start, frame) = (start.unwrap_or_default(), frame.unwrap_or_default());
    let tables = start.chunks_exact(PACKET_BYTES).take_while(|it| is_table(it));
    step.put(to, Vec::from_iter(tables.chain([&frame[..]])).concat()).await?;
    Ok(digest(&frame))
}

/// Whether a packet begins no audio or video.
fn is_table(packet: &[u8]) -> bool {
    let payload = if packet[3] & 0x20 == 0 { 4 } else { 5 + usize::from(packet[4]) };
    let begins_unit = packet[1] & 0x40 != 0;
    packet[0] == 0x47 && !(begins_unit && packet.get(payload..payload + 3) == Some(&[0, 0, 1]))
}
