//! Inside TLS, a frame is its length, as four little-endian bytes, and then its bytes. The length
//! `0xffff_ffff` is a close marker, which asks the other end to close too.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::iter;

use bytes::Bytes;
use shardwright_env::{Frame, MAX_FRAME_BYTES};

const HEADER_BYTES: usize = 4;

pub(crate) const CLOSE_MARKER: [u8; HEADER_BYTES] = [0xff; HEADER_BYTES];

/// A frame on its way out.
pub(crate) struct Outgoing {
    header: [u8; HEADER_BYTES],
    pieces: Frame,
}

impl Outgoing {
    /// `None` if the frame is too large to send.
    pub fn new(pieces: Frame) -> Option<Outgoing> {
        let len: usize = pieces.iter().map(Bytes::len).sum();
        (len <= MAX_FRAME_BYTES).then(|| Outgoing { header: (len as u32).to_le_bytes(), pieces })
    }

    pub fn wire_bytes(&self) -> usize {
        HEADER_BYTES + u32::from_le_bytes(self.header) as usize
    }

    /// The memory that it takes while it is queued. Even an empty frame takes some.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Outgoing>() + size_of_val(self.pieces.as_slice()) + self.wire_bytes()
    }

    /// Copies its bytes, so that it keeps no more memory than it counts. A piece is usually a slice of
    /// something far larger. An empty one is there only to be dropped with the frame, and stays.
    pub fn detach(&mut self) {
        for piece in self.pieces.iter_mut().filter(|piece| !piece.is_empty()) {
            *piece = Bytes::copy_from_slice(piece);
        }
    }

    fn slices(&self) -> impl Iterator<Item = &[u8]> {
        iter::once(&self.header[..]).chain(self.pieces.iter().map(|piece| &piece[..]))
    }
}

/// Turns frames into a stream of bytes.
#[derive(Default)]
pub(crate) struct Encoder {
    pub frames: VecDeque<Outgoing>,
    /// How much of the first frame has been written.
    written_bytes: usize,
}

impl Encoder {
    /// Offers all the frames in one call, so that small ones share TLS records, and returns the
    /// memory that this freed. `write` returns how many bytes it took.
    pub fn write_with(
        &mut self,
        write: impl FnOnce(&mut [IoSlice]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let slices = self.frames.iter().flat_map(Outgoing::slices);
        let mut slices: Vec<IoSlice> = slices.map(IoSlice::new).collect();
        let mut unwritten = &mut slices[..];
        IoSlice::advance_slices(&mut unwritten, self.written_bytes);
        self.written_bytes += write(unwritten)?;

        let mut freed_bytes = 0;
        while let Some(frame) = self.frames.pop_front_if(|f| f.wire_bytes() <= self.written_bytes) {
            self.written_bytes -= frame.wire_bytes();
            freed_bytes += frame.memory_bytes();
        }
        Ok(freed_bytes)
    }
}

/// Turns a stream of bytes into frames. Each has an allocation of its own, so that keeping a
/// small frame never pins a large buffer, and an idle connection holds none.
#[derive(Default)]
pub(crate) struct Decoder {
    header: [u8; HEADER_BYTES],
    header_filled: usize,
    body: Vec<u8>,
    pub heard_close_marker: bool,
}

impl Decoder {
    /// Delivers each frame that `input` completes. After an error the stream is useless.
    pub fn feed(&mut self, mut input: &[u8], mut deliver: impl FnMut(Bytes)) -> io::Result<()> {
        while !input.is_empty() {
            let part = take(&mut input, HEADER_BYTES - self.header_filled);
            self.header[self.header_filled..][..part.len()].copy_from_slice(part);
            self.header_filled += part.len();
            if self.header_filled < HEADER_BYTES {
                break;
            }
            if self.header == CLOSE_MARKER {
                (self.header_filled, self.heard_close_marker) = (0, true);
                continue;
            }
            let len = u32::from_le_bytes(self.header) as usize;
            if len > MAX_FRAME_BYTES {
                let complaint = format!("a frame of {len} bytes is over the limit");
                return Err(io::Error::new(io::ErrorKind::InvalidData, complaint));
            }
            let missing = len - self.body.len();
            self.body.reserve_exact(missing);
            self.body.extend_from_slice(take(&mut input, missing));
            if self.body.len() == len {
                self.header_filled = 0;
                deliver(std::mem::take(&mut self.body).into());
            }
        }
        Ok(())
    }
}

fn take<'a>(input: &mut &'a [u8], at_most: usize) -> &'a [u8] {
    let (taken, rest) = input.split_at(at_most.min(input.len()));
    *input = rest;
    taken
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rand::prelude::*;

    use super::*;

    /// Encodes through a writer that takes only a few bytes a call.
    fn encode(frames: &[Frame], step_bytes: usize) -> Vec<u8> {
        let mut encoder = Encoder::default();
        encoder.frames.extend(frames.iter().map(|frame| Outgoing::new(frame.clone()).unwrap()));
        let mut stream = Vec::new();
        while !encoder.frames.is_empty() {
            let mut step = io::Cursor::new(vec![0; step_bytes].into_boxed_slice());
            encoder.write_with(|slices| step.write_vectored(slices)).unwrap();
            stream.extend(&step.get_ref()[..step.position() as usize]);
        }
        stream
    }

    #[test]
    fn the_format_is_pinned() {
        let frames = [vec!["ab".into(), Bytes::new(), "c".into()], vec![]];
        assert_eq!(encode(&frames, 64), b"\x03\0\0\0abc\0\0\0\0");
    }

    #[test]
    fn frames_survive_being_cut_anywhere() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let mut piece = || (0..rng.random_range(0..40)).map(|_| rng.random::<u8>()).collect();
            let frames: Vec<Frame> =
                (0..12).map(|i| (0..i % 4).map(|_| piece()).collect()).collect();
            let (mut decoder, mut decoded) = (Decoder::default(), Vec::new());
            for part in encode(&frames, rng.random_range(1..99)).chunks(rng.random_range(1..99)) {
                decoder.feed(part, |frame| decoded.push(frame)).unwrap();
            }
            assert_eq!(decoded, frames.iter().map(|frame| frame.concat()).collect::<Vec<_>>());
        }
    }

    #[test]
    fn both_ends_enforce_the_limit() {
        let header = |len: usize| (len as u32).to_le_bytes();
        assert!(Decoder::default().feed(&header(MAX_FRAME_BYTES), drop).is_ok());
        assert!(Decoder::default().feed(&header(MAX_FRAME_BYTES + 1), drop).is_err());
        assert!(Outgoing::new(vec![vec![0; MAX_FRAME_BYTES].into(), "x".into()]).is_none());
    }
}
