//! A body in `multipart/form-data`: some short fields, and then a file, which is streamed.
//!
//! Anyone can send one, in pieces of any size. So the work for a piece does not depend on how many came before it.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use hyper::HeaderMap;
use memchr::memmem::Finder;
use s3s::{S3Error, S3Result, s3_error};

pub use super::disposition::FileName;
use super::disposition::{names_in, parameter};
use super::raw::RawBody;
use crate::request::head::header;

/// As in S3. It also bounds what may follow the file.
pub const MAX_FIELDS_BYTES: usize = 20 << 10;
const _: () = assert!(MAX_FIELDS_BYTES <= u16::MAX as usize);
/// As in RFC 2046.
const MAX_BOUNDARY_BYTES: usize = 70;
const END_OF_HEAD: &[u8] = b"\r\n\r\n";

/// The fields before the file, by their names in lower case.
pub type Fields = BTreeMap<String, String>;

/// Where a form's bytes come from.
pub trait Pieces {
    /// The next bytes, or `None` at the end.
    fn next(&mut self) -> impl Future<Output = S3Result<Option<Bytes>>> + Send;
}

impl Pieces for RawBody {
    fn next(&mut self) -> impl Future<Output = S3Result<Option<Bytes>>> + Send {
        RawBody::next(self)
    }
}

/// A form up to its file.
struct Preamble {
    /// What has arrived, up to the limit.
    bytes: Vec<u8>,
    taken_bytes: usize,
    /// The latest piece, and where it begins in `bytes`.
    latest: (Bytes, usize),
}

/// What is left of a form once its fields have been read.
pub struct FilePart {
    pub name: FileName,
    /// How long it may be.
    pub allowed_bytes: RangeInclusive<u64>,
    delimiter: Finder<'static>,
    /// What has arrived, and has not been passed on.
    unread: Bytes,
    passed_bytes: u64,
}

/// Reads up to the file's first byte.
pub async fn read(headers: &HeaderMap, body: &mut impl Pieces) -> S3Result<(Fields, FilePart)> {
    let boundary = header(headers, "content-type")?.and_then(|it| parameter(it, "boundary"));
    let boundary = boundary.filter(|it| (1..=MAX_BOUNDARY_BYTES).contains(&it.len()));
    let boundary = boundary.ok_or_else(|| malformed("its Content-Type has no boundary"))?;
    let delimiter = Finder::new(&format!("\r\n--{boundary}")).into_owned();
    let mut form = Preamble { bytes: b"\r\n".into(), taken_bytes: 0, latest: Default::default() };
    // A form that waits for its client keeps only where its fields are, since a stranger can send hundreds.
    let (end_of_head, mut places) = (Finder::new(END_OF_HEAD), Vec::new());
    form.take_until(&delimiter, body).await?;
    loop {
        let head = form.take_until(&end_of_head, body).await?;
        let (name, file_name) = form.names_at(&head)?;
        if name == "file" {
            let fields = form.fields(places)?;
            let (piece, start) = form.latest;
            let (unread, allowed_bytes) = (piece.slice(form.taken_bytes - start..), 0..=u64::MAX);
            let file =
                FilePart { name: file_name, allowed_bytes, delimiter, unread, passed_bytes: 0 };
            return Ok((fields, file));
        }
        drop((name, file_name));
        places.push((head, form.take_until(&delimiter, body).await?));
    }
}

/// A run of a preamble's bytes.
type Place = Range<u16>;

impl Preamble {
    fn at(&self, place: &Place) -> &[u8] {
        &self.bytes[place.start.into()..place.end.into()]
    }

    fn names_at(&self, head: &Place) -> S3Result<(String, FileName)> {
        names_in(self.at(head)).ok_or_else(|| malformed("a field has no name"))
    }

    /// Each has the places of its head and of its value.
    fn fields(&self, places: Vec<(Place, Place)>) -> S3Result<Fields> {
        let mut fields = Fields::new();
        for (head, value) in places {
            let (name, _) = self.names_at(&head)?;
            let value = String::from_utf8(self.at(&value).into());
            let value = value.map_err(|_| malformed("a field before `file` is not UTF-8"))?;
            if fields.insert(name.clone(), value).is_some() {
                return Err(s3_error!(InvalidArgument, "the field {name:?} is given twice"));
            }
        }
        Ok(fields)
    }

