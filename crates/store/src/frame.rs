//! Frames: the versioned, checksummed unit of every file that this crate writes itself.
//!
//! ```text
//! header sum: u32 | version: u8 | kind: u8 | body length: u32 | body sum: u32 | owner | body
//! ```
//!
//! Numbers are little-endian, and the sums are CRC-32C checksums. The header's sum also covers the
//! frame's file and offset, which are not stored. So a frame is valid only where it was written, a
//! length is never trusted before it is checked, and a reader that meets damage can search for the
//! next frame. The [`Owner`] is stored, so that another server's file is not mistaken for
//! corruption. Every later version must keep the sum, the version and the owner where they are, in
//! a header of the same size: that is how a newer format is told apart from corruption.

use crc_fast::{CrcAlgorithm, Digest};
use shardwright_core::model::ids::Owner;
use shardwright_core::model::seal::checksum;
use shardwright_env::File;

use crate::{Result, StoreError};

/// The bytes that a frame adds to its body.
pub const HEADER_BYTES: usize = OWNER_OFFSET + Owner::BYTES;

const OWNER_OFFSET: usize = 14;
const VERSION: u8 = 1;

/// Where a frame belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The server whose file it is in.
    pub owner: Owner,
    /// A number that tells its file from others, such as a segment's.
    pub file: u64,
    /// The offset of its header in that file.
    pub offset: u64,
}

impl Place {
    fn sum(self, fields: &[u8]) -> u32 {
        let mut bytes = [0; 12 + HEADER_BYTES];
        bytes[..8].copy_from_slice(&self.file.to_le_bytes());
        bytes[8..16].copy_from_slice(&self.offset.to_le_bytes());
        bytes[16..].copy_from_slice(fields);
        checksum(&bytes)
    }
}

/// A frame whose header and body have been verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<B> {
    /// What the body is. Each kind of file has its own kinds.
    pub kind: u8,
    /// The body.
    pub body: B,
}

/// The header to write at `place`, before the parts of `body`.
///
/// # Panics
/// If the body has 4 GiB or more.
pub fn header(place: Place, kind: u8, body: &[&[u8]]) -> [u8; HEADER_BYTES] {
    header_of_version(VERSION, place, kind, body)
}

pub(crate) fn header_of_version(
    version: u8,
    place: Place,
    kind: u8,
    body: &[&[u8]],
) -> [u8; HEADER_BYTES] {
    let len: usize = body.iter().map(|part| part.len()).sum();
    let len = u32::try_from(len).expect("a frame's body is under 4 GiB");
    let mut body_sum = Digest::new(CrcAlgorithm::Crc32Iscsi);
    body.iter().for_each(|part| body_sum.update(part));

    let mut header = [0; HEADER_BYTES];
    header[4] = version;
    header[5] = kind;
    header[6..10].copy_from_slice(&len.to_le_bytes());
    header[10..OWNER_OFFSET].copy_from_slice(&(body_sum.finalize() as u32).to_le_bytes());
    header[OWNER_OFFSET..].copy_from_slice(&place.owner.to_bytes());
    let sum = place.sum(&header[4..]);
    header[..4].copy_from_slice(&sum.to_le_bytes());
    header
}

/// A whole frame, to write at `place`.
pub fn encode(place: Place, kind: u8, body: &[u8]) -> Vec<u8> {
    [&header(place, kind, &[body]), body].concat()
}

/// A verified header.
struct Header {
    kind: u8,
    body_len: usize,
    body_sum: u32,
}

impl Header {
    fn parse(bytes: &[u8], path: &str, place: Place) -> Result<Option<Header>> {
        let Some(header) = bytes.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let word = |at: usize| u32::from_le_bytes(std::array::from_fn(|i| header[at + i]));
        if header[4] == 0 || word(0) != place.sum(&header[4..]) {
            return Ok(None);
        }
        let owner = Owner::from_bytes(std::array::from_fn(|i| header[OWNER_OFFSET + i]));
        if owner != place.owner {
            // Only a file's first frame proves whose it is. Anywhere else, these could be bytes of
            // a client's value that imitate a frame.
            let is_first = place.offset == 0;
            return if is_first {
                Err(StoreError::Foreign { path: path.into(), owner })
            } else {
                Ok(None)
            };
        }
        if header[4] > VERSION {
            return Err(StoreError::Unsupported(format!(
                "a frame of version {}, not {VERSION}",
                header[4]
            )));
        }
        Ok(Some(Header { kind: header[5], body_len: word(6) as usize, body_sum: word(10) }))
    }

    fn frame<B: AsRef<[u8]>>(&self, body: B) -> Option<Frame<B>> {
        (checksum(body.as_ref()) == self.body_sum).then_some(Frame { kind: self.kind, body })
    }
}

