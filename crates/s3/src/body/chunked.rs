//! The aws-chunked framing: `SIZE[;chunk-signature=HEX]`, the data, and so on to a chunk of size
//! zero, then trailers.
//!
//! Data is passed on as it arrives, without copying, so a huge chunk costs no memory. A chunk's
//! signature is therefore checked after its data has been passed on: callers must not act on any
//! of it until [`Decoder::finish`] has succeeded.

use bytes::{Buf, Bytes};
use s3s::{S3Error, S3Result, s3_error};
use sha2::{Digest, Sha256};
use shardwright_api::Checksummed;

use crate::auth::sigv4::Chain;

const MAX_LINE_BYTES: usize = 256;
const MAX_TRAILER_LINES: usize = 16;

#[derive(Clone, Copy)]
enum Expecting {
    Size,
    Data { bytes_left: u64 },
    EndOfData,
    Trailers { lines_left: usize },
}

pub struct Decoder {
    expecting: Expecting,
    line: Vec<u8>,
    chain: Option<Box<Chain>>,
    /// The hash so far of the chunk, or of the trailers, and the signature offered for it.
    hash: Sha256,
    signature: String,
    trailers: Vec<(String, String)>,
}

impl Decoder {
    pub fn new(chain: Option<Box<Chain>>) -> Decoder {
        Decoder {
            expecting: Expecting::Size,
            line: Vec::new(),
            chain,
            hash: Sha256::new(),
            signature: String::new(),
            trailers: Vec::new(),
        }
    }

    /// Takes the next data out of `input`. `None` means that `input` is used up.
    pub fn decode(&mut self, input: &mut Bytes) -> S3Result<Option<Checksummed>> {
        while !input.is_empty() {
            if let Expecting::Data { bytes_left } = self.expecting {
                return Ok(Some(self.take_data(input, bytes_left)));
            }
            let end = input.iter().position(|&byte| byte == b'\n');
            let length = end.map_or(input.len(), |end| end + 1);
            if self.line.len() + length > MAX_LINE_BYTES {
                return Err(malformed());
            }
            self.line.extend_from_slice(&input[..length]);
            input.advance(length);
            if end.is_some() {
                self.end_line()?;
            }
        }
        Ok(None)
    }

    /// Checks that the body ended where it should, and returns its trailers.
    pub fn finish(mut self) -> S3Result<Vec<(String, String)>> {
        if !matches!(self.expecting, Expecting::Trailers { .. }) {
            return Err(s3_error!(IncompleteBody, "the body ended before its last chunk"));
        }
        if !self.line.is_empty() {
            self.end_line()?;
        }
        if let Some(chain) = self.chain.as_mut().filter(|_| !self.trailers.is_empty()) {
            chain.check_trailers(&self.hash.finalize(), &self.signature)?;
        }
        Ok(self.trailers)
    }

    fn take_data(&mut self, input: &mut Bytes, bytes_left: u64) -> Checksummed {
        let data = Checksummed::new(input.split_to(bytes_left.min(input.len() as u64) as usize));
        if self.chain.is_some() {
            self.hash.update(&data.bytes);
        }
        self.expecting = match bytes_left - data.bytes.len() as u64 {
            0 => Expecting::EndOfData,
            bytes_left => Expecting::Data { bytes_left },
        };
        data
    }

    fn end_line(&mut self) -> S3Result<()> {
        let line = String::from_utf8(std::mem::take(&mut self.line)).map_err(|_| malformed())?;
        let line = line.trim_end_matches(['\r', '\n']);
        self.expecting = match self.expecting {
            Expecting::Size => self.begin_chunk(line)?,
            Expecting::EndOfData if line.is_empty() => self.end_chunk(Expecting::Size)?,
            Expecting::Trailers { lines_left: lines @ 1.. } => {
                self.add_trailer(line)?;
                Expecting::Trailers { lines_left: lines - 1 }
            }
            _ => return Err(malformed()),
        };
        Ok(())
    }

    fn begin_chunk(&mut self, line: &str) -> S3Result<Expecting> {
        let (size, signature) = line.split_once(";chunk-signature=").unwrap_or((line, ""));
        signature.clone_into(&mut self.signature);
        match u64::from_str_radix(size, 16).map_err(|_| malformed())? {
            0 => self.end_chunk(Expecting::Trailers { lines_left: MAX_TRAILER_LINES }),
            bytes_left => Ok(Expecting::Data { bytes_left }),
        }
    }

    fn end_chunk(&mut self, next: Expecting) -> S3Result<Expecting> {
        if let Some(chain) = &mut self.chain {
            chain.check_chunk(&self.hash.finalize_reset(), &self.signature)?;
        }
        Ok(next)
    }

    fn add_trailer(&mut self, line: &str) -> S3Result<()> {
        if line.is_empty() {
            return Ok(());
        }
        let (name, value) = line.split_once(':').ok_or_else(malformed)?;
        let name = name.to_ascii_lowercase();
        let value = value.trim().to_owned();
        if name == "x-amz-trailer-signature" {
            self.signature = value;
        } else {
            self.hash.update(format!("{name}:{value}\n"));
            self.trailers.push((name, value));
        }
        Ok(())
    }
}

fn malformed() -> S3Error {
    s3_error!(InvalidRequest, "the body is not valid aws-chunked encoding")
}
