//! Counting a segment's frames as its bytes pass, to tell a stub from a whole one. Size cannot: two
//! encoders spend different numbers of bytes on the same pictures.
//!
//! Each container is a run of units that state their length, so only the first few bytes of each are looked
//! at: the `trun` boxes of fragmented MP4, the packets of MPEG-TS that begin a frame, and WebM's blocks.

const PACKET_BYTES: usize = 188;
const SYNC_BYTE: u8 = 0x47;
const BOX_HEADER_BYTES: usize = 8;
/// With these bytes come a box's 64-bit length, or a `trun`'s count.
const LONG_HEADER_BYTES: usize = 16;
/// The ids of WebM's elements. An init segment begins with the first, and any other with a cluster.
const EBML: &[u8] = &[0x1a, 0x45, 0xdf, 0xa3];
const SEGMENT: &[u8] = &[0x18, 0x53, 0x80, 0x67];
const CLUSTER: &[u8] = &[0x1f, 0x43, 0xb6, 0x75];
const SIMPLE_BLOCK: &[u8] = &[0xa3];
const BLOCK_GROUP: &[u8] = &[0xa0];

#[derive(Default)]
pub struct Frames {
    format: Format,
    /// The first bytes of the current unit.
    start: Vec<u8>,
    /// The rest of the last unit.
    to_skip: u64,
    frames: u32,
    /// These count only where there is no video.
    audio_frames: u32,
    /// MPEG-TS packs several frames of audio together. This has the first such stream's id, the first
    /// bytes of its current frame, and the length of the rest of the last one.
    audio: Option<(u16, Vec<u8>, usize)>,
    /// Whether that stream is in a format other than ADTS, whose frames are not counted.
    is_audio_unknown: bool,
    /// Whether it has a unit that only segments have. Nearly any bytes pass for one unknown box.
    is_segment: bool,
    /// Whether it describes its tracks.
    has_header: bool,
    /// An MP4 that is not fragmented has these too.
    has_samples: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Format {
    #[default]
    Unread,
    Transport,
    Mp4,
    WebM,
    Other,
}

impl Frames {
    pub fn update(&mut self, mut bytes: &[u8]) {
        if let (Format::Unread, Some(&first)) = (self.format, bytes.first()) {
            self.format = match first {
                SYNC_BYTE => Format::Transport,
                _ if [EBML[0], CLUSTER[0]].contains(&first) => Format::WebM,
                _ => Format::Mp4,
            };
        }
        while !bytes.is_empty() && self.format != Format::Other {
            let skipped = self.to_skip.min(bytes.len() as u64);
            self.to_skip -= skipped;
            bytes = &bytes[skipped as usize..];
            let taken = bytes.len().min(self.wanted_bytes() - self.start.len());
            self.start.extend_from_slice(&bytes[..taken]);
            bytes = &bytes[taken..];
            if self.start.len() == self.wanted_bytes() {
                let read = match self.format {
                    Format::Mp4 => self.read_box(),
                    Format::WebM => self.read_element(),
                    _ => self.read_packet(),
                };
                self.format = read.map_or(Format::Other, |()| self.format);
                self.start.clear();
            }
        }
    }

    /// It is `None` unless the bytes are a segment, and all made sense. No bytes have no frames.
    pub fn count(&self) -> Option<u32> {
        let count =
            if self.frames > 0 || self.is_audio_unknown { self.frames } else { self.audio_frames };
        let is_segment = count > 0 || self.is_segment || self.format == Format::Unread;
        (is_segment && self.format != Format::Other).then_some(count)
    }

    pub fn is_init_segment(&self) -> bool {
        self.has_header && !self.is_segment && !self.has_samples
    }

    fn wanted_bytes(&self) -> usize {
        match (self.format, &self.start[..]) {
            (Format::Transport, _) => PACKET_BYTES,
            (Format::WebM, start) => {
                let id_bytes = number_bytes(start.first());
                id_bytes + number_bytes(start.get(id_bytes))
            }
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
            b"moov" => self.has_header = true,
            b"mdat" => self.has_samples |= self.to_skip > 0,
            b"styp" => self.is_segment = true,
            b"moof" | b"traf" => (self.to_skip, self.is_segment) = (0, true),
            b"trun" => {
                self.frames =
                    self.frames.saturating_add(u32::from_be_bytes(*self.start.last_chunk()?))
            }
            _ => {}
        }
        Some(())
    }

