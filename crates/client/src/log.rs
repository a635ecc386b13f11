//! What Shardwright adds to S3: the log, status and health.

use bytes::{Bytes, BytesMut};
use hyper::Method;
use serde::{Deserialize, Serialize};

use crate::answer::Answer;
use crate::error::unsent;
use crate::request::{Effect, Request, Route};
use crate::{
    Client, ClusterIdentity, Error, History, Links, Mark, Metadata, Payload, Position, Refusal,
    Result, SingleClient, Status,
};

const LOG: &str = "/shardwright/log";
const HEARTBEAT_S: u64 = 2;
const PAGE_LINES: usize = 1000;

/// One write that took effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLine {
    /// Its position in the log.
    pub position: Position,
    /// What it did.
    pub op: LogOp,
    /// The bucket that it concerned.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bucket: Option<String>,
    /// The key that it put or deleted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// The id of the version that it removed or changed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version_id: Option<String>,
    /// Whether the version that it removed was the newest, so that the key's value may have changed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub was_latest: Option<bool>,
    /// The length of its value in bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size: Option<u64>,
    /// The entity tag of its value.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub etag: Option<String>,
    /// The position before which it trimmed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub before: Option<Position>,
    /// For a recovery, the first position that was lost. The positions from there to this line's
    /// are never used.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_from: Option<Position>,
    /// For a recovery of format 10, the first position whose line may not be what it was before. Whoever read
    /// that line before the recovery must read it again, and all that follow.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub doubtful_from: Option<Position>,
    /// The position that the write had before a recovery replayed it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub was: Option<Position>,
    /// When it was ordered, such as `2027-01-08T14:49:48.120Z`. Lines of earlier releases lack this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<String>,
    /// How early it may have been, if the clocks disagreed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub earliest: Option<String>,
    /// How much later than its `time` it may then have been.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub doubt_ms: Option<u64>,
    /// The id of the key or the token that made it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub author: Option<String>,
    /// Why it happened: `request`, `expiry`, or `replay` by a recovery.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
    /// What a rule of its bucket announces of it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub notification: Option<Notification>,
}

/// An event, as the log has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notification {
    /// The last word of the ARN that it is for.
    pub queue: String,
    /// The rule's id.
    pub rule: String,
    /// S3's name for it, such as `ObjectCreated:Put`.
    pub event: String,
    /// The version or marker that was made or removed, in a bucket that has versions.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version_id: Option<String>,
}

/// The kinds of write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is named for its request")]
pub enum LogOp {
    Append,
    Put,
    Delete,
    CreateBucket,
    DeleteBucket,
    Trim,
    Recover,
    DeleteVersion,
    ChangeVersion,
    /// A kind that a later release has added. If the line has a key, its value may have changed.
    #[serde(other)]
    Unknown,
}

/// Which lines to read.
#[derive(Clone, Copy, Debug)]
pub struct LogQuery {
    /// The first position.
    pub from: Position,
    /// At most this many lines. The server's default is 1,000.
    pub limit: Option<usize>,
    /// Return only appends and recoveries. Unlike other lines, they are not dropped when the history reaches its
    /// cap.
    pub appends_only: bool,
}

impl LogQuery {
    /// Lines of every kind, from `position`.
    pub fn from(position: Position) -> LogQuery {
        LogQuery { from: position, limit: None, appends_only: false }
    }

    fn request(self) -> Request {
        Request::new(Method::GET, LOG)
            .param("from", self.from)
            .param_if("limit", self.limit)
            .param_if("op", self.appends_only.then_some("append"))
    }
}

/// The part of the log that concerns some keys. By default it is all of the log.
#[derive(Clone, Debug, Default)]
pub struct LogScope {
    /// Only the lines of this bucket, and those of recoveries.
    pub bucket: Option<String>,
    /// Of that bucket's lines, only those of the keys that start with this.
    pub prefix: Option<String>,
    /// Whether the lines keep the positions that their values have, even after a recovery from a fork.
    pub has_stored_positions: bool,
}

impl LogScope {
    /// All of the log, with [stored positions](LogScope::has_stored_positions).
    pub const STORED: LogScope =
        LogScope { bucket: None, prefix: None, has_stored_positions: true };

    /// Heartbeats keep a long search from timing out, and show a quiet log from a frozen server.
    fn request(&self, query: LogQuery, follows: bool) -> Request {
        query
            .request()
            .header_if(
                shardwright_api::STORED_POSITIONS_HEADER,
                self.has_stored_positions.then_some(true),
            )
            .param_if("bucket", self.bucket.as_ref())
            .param_if("prefix", self.prefix.as_ref())
            .param_if("follow", follows.then_some(true))
            .param_if("heartbeat", (follows || self.bucket.is_some()).then_some(HEARTBEAT_S))
    }
}

/// What a server sends to a reader.
pub(crate) enum Sent {
    Line(Box<LogLine>),
    /// The reader has had all of its lines up to this position.
    Heartbeat(Position),
}

