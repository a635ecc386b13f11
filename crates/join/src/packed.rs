//! The segments of a playlist whose task is idle. Packed, they take an eighth of the memory.

use std::ops::RangeInclusive;

use shardwright_playlist::media::Segment;

use crate::content::Content;

/// Fewer take little memory, and more would take long at each step.
const SEGMENTS: RangeInclusive<usize> = 16..=4096;

pub struct Packed(Option<Box<[u8]>>);

impl Packed {
    /// Takes the segments out, unless they share so much that they would grow.
    pub fn take_from(content: &mut Content) -> Packed {
        let Content::Media(media) = content else { return Packed(None) };
        if !SEGMENTS.contains(&media.segments.len()) {
            return Packed(None);
        }
        let mut room = vec![0; 2 * size_of::<Segment>() * media.segments.len()];
        let bytes = postcard::to_slice(&media.segments, &mut room).ok();
        Packed(bytes.map(|it| Box::from(&*it)).inspect(|_| media.segments = Vec::new()))
    }

    pub fn put_back(self, content: &mut Content) {
        if let (Some(bytes), Content::Media(media)) = (self.0, content) {
            media.segments = postcard::from_bytes(&bytes).expect("they were packed here");
        }
    }
}