    fn read_element(&mut self) -> Option<()> {
        let (id, length) = self.start.split_at(number_bytes(self.start.first()));
        let marker = (id.len() <= 4 && length.len() <= 8).then(|| 1 << (7 * length.len()))?;
        self.to_skip = length.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)) - marker;
        match id {
            EBML => self.has_header = true,
            SEGMENT => self.to_skip = 0,
            CLUSTER => (self.to_skip, self.is_segment) = (0, true),
            SIMPLE_BLOCK | BLOCK_GROUP if self.is_segment => {
                self.frames = self.frames.saturating_add(1)
            }
            _ => {}
        }
        Some(())
    }

    fn read_packet(&mut self) -> Option<()> {
        let &[SYNC_BYTE, flags, id, control, adaptation_bytes, ..] = &self.start[..] else {
            return None;
        };
        let (begins_unit, has_adaptation) = (flags & 0x40 != 0, control & 0x20 != 0);
        let payload_at = if has_adaptation { 5 + usize::from(adaptation_bytes) } else { 4 };
        let id = u16::from_be_bytes([flags & 0x1f, id]);
        let mut payload = self.start.get(payload_at..).unwrap_or_default();
        match payload {
            [0, 0, 1, 0xe0..=0xef, ..] if begins_unit => self.frames += 1,
            &[0, 0, 1, 0xc0..=0xdf, _, _, _, _, header_bytes, ..] if begins_unit => {
                self.audio.get_or_insert((id, Vec::new(), 0));
                payload = payload.get(9 + usize::from(header_bytes)..).unwrap_or_default();
            }
            _ => {}
        }
        let is_wanted = self.frames == 0 && !self.is_audio_unknown;
        if let Some((_, header, to_skip)) = self.audio.as_mut().filter(|it| is_wanted && it.0 == id)
        {
            while let Some((&byte, rest)) = payload.get(*to_skip..).and_then(<[u8]>::split_first) {
                (payload, *to_skip) = (rest, 0);
                header.push(byte);
                if let [first, second, _, high, middle, low] = header[..] {
                    let length = u32::from_be_bytes([0, high & 3, middle, low]) as usize >> 5;
                    self.is_audio_unknown |= first != 0xff || second & 0xf6 != 0xf0;
                    self.audio_frames = self.audio_frames.saturating_add(1);
                    *to_skip = length.saturating_sub(header.len());
                    header.clear();
                }
            }
            *to_skip -= payload.len();
        }
        Some(())
    }
}

/// The length of one of WebM's numbers, which its first byte states.
fn number_bytes(first: Option<&u8>) -> usize {
    first.map_or(0, |byte| byte.leading_zeros() as usize) + 1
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
        assert_eq!([count(&boxed("styp", b"msdh")), count(b"")], [Some(0); 2]);
    }

    #[test]
    fn what_is_no_segment_has_no_count() {
        let init = boxed("moov", &boxed("trun", &[0, 0, 0, 1, 0, 0, 0, 5]));
        for bytes in [&init[..], b"WEBVTT\n\n00:01.000", b"a", b"GIF89a", &[EBML, &[0x80]].concat()]
        {
            assert_eq!(count(bytes), None, "{bytes:?}");
        }
    }

    #[test]
    fn the_blocks_of_all_clusters_add_up() {
        let unknown_length = [1, 255, 255, 255, 255, 255, 255, 255];
        let blocks =
            [SIMPLE_BLOCK, &[0x40, 2, 0xa3, 0x80], BLOCK_GROUP, &[0x82, 0xa1, 0x80]].concat();
        let cluster = [CLUSTER, &unknown_length, &[0xe7, 0x81, 0xa3], &blocks].concat();
        assert_eq!(count(&cluster.repeat(3)), Some(6));
        assert_eq!(count(&[EBML, &[0x80], SEGMENT, &[0xff], &cluster].concat()), Some(2));
        assert_eq!(count(&[&cluster[..], &[0; 20]].concat()), None);
    }

    #[test]
    fn a_transport_stream_counts_its_video_or_else_its_audio() {
        let packet = |start: &[u8]| [start, &vec![0; PACKET_BYTES - start.len()]].concat();
        let video = packet(&[SYNC_BYTE, 0x41, 0, 0x30, 1, 0, 0, 0, 1, 0xe0]);
        let rest = packet(&[SYNC_BYTE, 0x01, 0, 0x10, 0, 0, 1, 0xe0]);
        let audio = packet(&[SYNC_BYTE, 0x41, 1, 0x10, 0, 0, 1, 0xc0]);
        assert_eq!(count(&[&video[..], &rest, &audio, &audio].concat().repeat(4)), Some(4));
        assert_eq!(count(&audio.repeat(3)), None);
        let frame = [&[0xff, 0xf1, 0, 0, 35 >> 3, 3 << 5][..], &[0; 29]].concat();
        let five_frames = [&audio[..13], &frame.repeat(5)].concat();
        assert_eq!(count(&five_frames.repeat(3)), Some(15));
        assert_eq!(count(&[video, packet(b"text")].concat()), None);
    }
}