    /// What it takes ends in the latest piece, since it asks for another only if it must.
    async fn take_until(&mut self, end: &Finder<'_>, body: &mut impl Pieces) -> S3Result<Place> {
        let (start, mut from) = (self.taken_bytes, self.taken_bytes);
        loop {
            if let Some(at) = search(end, &self.bytes[from..]) {
                self.taken_bytes = from + at + end.needle().len();
                return Ok(start as u16..(from + at) as u16);
            }
            let room = MAX_FIELDS_BYTES - self.bytes.len();
            if room == 0 {
                return Err(s3_error!(
                    MaxPostPreDataLengthExceededError,
                    "the fields before `file` may have {MAX_FIELDS_BYTES} bytes"
                ));
            }
            from = start.max(self.bytes.len().saturating_sub(end.needle().len()));
            // A piece keeps the whole block that it was read into.
            self.latest.0 = Bytes::new();
            let piece = body.next().await?;
            let piece = piece.ok_or_else(|| malformed("it has no field named `file`"))?;
            self.latest = (piece, self.bytes.len());
            self.bytes.extend_from_slice(&self.latest.0[..room.min(self.latest.0.len())]);
        }
    }
}

impl FilePart {
    /// The file's next bytes, or `None` once the whole form has arrived and is sound.
    pub async fn next(&mut self, body: &mut impl Pieces) -> S3Result<Option<Bytes>> {
        loop {
            let found = search(&self.delimiter, &self.unread);
            let sure =
                found.unwrap_or_else(|| before_start_of(self.delimiter.needle(), &self.unread));
            self.passed_bytes += sure as u64;
            if self.passed_bytes > *self.allowed_bytes.end() {
                let most = self.allowed_bytes.end();
                return Err(s3_error!(EntityTooLarge, "the policy allows {most} bytes at most"));
            }
            if sure > 0 {
                return Ok(Some(self.unread.split_to(sure)));
            }
            if found.is_some() {
                return self.finish(body).await.map(|()| None);
            }
            // What is unread is shorter than the delimiter. A copy lets go of its block during the wait.
            self.unread = Bytes::copy_from_slice(&self.unread);
            let more = body.next().await?.ok_or_else(|| malformed("it ends within its file"))?;
            let is_all = self.unread.is_empty();
            self.unread = if is_all { more } else { [&self.unread[..], &more].concat().into() };
        }
    }

    /// Fields after the file are ignored, as in S3. But a file with the boundary in it must not be cut there.
    async fn finish(&mut self, body: &mut impl Pieces) -> S3Result<()> {
        let mut tail = Vec::from(&std::mem::take(&mut self.unread)[..]);
        while tail.len() <= MAX_FIELDS_BYTES
            && let Some(more) = body.next().await?
        {
            tail.extend_from_slice(&more);
        }
        if tail.len() > MAX_FIELDS_BYTES || !self.is_proper_end(&tail) {
            return Err(malformed("it must end with one file, or with short fields after that"));
        }
        let least = self.allowed_bytes.start();
        if self.passed_bytes < *least {
            return Err(s3_error!(EntityTooSmall, "the policy needs {least} bytes at least"));
        }
        Ok(())
    }

    /// Whether what follows the file, from its delimiter on, is other fields and then the form's end.
    fn is_proper_end(&self, tail: &[u8]) -> bool {
        let (delimiter_bytes, end_of_head) =
            (self.delimiter.needle().len(), Finder::new(END_OF_HEAD));
        let mut rest = &tail[delimiter_bytes..];
        while let Some(at) = search(&self.delimiter, rest) {
            // An empty field may share its head's last line break with the delimiter.
            let part = &rest[..at + 2];
            let names = search(&end_of_head, part).and_then(|end| names_in(&part[..end]));
            if names.is_none_or(|(name, _)| name == "file") {
                return false;
            }
            rest = &rest[at + delimiter_bytes..];
        }
        rest.trim_ascii_end() == b"--"
    }
}

fn search(wanted: &Finder, bytes: &[u8]) -> Option<usize> {
    let found = wanted.find(bytes);
    #[cfg(test)]
    tests::SEARCHED_BYTES.set(tests::SEARCHED_BYTES.get() + found.unwrap_or(bytes.len()));
    found
}

