//! When a line of the log was written, and by whom. This is a stored format: add variants at the end.

use serde::{Deserialize, Serialize};

use crate::{Command, Date, Grantee, Notice, TokenSerial};

/// Who made a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writer<Id = String> {
    /// Its request names nobody.
    Unknown,
    /// The access key with this id.
    Key(Id),
    /// A token.
    Token(TokenSerial),
    /// A lifecycle rule.
    Expiry,
}

/// The circumstances of a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Sent", into = "Sent")]
pub struct Stamp {
    /// When it was ordered, by a majority of the voters' clocks.
    pub time: Date,
    /// Who made it.
    pub writer: Writer,
    /// The rule that announces it, if there was one.
    pub notice: Option<Notice>,
}

/// A stamp between servers. Without a notice it is as at level 12, which has a [`Writer`] here.
#[derive(Serialize, Deserialize)]
struct Sent {
    time: Date,
    writer: SentWriter,
}

#[derive(Serialize, Deserialize)]
enum SentWriter {
    Unknown,
    Key(String),
    Token(TokenSerial),
    Expiry,
    Noticed(Writer, Notice),
}

impl From<Stamp> for Sent {
    fn from(Stamp { time, writer, notice }: Stamp) -> Sent {
        let writer = match (writer, notice) {
            (writer, Some(notice)) => SentWriter::Noticed(writer, notice),
            (Writer::Unknown, None) => SentWriter::Unknown,
            (Writer::Key(id), None) => SentWriter::Key(id),
            (Writer::Token(serial), None) => SentWriter::Token(serial),
            (Writer::Expiry, None) => SentWriter::Expiry,
        };
        Sent { time, writer }
    }
}

impl From<Sent> for Stamp {
    fn from(Sent { time, writer }: Sent) -> Stamp {
        let (writer, notice) = match writer {
            SentWriter::Noticed(writer, notice) => (writer, Some(notice)),
            SentWriter::Unknown => (Writer::Unknown, None),
            SentWriter::Key(id) => (Writer::Key(id), None),
            SentWriter::Token(serial) => (Writer::Token(serial), None),
            SentWriter::Expiry => (Writer::Expiry, None),
        };
        Stamp { time, writer, notice }
    }
}

impl Writer<&str> {
    /// The stamp of its write at this time.
    pub fn at(self, time: impl Into<Date>) -> Stamp {
        let writer = match self {
            Writer::Unknown => Writer::Unknown,
            Writer::Key(id) => Writer::Key(id.into()),
            Writer::Token(serial) => Writer::Token(serial),
            Writer::Expiry => Writer::Expiry,
        };
        Stamp { time: time.into(), writer, notice: None }
    }
}

impl Command {
    /// Who has sent it.
    pub fn writer(&self) -> Writer<&str> {
        let Command::Limited { by, .. } = self else { return Writer::Unknown };
        match by {
            Grantee::Key(author) => Writer::Key(author.id()),
            Grantee::Temporary(delegate) => Writer::Key(delegate.parent.id()),
            Grantee::Unlimited(id) => Writer::Key(id),
            Grantee::Restore(id, _) | Grantee::RestoreOld(id, _) => Writer::Key(id),
            Grantee::RestoreOver(over) => Writer::Key(&over.0),
            Grantee::Token(serial) | Grantee::Encoder(serial, _) => Writer::Token(*serial),
        }
    }
}
