//! Long reads that outlive a server: each remembers how far it got, and asks another for the rest.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use crate::log::Sent;
use crate::{
    Client, Download, Error, Info, Lines, LogLine, LogQuery, LogScope, Position, Result, Span,
};

/// How often a read resumes without gaining a byte before it gives up.
const MAX_RESUMES_WITHOUT_PROGRESS: usize = 5;
/// Keeps a tail from spinning among servers that all hang up at once.
const RESUME_PAUSE: Duration = Duration::from_millis(20);

/// A value that is being read from whichever server works.
pub struct Reader {
    client: Client,
    bucket: String,
    key: String,
    id: Option<String>,
    download: Download,
    remaining: Range<u64>,
}

/// The log, line by line and without end.
pub struct Tail {
    client: Client,
    query: LogQuery,
    scope: LogScope,
    lines: Option<Lines>,
}

impl Client {
    /// Begins to read a value of any size. `None` means that the key does not exist.
    pub async fn reader(
        &self,
        bucket: &str,
        key: &str,
        span: Option<Span>,
    ) -> Result<Option<Reader>> {
        self.version_reader(bucket, key, None, span).await
    }

    async fn open(
        &self,
        bucket: &str,
        key: &str,
        id: Option<&str>,
        span: Option<Span>,
    ) -> Result<Option<Download>> {
        match id {
            Some(id) => self.download_version(bucket, key, id, span).await,
            None => self.download(bucket, key, span).await,
        }
    }

    /// Like [`Client::reader`], for the version with this id if one is given.
    pub async fn version_reader(
        &self,
        bucket: &str,
        key: &str,
        id: Option<&str>,
        span: Option<Span>,
    ) -> Result<Option<Reader>> {
        let Some(download) = self.open(bucket, key, id, span).await? else { return Ok(None) };
        let size = download.info.size;
        // The last bytes of an empty value are all of it.
        let remaining = span.filter(|_| size > 0).map_or(Ok(0..size), |span| span.within(size));
        let remaining = remaining.map_err(Error::malformed)?;
        let bucket = bucket.to_owned();
        let key = key.to_owned();
        Ok(Some(Reader {
            client: self.clone(),
            bucket,
            key,
            id: id.map(Into::into),
            download,
            remaining,
        }))
    }

    /// Follows the log from a position. Each line comes once, in order, whatever servers fail.
    pub fn tail(&self, from: Position, appends_only: bool) -> Tail {
        Tail {
            client: self.clone(),
            query: LogQuery { from, limit: None, appends_only },
            scope: LogScope::default(),
            lines: None,
        }
    }
}

impl Reader {
    /// The whole value.
    pub fn info(&self) -> &Info {
        &self.download.info
    }

    /// The next bytes, or `None` at the end. It fails rather than splice two different values.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>> {
        let mut resumes = 0;
        loop {
            match self.download.chunk().await {
                Ok(Some(chunk)) => {
                    self.remaining.start += chunk.len() as u64;
                    return Ok(Some(chunk));
                }
                _ if self.remaining.is_empty() => return Ok(None),
                Ok(None) => {
                    return Err(Error::malformed("the value is shorter than it was said to be"));
                }
                Err(error) if resumes == MAX_RESUMES_WITHOUT_PROGRESS => return Err(error),
                Err(_) => self.resume().await?,
            }
            resumes += 1;
        }
    }

    async fn resume(&mut self) -> Result<()> {
        self.client.route.move_on();
        let rest = Span::From { first: self.remaining.start, last: Some(self.remaining.end - 1) };
        self.download = (self
            .client
            .open(&self.bucket, &self.key, self.id.as_deref(), Some(rest))
            .await?)
            .filter(|download| {
                Info { lock: self.info().lock, ..download.info.clone() } == *self.info()
            })
            .ok_or_else(|| Error::Unknown("the object changed while it was being read".into()))?;
        Ok(())
    }
}

impl Tail {
    /// Follows only a part of the log from here on.
    pub fn within(self, scope: LogScope) -> Tail {
        Tail { scope, lines: None, ..self }
    }

    /// Where to resume without missing or repeating a line. It also advances while [`Tail::next`] waits.
    pub fn resume_from(&self) -> Position {
        self.query.from
    }

    /// Waits for the next line. It fails if that has been trimmed, or if no server answers within
    /// [`Retries::give_up_after`](crate::Retries::give_up_after); it may then be called again.
    pub async fn next(&mut self) -> Result<LogLine> {
        loop {
            if let Some(line) = self.next_or_heartbeat().await? {
                return Ok(line);
            }
        }
    }

    /// The same, but a heartbeat gives `None`, and may have advanced [`Tail::resume_from`].
    pub async fn next_or_heartbeat(&mut self) -> Result<Option<LogLine>> {
        loop {
            let lines = match &mut self.lines {
                Some(lines) => lines,
                None => {
                    self.lines.insert(self.client.follow_within(self.query, &self.scope).await?)
                }
            };
            match lines.next_sent().await {
                Ok(Some(Sent::Line(line))) => {
                    self.query.from = line.position + 1;
                    return Ok(Some(*line));
                }
                Ok(Some(Sent::Heartbeat(position))) => {
                    self.query.from = position + 1;
                    return Ok(None);
                }
                Ok(None) | Err(_) => {}
            }
            self.lines = None;
            self.client.route.move_on();
            tokio::time::sleep(RESUME_PAUSE).await;
        }
    }
}