/// How many bytes come before an end that may be the start of the delimiter.
fn before_start_of(delimiter: &[u8], bytes: &[u8]) -> usize {
    let mut starts = bytes.len().saturating_sub(delimiter.len())..bytes.len();
    starts.find(|&at| delimiter.starts_with(&bytes[at..])).unwrap_or(bytes.len())
}

fn malformed(why: &str) -> S3Error {
    s3_error!(MalformedPOSTRequest, "the form is not valid: {why}")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;
    use rand::prelude::*;

    use super::*;

    thread_local! {
        pub static SEARCHED_BYTES: Cell<usize> = const { Cell::new(0) };
    }

    /// What is hard for the parser, when it is repeated. `@` stands for the delimiter.
    const SCRAPS: [&str; 12] = [
        "@",
        "\r\n",
        "\r\n-a",
        "\r\n\r\n",
        "--",
        "\"",
        "\\",
        "; filename=",
        "; a=\"\" ",
        "é",
        "@\r\nContent-Disposition: form-data; name=a",
        "@\r\nContent-Disposition: form-data; name=b\r\n\r\n",
    ];

    impl Pieces for std::slice::Chunks<'_, u8> {
        async fn next(&mut self) -> S3Result<Option<Bytes>> {
            Ok(Iterator::next(self).map(Bytes::copy_from_slice))
        }
    }

    /// The fields and the file, or why the form is refused. It checks the work and the memory too.
    fn parse(boundary: &str, form: &[u8], piece_bytes: usize) -> Result<(Fields, Vec<u8>), String> {
        let kind = format!("multipart/form-data; boundary={boundary}").parse().unwrap();
        let headers = HeaderMap::from_iter([(hyper::header::CONTENT_TYPE, kind)]);
        let mut body = form.chunks(piece_bytes);
        SEARCHED_BYTES.set(0);
        let whole = async {
            let ((fields, mut part), mut file) = (read(&headers, &mut body).await?, Vec::new());
            let kept = fields.iter().map(|(name, value)| name.capacity() + value.capacity());
            assert!(kept.sum::<usize>() <= MAX_FIELDS_BYTES);
            while let Some(bytes) = part.next(&mut body).await? {
                assert!(bytes.len() + part.unread.len() <= piece_bytes + boundary.len() + 4);
                file.extend(bytes);
            }
            Ok((fields, file))
        };
        let outcome: S3Result<_> = whole.now_or_never().unwrap();
        let most = 3 * form.len() + 2 * (boundary.len() + 4) * (form.len() / piece_bytes + 1);
        assert!(SEARCHED_BYTES.get() <= most, "{} for {} bytes", SEARCHED_BYTES.get(), form.len());
        outcome.map_err(|error| error.to_string())
    }

    #[test]
    fn any_form_means_the_same_in_pieces_of_any_size_and_takes_linear_work() {
        let mut accepted = 0;
        for seed in 0..400 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let boundary = "a".repeat(*[1, 8, MAX_BOUNDARY_BYTES].choose(rng).unwrap());
            let [value, file] =
                ["v\r\n-", "\r\n--f\r"].map(|it| it.repeat(rng.random_range(0..2000)));
            let head = "@\r\nContent-Disposition: form-data; name=";
            let mut parts =
                [head, "Key", "\r\n\r\n", &value, head, "file", "\r\n\r\n", &file, "@", "--\r\n"]
                    .map(String::from);
            let changes = rng.random_range(0..3);
            for _ in 0..changes {
                let scrap = SCRAPS.choose(rng).unwrap().repeat(1 << rng.random_range(0..10));
                parts.choose_mut(rng).unwrap().insert_str(0, &scrap);
            }
            let form = parts.concat().replace('@', &format!("\r\n--{boundary}")).into_bytes();
            let whole = parse(&boundary, &form, form.len());
            if changes == 0 {
                assert_eq!(whole, Ok(([("key".into(), value)].into(), file.into())), "seed {seed}");
                let cut = &form[..rng.random_range(1..form.len() - 2)];
                assert!(parse(&boundary, cut, 100).is_err(), "seed {seed}");
            }
            for piece_bytes in [1, rng.random_range(2..100), rng.random_range(100..30_000)] {
                assert!(parse(&boundary, &form, piece_bytes) == whole, "seed {seed}");
            }
            accepted += usize::from(changes > 0 && whole.is_ok());
        }
        assert!(accepted > 30, "only {accepted} changed forms got as far as their ends");
    }
}
