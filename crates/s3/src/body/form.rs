//! A body in `multipart/form-data`: some short fields, and then a file, which is streamed.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::{Buf, Bytes};
use hyper::HeaderMap;
use memchr::memmem::{Finder, find};
use s3s::{S3Error, S3Result, s3_error};

use super::raw::RawBody;
use crate::request::head::header;

/// As in S3. It also bounds what may follow the file.
pub const MAX_FIELDS_BYTES: usize = 20 << 10;
/// As in RFC 2046.
const MAX_BOUNDARY_BYTES: usize = 70;

/// The fields before the file, by their names in lower case.
pub type Fields = BTreeMap<String, String>;

/// What is left of a form once its fields have been read.
pub struct FilePart {
    /// The name that the file has on its sender's machine, without its directory.
    pub name: String,
    /// How long it may be.
    pub allowed_bytes: RangeInclusive<u64>,
    delimiter: Finder<'static>,
    /// What has arrived, and has not been passed on.
    unread: Bytes,
    passed_bytes: u64,
}

/// Reads up to the file's first byte.
pub async fn read(headers: &HeaderMap, body: &mut RawBody) -> S3Result<(Fields, FilePart)> {
    let boundary = header(headers, "content-type")?.and_then(|it| parameter(it, "boundary"));
    let boundary = boundary.filter(|it| (1..=MAX_BOUNDARY_BYTES).contains(&it.len()));
    let boundary = boundary.ok_or_else(|| malformed("its Content-Type has no boundary"))?;
    let mut form = FilePart {
        name: String::new(),
        allowed_bytes: 0..=u64::MAX,
        delimiter: Finder::new(&format!("\r\n--{boundary}")).into_owned(),
        unread: Bytes::from_static(b"\r\n"),
        passed_bytes: 0,
    };
    let (delimiter, mut fields) = (form.delimiter.needle().to_vec(), Fields::new());
    form.take_until(&delimiter, body).await?;
    loop {
        let head = form.take_until(b"\r\n\r\n", body).await?;
        let (name, file_name) = names_in(&head).ok_or_else(|| malformed("a field has no name"))?;
        if name == "file" {
            form.name = file_name.rsplit(['/', '\\']).next().unwrap_or_default().into();
            form.passed_bytes = 0;
            return Ok((fields, form));
        }
        let value = String::from_utf8(form.take_until(&delimiter, body).await?.into());
        let value = value.map_err(|_| malformed("a field before `file` is not UTF-8"))?;
        if fields.insert(name.clone(), value).is_some() {
            return Err(s3_error!(InvalidArgument, "the field {name:?} is given twice"));
        }
    }
}

impl FilePart {
    async fn take_until(&mut self, end: &[u8], body: &mut RawBody) -> S3Result<Bytes> {
        loop {
            let room = MAX_FIELDS_BYTES - self.passed_bytes as usize;
            if let Some(at) = find(&self.unread[..room.min(self.unread.len())], end) {
                self.passed_bytes += (at + end.len()) as u64;
                let taken = self.unread.split_to(at);
                self.unread.advance(end.len());
                return Ok(taken);
            }
            if self.unread.len() >= room {
                return Err(s3_error!(
                    MaxPostPreDataLengthExceededError,
                    "the fields before `file` may have {MAX_FIELDS_BYTES} bytes"
                ));
            }
            if !self.receive(body).await? {
                return Err(malformed("it has no field named `file`"));
            }
        }
    }

    async fn receive(&mut self, body: &mut RawBody) -> S3Result<bool> {
        let Some(more) = body.next().await? else { return Ok(false) };
        let is_all = self.unread.is_empty();
        self.unread = if is_all { more } else { [&self.unread[..], &more].concat().into() };
        Ok(true)
    }

    /// The file's next bytes, or `None` once the whole form has arrived and is sound.
    pub async fn next(&mut self, body: &mut RawBody) -> S3Result<Option<Bytes>> {
        loop {
            let found = self.delimiter.find(&self.unread);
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
            if !self.receive(body).await? {
                return Err(malformed("it ends within its file"));
            }
        }
    }

    /// Fields after the file are ignored, as in S3. But a file with the boundary in it must not be cut there.
    async fn finish(&mut self, body: &mut RawBody) -> S3Result<()> {
        while self.unread.len() <= MAX_FIELDS_BYTES && self.receive(body).await? {}
        let delimiter = self.delimiter.needle();
        let mut parts = Vec::from_iter(self.delimiter.find_iter(&self.unread));
        let last = &self.unread[parts.pop().unwrap_or_default() + delimiter.len()..];
        let is_field = |at: usize| {
            let part = &self.unread[at + delimiter.len()..];
            let names = find(part, b"\r\n\r\n").and_then(|end| names_in(&part[..end]));
            names.is_some_and(|(name, _)| name != "file")
        };
        if self.unread.len() > MAX_FIELDS_BYTES
            || last.trim_ascii_end() != b"--"
            || !parts.into_iter().all(is_field)
        {
            return Err(malformed("it must end with one file, or with short fields after that"));
        }
        let least = self.allowed_bytes.start();
        if self.passed_bytes < *least {
            return Err(s3_error!(EntityTooSmall, "the policy needs {least} bytes at least"));
        }
        Ok(())
    }
}

/// How many bytes come before an end that may be the start of the delimiter.
fn before_start_of(delimiter: &[u8], bytes: &[u8]) -> usize {
    let mut starts = bytes.len().saturating_sub(delimiter.len())..bytes.len();
    starts.find(|&at| delimiter.starts_with(&bytes[at..])).unwrap_or(bytes.len())
}

/// The name of a part, in lower case, and of its file. The head begins with the end of the delimiter's line.
fn names_in(head: &[u8]) -> Option<(String, String)> {
    let head = str::from_utf8(head).ok()?.trim_start_matches([' ', '\t']).strip_prefix("\r\n")?;
    let mut lines = head.split("\r\n").filter_map(|line| line.split_once(':'));
    let (_, value) = lines.find(|(name, _)| name.eq_ignore_ascii_case("content-disposition"))?;
    let file_name = parameter(value, "filename").unwrap_or_default();
    Some((parameter(value, "name")?.to_ascii_lowercase(), file_name.into()))
}

/// One of the parameters of a header. As browsers write them, a backslash escapes nothing.
fn parameter<'a>(header: &'a str, wanted: &str) -> Option<&'a str> {
    let mut rest = header;
    loop {
        let (name, after) = rest.split_once(';')?.1.split_once('=')?;
        let (value, after) = match after.strip_prefix('"') {
            Some(quoted) => quoted.split_once('"')?,
            None => after.split_at(after.find(';').unwrap_or(after.len())),
        };
        if name.trim().eq_ignore_ascii_case(wanted) {
            return Some(value);
        }
        rest = after;
    }
}

fn malformed(why: &str) -> S3Error {
    s3_error!(MalformedPOSTRequest, "the form is not valid: {why}")
}