impl Sent {
    fn parse(text: &[u8]) -> Result<Sent> {
        #[derive(Deserialize)]
        #[serde(tag = "op", rename_all = "snake_case")]
        enum Other {
            Heartbeat { position: Position },
        }
        let line: Box<LogLine> = serde_json::from_slice(text).map_err(Error::malformed)?;
        if line.op == LogOp::Unknown
            && let Ok(Other::Heartbeat { position }) = serde_json::from_slice(text)
        {
            return Ok(Sent::Heartbeat(position));
        }
        Ok(Sent::Line(line))
    }
}

/// Lines of the log on their way from one server.
pub struct Lines {
    answer: Answer,
    unparsed: BytesMut,
}

impl Lines {
    /// The next line, or `None` if the server has ended the stream. It fails if the server sends
    /// not even a heartbeat within the timeout.
    pub async fn next(&mut self) -> Result<Option<LogLine>> {
        while let Some(sent) = self.next_sent().await? {
            if let Sent::Line(line) = sent {
                return Ok(Some(*line));
            }
        }
        Ok(None)
    }

    pub(crate) async fn next_sent(&mut self) -> Result<Option<Sent>> {
        loop {
            while let Some(end) = self.unparsed.iter().position(|&byte| byte == b'\n') {
                let line = self.unparsed.split_to(end + 1);
                if !line.trim_ascii().is_empty() {
                    return Sent::parse(&line).map(Some);
                }
            }
            match self.answer.chunk().await? {
                Some(chunk) => self.unparsed.extend_from_slice(&chunk),
                None if self.unparsed.is_empty() => return Ok(None),
                None => return Err(Error::malformed("a line of the log is cut short")),
            }
        }
    }
}

#[derive(Deserialize)]
struct Appended {
    position: Position,
}

impl<R: Route> Client<R> {
    /// Appends a value to the log, at most once however many attempts it takes.
    pub async fn append(&self, value: impl Into<Payload>) -> Result<Position> {
        self.append_once(&format!("{:032x}", rand::random::<u128>()), value).await
    }

    /// Appends a value unless that was already done under `idempotency_key`; either way, returns
    /// its position. Use this to repeat an append whose outcome is unknown.
    pub async fn append_once(
        &self,
        idempotency_key: &str,
        value: impl Into<Payload>,
    ) -> Result<Position> {
        self.append_with_metadata(idempotency_key, value.into(), &Metadata::default()).await
    }

    /// Like [`Client::append_once`], for a value with these headers.
    pub async fn append_with_metadata(
        &self,
        idempotency_key: &str,
        value: Payload,
        metadata: &Metadata,
    ) -> Result<Position> {
        let request = metadata
            .add_to(Request::new(Method::POST, LOG))
            .header_if("idempotency-key", Some(idempotency_key))
            .payload(value)
            .effect(Effect::Idempotent);
        Ok(self.route.exchange(&request).await?.json::<Appended>()?.position)
    }

    /// One page of the log. Asking for trimmed lines is refused with 410 and
    /// [`Refusal::oldest`](crate::Refusal::oldest).
    pub async fn read_log(&self, query: LogQuery) -> Result<Vec<LogLine>> {
        self.read_log_within(query, &LogScope::default()).await
    }

    /// The same, of a part of the log.
    pub async fn read_log_within(&self, query: LogQuery, scope: &LogScope) -> Result<Vec<LogLine>> {
        let answer = self.route.exchange(&scope.request(query, false)).await?;
        let mut lines = Vec::new();
        for text in
            answer.bytes.split(|&byte| byte == b'\n').filter(|it| !it.trim_ascii().is_empty())
        {
            if let Sent::Line(line) = Sent::parse(text)? {
                lines.push(*line);
            }
        }
        Ok(lines)
    }

    /// Follows the log at one server. [`Client::tail`] also survives losing that server.
    pub async fn follow(&self, query: LogQuery) -> Result<Lines> {
        self.follow_within(query, &LogScope::default()).await
    }

    pub(crate) async fn follow_within(&self, query: LogQuery, scope: &LogScope) -> Result<Lines> {
        let request = scope.request(query, true).streamed();
        Ok(Lines { answer: self.route.exchange(&request).await?, unparsed: BytesMut::new() })
    }

    /// The value written at `position`. Refused with 410 once it is overwritten, deleted or
    /// trimmed, and with 404 if no value has been written there.
    pub async fn value_at(&self, position: Position) -> Result<Bytes> {
        let request = Request::new(Method::GET, &format!("{LOG}/{position}"));
        Ok(self.route.exchange(&request).await?.bytes)
    }