/// The frame at the start of `bytes`, which lie at `place` in the file at `path`; `None` if it is
/// torn or rotten. The only errors are [`StoreError::Unsupported`] and [`StoreError::Foreign`].
pub fn parse<'a>(bytes: &'a [u8], path: &str, place: Place) -> Result<Option<Frame<&'a [u8]>>> {
    let Some(header) = Header::parse(bytes, path, place)? else { return Ok(None) };
    Ok(bytes[HEADER_BYTES..].get(..header.body_len).and_then(|body| header.frame(body)))
}

/// Like [`parse`], from the file at `path`, of which the frame must end within `file_len` bytes.
pub fn read(
    file: &dyn File,
    path: &str,
    file_len: u64,
    place: Place,
) -> Result<Option<Frame<Vec<u8>>>> {
    let read =
        |offset, len| file.read_at(offset, len).map_err(|error| StoreError::read(path, error));
    let Some(room) = file_len.saturating_sub(place.offset).checked_sub(HEADER_BYTES as u64) else {
        return Ok(None);
    };
    match Header::parse(&read(place.offset, HEADER_BYTES)?, path, place)? {
        Some(header) if header.body_len as u64 <= room => {
            Ok(header.frame(read(place.offset + HEADER_BYTES as u64, header.body_len)?))
        }
        _ => Ok(None),
    }
}

/// How far into `bytes`, which lie at `place`, the first whole and valid frame starts.
pub fn find(bytes: &[u8], place: Place) -> Option<usize> {
    (0..bytes.len().saturating_sub(HEADER_BYTES - 1)).find(|&skip| {
        let place = Place { offset: place.offset + skip as u64, ..place };
        bytes[skip + 4] == VERSION && matches!(parse(&bytes[skip..], "", place), Ok(Some(_)))
    })
}

#[cfg(test)]
mod tests {
    use shardwright_core::model::ids::ServerId;

    use super::*;
    use crate::TEST_OWNER as OWNER;

    const PLACE: Place = Place { owner: OWNER, file: 7, offset: 100 };

    fn parse(bytes: &[u8], place: Place) -> Result<Option<Frame<&[u8]>>> {
        super::parse(bytes, "file", place)
    }

    #[test]
    fn the_format_is_pinned() {
        let frame = encode(PLACE, 3, b"123456789");
        assert_eq!(
            frame[..OWNER_OFFSET],
            [133, 52, 218, 42, 1, 3, 9, 0, 0, 0, 0x83, 0x92, 0x06, 0xe3]
        );
        assert_eq!(frame[OWNER_OFFSET..HEADER_BYTES], [0, 0, 0, 0, 0, 0, 0, 1, 0, 7]);
        assert_eq!(frame[..HEADER_BYTES], header(PLACE, 3, &[b"1234", b"", b"56789"]));
        assert_eq!(parse(&frame, PLACE), Ok(Some(Frame { kind: 3, body: &b"123456789"[..] })));
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_caught() {
        let frame = encode(PLACE, 3, b"some body");
        for bit in 0..frame.len() * 8 {
            let mut rotten = frame.clone();
            rotten[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(parse(&rotten, PLACE), Ok(None));
            assert_eq!(parse(&frame[..bit / 8], PLACE), Ok(None));
        }
    }

    #[test]
    fn a_frame_is_valid_only_in_its_place() {
        let frame = encode(PLACE, 3, b"some body");
        assert_eq!(parse(&frame, Place { file: 8, ..PLACE }), Ok(None));
        assert_eq!(parse(&frame, Place { offset: 101, ..PLACE }), Ok(None));
    }

    #[test]
    fn the_first_frame_of_another_servers_file_says_whose_it_is() {
        for owner in [Owner { cluster: 2, ..OWNER }, Owner { server: ServerId(0), ..OWNER }] {
            let first = encode(Place { owner, offset: 0, ..PLACE }, 3, b"some body");
            let foreign = StoreError::Foreign { path: "file".into(), owner };
            assert_eq!(parse(&first, Place { offset: 0, ..PLACE }), Err(foreign));
            let later = encode(Place { owner, ..PLACE }, 3, b"some body");
            assert_eq!(parse(&later, PLACE), Ok(None));
        }
    }

    #[test]
    fn a_newer_version_is_not_mistaken_for_rot() {
        let newer = header_of_version(VERSION + 1, PLACE, 3, &[]);
        assert!(matches!(parse(&newer, PLACE), Err(StoreError::Unsupported(_))));
    }

    #[test]
    fn the_next_frame_is_found_after_damage() {
        let bytes = [vec![1; 100], encode(PLACE, 3, b"")].concat();
        assert_eq!(find(&bytes, Place { offset: 0, ..PLACE }), Some(100));
        assert_eq!(find(&bytes[..bytes.len() - 1], Place { offset: 0, ..PLACE }), None);
    }
}
