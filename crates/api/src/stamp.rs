//! When a line of the log was written, and by whom. This is a stored format: add variants at the end.

use serde::{Deserialize, Serialize};

use crate::{Command, Date, Grantee, TokenSerial};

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
pub struct Stamp {
    /// When it was ordered, by a majority of the voters' clocks.
    pub time: Date,
    /// Who made it.
    pub writer: Writer,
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
        Stamp { time: time.into(), writer }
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
