//! The tables of MPEG-TS. RFC 8216, 4.3.3.6: without a map, a player finds an I-frame's at the start of its file.
//! So a copy of just that range must begin with them.

use crate::media::{Media, Segment};

const PACKET_BYTES: usize = 188;
const MOST_BYTES: u64 = 16 * PACKET_BYTES as u64;

/// Whether a segment of this playlist is such an I-frame.
pub fn are_needed(media: &Media, segment: &Segment) -> bool {
    media.tag("-X-I-FRAMES-ONLY").is_some()
        && segment.map.is_none()
        && segment.keys.iter().all(|it| it.get("METHOD").as_deref() != Some("AES-128"))
}

/// The range that has the tables for another, unless that begins its file.
pub fn range_for((offset, _): (u64, u64)) -> Option<(u64, u64)> {
    (offset > 0).then_some((0, offset.min(MOST_BYTES)))
}

/// The packets of that range which precede all audio and video.
pub fn within(start: &[u8]) -> &[u8] {
    let is_table = |packet: &&[u8]| {
        let payload = if packet[3] & 0x20 == 0 { 4 } else { 5 + usize::from(packet[4]) };
        let begins_unit = packet[1] & 0x40 != 0;
        packet[0] == 0x47 && !(begins_unit && packet.get(payload..payload + 3) == Some(&[0, 0, 1]))
    };
    &start[..PACKET_BYTES * start.chunks_exact(PACKET_BYTES).take_while(is_table).count()]
}
