//! Failures, grouped by what they tell the caller about a write.

use std::fmt;

use serde::Deserialize;

use crate::{ClusterIdentity, Position};

/// The result of a request.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request did not succeed. Only after [`Error::Unknown`] may a write have happened.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request cannot be made as it stands.
    #[error("{0}")]
    Invalid(String),
    /// No server received the request.
    #[error("{0}")]
    NotSent(String),
    /// A definite "no": a 4xx answer, 501 for a missing feature, or 507 from a full cluster.
    #[error("{0}")]
    Refused(Refusal),
    /// `503 SlowDown` or 429: the server turned the request away before starting on it.
    #[error("{0}")]
    Overloaded(String),
    /// Any other 5xx answer, or none. A write may have happened, or may yet, once per attempt.
    #[error("{0}")]
    Unknown(String),
    /// The answer is not from [`Config::cluster`](crate::Config::cluster), but from this cluster,
    /// or from another kind of store.
    #[error("another store has answered than the cluster that was expected")]
    OtherCluster(Option<ClusterIdentity>),
}

/// A server's reason for saying no.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
pub struct Refusal {
    /// The HTTP status.
    #[serde(skip)]
    pub status: u16,
    /// The S3 error code, such as `NoSuchKey`. Empty if the answer had no body.
    #[serde(alias = "Code")]
    pub code: String,
    /// The explanation for people.
    #[serde(alias = "Message")]
    pub message: String,
    /// With 410 from the log: the position from which it is complete.
    pub oldest: Option<Position>,
    /// With 410 for a position that a recovery has skipped: where its write has been replayed.
    pub position: Option<Position>,
    /// With 404: whether the key has versions, of which the latest is a delete marker.
    #[serde(skip)]
    pub is_marker: bool,
}

impl Error {
    /// Whether a write that failed with this error may have taken effect.
    pub fn may_have_happened(&self) -> bool {
        matches!(self, Error::Unknown(_))
    }

    /// The HTTP status, if this is a refusal.
    pub fn status(&self) -> Option<u16> {
        match self {
            Error::Refused(refusal) => Some(refusal.status),
            _ => None,
        }
    }

    /// Whether this is a refusal with the given S3 error code.
    pub fn has_code(&self, code: &str) -> bool {
        matches!(self, Error::Refused(refusal) if refusal.code == code)
    }

    /// Whether another attempt, perhaps at another server, could end differently.
    pub fn is_transient(&self) -> bool {
        matches!(self, Error::NotSent(_) | Error::Overloaded(_) | Error::Unknown(_))
    }

    /// Interprets an unsuccessful answer, whose body is S3's XML, the log's JSON, a proxy's HTML or
    /// plain text.
    pub(crate) fn from_answer(address: &str, status: u16, body: &[u8]) -> Error {
        let text = String::from_utf8_lossy(body);
        let parsed = match text.trim_start().chars().next() {
            Some('<') => title_of(&text).or_else(|| quick_xml::de::from_str(&text).ok()),
            _ => serde_json::from_str(&text).ok(),
        };
        let plain = || Refusal { message: text.trim().to_owned(), ..Refusal::default() };
        let refusal = Refusal { status, ..parsed.unwrap_or_else(plain) };
        match status {
            503 if refusal.code == "SlowDown" => Error::Overloaded(refusal.to_string()),
            429 => Error::Overloaded(refusal.to_string()),
            ..=499 | 501 | 507 => Error::Refused(refusal),
            _ => Error::Unknown(format!("{address}: {refusal}")),
        }
    }

    /// The failure of a long copy or completion, which comes in the body once the status has been sent.
    pub(crate) fn after_200(address: &str, body: &[u8]) -> Option<Error> {
        let text = str::from_utf8(body).ok()?.trim_start();
        let root = match text.strip_prefix("<?xml") {
            Some(declared) => declared.split_once("?>")?.1.trim_start(),
            None => text,
        };
        let has_code = |code: &str| root.contains(&format!("<Code>{code}</Code>"));
        let known = [
            ("PreconditionFailed", 412),
            ("NoSuchKey", 404),
            ("AccessDenied", 403),
            ("QuotaExceeded", 403),
            ("InsufficientStorage", 507),
        ];
        root.starts_with("<Error>").then(|| {
            let status = known.into_iter().find(|(code, _)| has_code(code)).map_or(503, |it| it.1);
            Error::from_answer(address, status, root.as_bytes())
        })
    }

    /// Judges a refusal that names no cluster. A proxy's own 404 says nothing about an object.
    pub(crate) fn of_other_store(self, reads_object: bool) -> Error {
        match self.status() {
            Some(404) if reads_object && self.has_code("") => {
                Error::Unknown(format!("something other than the store has answered: {self}"))
            }
            Some(400) if self.has_code("RequestTimeout") => Error::NotSent(self.to_string()),
            _ => self,
        }
    }

    pub(crate) fn malformed(what: impl fmt::Display) -> Error {
        Error::Unknown(format!("malformed answer: {what}"))
    }
}

/// A proxy gives its reason as the title of a page.
fn title_of(html: &str) -> Option<Refusal> {
    let (title, _) = html.split_once("<title>")?.1.split_once("</title>")?;
    Some(Refusal { message: title.trim().to_owned(), ..Refusal::default() })
}

pub(crate) fn unreadable(why: impl fmt::Display) -> Error {
    Error::Invalid(format!("cannot read the file: {why}"))
}

/// Turns an unknown outcome into a definite one, for a step that only prepares a write.
pub(crate) fn unsent(error: Error) -> Error {
    match error {
        Error::Unknown(why) => Error::NotSent(why),
        error => error,
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Refusal { status, code, message, .. } = self;
        match (code.is_empty(), message.is_empty()) {
            (true, true) => write!(f, "HTTP {status}"),
            (true, false) => write!(f, "{message} ({status})"),
            (false, true) => write!(f, "{code} ({status})"),
            (false, false) => write!(f, "{message} ({status} {code})"),
        }
    }
}