    /// The position of the last write, as of some moment during this call. The key must be allowed
    /// to read every bucket.
    pub async fn log_end(&self) -> Result<Position> {
        // A server that lags gives an earlier position, and only the log is read linearizably.
        let mut end = self.status().await?.position;
        loop {
            let query = LogQuery { from: end + 1, limit: Some(PAGE_LINES), appends_only: false };
            match self.read_log(query).await {
                Err(Error::Refused(Refusal { oldest: Some(oldest), .. })) if oldest > end + 1 => {
                    end = oldest - 1;
                }
                lines => {
                    let lines = lines?;
                    end = lines.last().map_or(end, |last| last.position);
                    if lines.len() < PAGE_LINES {
                        return Ok(end);
                    }
                }
            }
        }
    }

    /// How the log's positions differ from those of objects, after recoveries from forks.
    pub async fn renumbering(&self) -> Result<shardwright_api::Renumbering> {
        #[derive(Deserialize)]
        struct Forks {
            #[serde(default)]
            forks: shardwright_api::Renumbering,
        }
        let request = Request::new(Method::GET, "/shardwright/history");
        Ok(self.route.exchange(&request).await?.json::<Forks>()?.forks)
    }

    /// The end of the cluster's history, and whether that continues from an earlier mark.
    pub async fn history(&self, from: Option<Mark>) -> Result<History> {
        let request = Request::new(Method::GET, "/shardwright/history").param_if("from", from);
        self.route.exchange(&request).await?.json()
    }

    /// The same, with a mark that also shows whether all servers have been resumed from snapshots.
    /// It needs a key that may read all buckets.
    pub async fn pin_history(&self, from: Option<Mark>) -> Result<History> {
        let history = self.history(from).await?;
        if let Some(mark @ Mark { reader: Some(_), .. }) = from
            && (mark.position, history.continues) == (history.mark.position, Some(true))
        {
            return Ok(History { mark, ..history });
        }
        // Resumed servers may carry out any request that a snapshot held, so it names its mark.
        let request = Request::new(Method::POST, "/shardwright/history").param_if("from", from);
        let request = request.param("to", history.mark).effect(Effect::Idempotent);
        self.route.exchange(&request).await?.json()
    }

    /// The cluster as one server sees it.
    pub async fn status(&self) -> Result<Status> {
        self.route.exchange(&Request::new(Method::GET, "/shardwright/status")).await?.json()
    }

    /// The same, but the server first tries the links between sets, which can take 5 s.
    pub async fn checked_status(&self, links: Links) -> Result<Status> {
        let request = Request::new(Method::GET, "/shardwright/status").param("links", links.name());
        self.route.exchange(&request).await?.json()
    }

    /// The same, but before that each server looks at its disks again, which can take another 10 s.
    pub async fn confirmed_status(&self, links: Links) -> Result<Status> {
        let request = Request::new(Method::GET, "/shardwright/status").param("links", links.name());
        self.route.exchange(&request.param("disks", "")).await?.json()
    }

    /// Which cluster this is, or `None` if it is another kind of store.
    pub async fn identity(&self) -> Result<Option<ClusterIdentity>> {
        // Only a server with a majority answers either. The second needs no key.
        for path in ["/", "/shardwright/health"] {
            match self.route.exchange(&Request::new(Method::GET, path)).await {
                Err(Error::Refused(_)) => {}
                answer => return Ok(answer?.cluster()),
            }
        }
        Ok(None)
    }

    /// One server's metrics, in Prometheus's text format.
    pub async fn metrics(&self) -> Result<String> {
        let answer =
            self.route.exchange(&Request::new(Method::GET, "/shardwright/metrics")).await?;
        Ok(String::from_utf8_lossy(&answer.bytes).into_owned())
    }

    /// Succeeds if a server can serve now.
    pub async fn health(&self) -> Result<()> {
        self.route.exchange(&Request::new(Method::GET, "/shardwright/health")).await.map(drop)
    }
}

impl Client {
    /// Forgets the lines and appended values before a position. Objects stay. Returns the trim's
    /// own position, if the server gives one.
    ///
    /// A position beyond the end of the log is first lowered to that end. So an attempt that lands
    /// late cannot take any write that was made after this call.
    pub async fn trim(&self, before: Position) -> Result<Option<Position>> {
        let last = LogQuery { from: before.saturating_sub(1), limit: Some(1), appends_only: false };
        let before = match self.read_log(last).await {
            Ok(lines) if lines.is_empty() => before.min(self.log_end().await.map_err(unsent)? + 1),
            Ok(_) | Err(Error::Refused(Refusal { oldest: Some(_), .. })) => before,
            Err(error) => return Err(unsent(error)),
        };
        Ok(self.route.exchange(&trimming(before).effect(Effect::Idempotent)).await?.position())
    }
}

impl SingleClient {
    /// Like [`Client::trim`], but the server gets the position as it is given.
    pub async fn trim(&self, before: Position) -> Result<Option<Position>> {
        Ok(self.route.exchange(&trimming(before)).await?.position())
    }
}

fn trimming(before: Position) -> Request {
    Request::new(Method::DELETE, LOG).param("before", before)
}
