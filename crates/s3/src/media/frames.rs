//! Counting a segment's frames as its bytes pass, to tell a stub from a whole one. Size cannot: two
//! encoders spend different numbers of bytes on the same pictures.
//!
//! Both containers are a run of units that each state their length, so only the first few bytes of each
//! are looked at: the `trun` boxes of fragmented MP4, and the packets of MPEG-TS that begin a frame.

const PACKET_BYTES: usize = 188;
const SYNC_BYTE: u8 = 0x47;
const BOX_HEADER_BYTES: usize = 8;
/// With these bytes come a box's 64-bit length, or a `trun`'s count.
const LONG_HEADER_BYTES: usize = 16;

#[derive(Default)]
pub struct Frames {
    format: Format,
    /// The first bytes of the current unit.
    start: Vec<u8>,
    /// The rest of the last unit.
    to_skip: u64,
    frames: u32,
    /// MPEG-TS packs several frames of audio together, so these count only where there is no video.
    audio_packets: u32,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Format {
    #[default]
    Unread,
    Transport,
    Mp4,
    Other,
}

impl Frames {
    pub fn update(&mut self, mut bytes: &[u8]) {
        if let (Format::Unread, Some(&first)) = (self.format, bytes.first()) {
            self.format = if first == SYNC_BYTE { Format::Transport } else { Format::Mp4 };
        }
        while !bytes.is_empty() && self.format != Format::Other {
            let skipped = self.to_skip.min(bytes.len() as u64);
            self.to_skip -= skipped;
            bytes = &bytes[skipped as usize..];
            let taken = bytes.len().min(self.wanted_bytes() - self.start.len());
            self.start.extend_from_slice(&bytes[..taken]);
            bytes = &bytes[taken..];
            if self.start.len() == self.wanted_bytes() {
                let read =
                    if self.format == Format::Mp4 { self.read_box() } else { self.read_packet() };
                self.format = read.map_or(Format::Other, |()| self.format);
                self.start.clear();
            }
        }
    }

    /// It is `None` unless all the bytes made sense.
    pub fn count(&self) -> Option<u32> {
        let count = if self.frames > 0 { self.frames } else { self.audio_packets };
        (self.format != Format::Other).then_some(count)
    }

    fn wanted_bytes(&self) -> usize {
        match (self.format, &self.start[..]) {
            (Format::Transport, _) => PACKET_BYTES,
            (_, [0, 0, 0, 1, ..] | [_, _, _, _, b't', b'r', b'u', b'n', ..]) => LONG_HEADER_BYTES,
            _ => BOX_HEADER_BYTES,
        }
    }

    fn read_box(&mut self) -> Option<()> {
        let length = match u32::from_be_bytes(*self.start.first_chunk()?) {
            0 => u64::MAX,
            1 => u64::from_be_bytes(*self.start.last_chunk()?),
            length => length.into(),
        };
        self.to_skip = length.checked_sub(self.start.len() as u64)?;
        match &self.start[4..BOX_HEADER_BYTES] {
            b"moof" | b"traf" => self.to_skip = 0,
            b"trun" => {
                self.frames =
                    self.frames.saturating_add(u32::from_be_bytes(*self.start.last_chunk()?))
            }
            _ => {}
        }
        Some(())
    }

    fn read_packet(&mut self) -> Option<()> {
        let &[SYNC_BYTE, flags, _, control, adaptation_bytes, ..] = &self.start[..] else {
            return None;
        };
        let (begins_unit, has_adaptation) = (flags & 0x40 != 0, control & 0x20 != 0);
        let payload_at = if has_adaptation { 5 + usize::from(adaptation_bytes) } else { 4 };
        match self.start.get(payload_at..).filter(|_| begins_unit) {
            Some([0, 0, 1, 0xe0..=0xef, ..]) => self.frames += 1,
            Some([0, 0, 1, 0xc0..=0xdf, ..]) => self.audio_packets += 1,
            _ => {}
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The count, which must not depend on how the bytes arrive.
    fn count(bytes: &[u8]) -> Option<u32> {
        let counts = [1, 7, 200, usize::MAX].map(|size| {
            let mut frames = Frames::default();
            bytes.chunks(size).for_each(|piece| frames.update(piece));
            frames.count()
        });
        assert_eq!(counts, [counts[0]; 4]);
        counts[0]
    }

    fn boxed(kind: &str, content: &[u8]) -> Vec<u8> {
        [&(content.len() as u32 + 8).to_be_bytes(), kind.as_bytes(), content].concat()
    }

    #[test]
    fn the_runs_of_all_fragments_add_up() {
        let run = boxed("trun", &[0, 0, 0, 1, 0, 0, 0, 5, 9, 9]);
        let fragment = [boxed("moof", &boxed("traf", &run)), boxed("mdat", &run)].concat();
        assert_eq!(count(&[boxed("styp", b"msdh"), fragment.repeat(3)].concat()), Some(15));
        assert_eq!([count(&boxed("moov", &run)), count(b"")], [Some(0); 2]);
    }

    #[test]
    fn a_transport_stream_counts_its_video_or_else_its_audio() {
        let packet = |start: &[u8]| [start, &vec![0; PACKET_BYTES - start.len()]].concat();
        let video = packet(&[SYNC_BYTE, 0x41, 0, 0x30, 1, 0, 0, 0, 1, 0xe0]);
        let rest = packet(&[SYNC_BYTE, 0x01, 0, 0x10, 0, 0, 1, 0xe0]);
        let audio = packet(&[SYNC_BYTE, 0x41, 1, 0x10, 0, 0, 1, 0xc0]);
        assert_eq!(count(&[&video[..], &rest, &audio, &audio].concat().repeat(4)), Some(4));
        assert_eq!(count(&audio.repeat(3)), Some(3));
        assert_eq!(count(&[video, packet(b"text")].concat()), None);
    }
}
