//! What a front or a client and a server tell each other, so that requests go where they are served
//! best. No promise rests on any of it. See docs/design/steering.md.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// In a request it has an [`Ask`], and in the answer to that a [`Report`]. It need not be signed.
pub const STEERING_HEADER: &str = "shardwright-steering";
/// An answer with this header has a [`Referral`] in place of what was asked for. Its status is 421.
pub const REFERRAL_HEADER: &str = "shardwright-referral";
/// A value of up to this size is not worth a second request, so its reader is never referred.
pub const SMALL_VALUE_BYTES: u64 = 64 << 10;

/// How a server is to treat a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    /// As any other.
    Plain,
    /// It is timed or hedged. So a read must not wait for a writer, nor an upload be streamed to readers.
    Prompt,
    /// The same, and a read may be referred to the server that has its value in memory.
    Nearest,
    /// As any other, but a put whose body waits to be asked for is declined if the backlog is longer than this.
    Within(Duration),
}

/// Why a server has not begun a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Referral {
    /// The server of this id has the value in memory.
    Keeper(u16),
    /// The request cannot be [prompt](Ask::Prompt).
    NotPrompt,
    /// The backlog is not [within](Ask::Within) what was asked for.
    Busy,
}

/// What a server says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// Its id.
    pub server: u16,
    /// How long it will be busy with the values that it has taken, and with their readers.
    pub backlog: Duration,
    /// What a further MiB adds to that.
    pub per_mib: Duration,
    /// Whether it can name a value's keeper.
    pub refers: bool,
    /// It has found that it is far slower than its peers.
    pub is_slow: bool,
    /// It is the leader, behind whose link and processors all requests wait.
    pub leads: bool,
}

/// The facts from which a server's [`Report`] is made.
#[derive(Clone, Copy, Debug, Default)]
pub struct Station {
    /// Its id.
    pub id: u16,
    /// The rate at which it paces its link, if it does.
    pub link_bytes_per_s: Option<u64>,
    /// Whether it is the leader.
    pub leads: bool,
}

impl fmt::Display for Ask {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Ask::Plain => f.write_str("plain"),
            Ask::Prompt => f.write_str("prompt"),
            Ask::Nearest => f.write_str("nearest"),
            Ask::Within(backlog) => write!(f, "within {}", backlog.as_micros()),
        }
    }
}

impl Ask {
    /// A word of a later release counts as `Plain`.
    pub fn parse(text: &[u8]) -> Ask {
        let us = || str::from_utf8(text.strip_prefix(b"within ")?).ok()?.parse().ok();
        match text {
            b"prompt" => Ask::Prompt,
            b"nearest" => Ask::Nearest,
            _ => us().map_or(Ask::Plain, |us| Ask::Within(Duration::from_micros(us))),
        }
    }

    /// Whether the request must neither wait nor be streamed.
    pub fn is_prompt(self) -> bool {
        matches!(self, Ask::Prompt | Ask::Nearest)
    }
}

impl fmt::Display for Referral {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Referral::Keeper(server) => write!(f, "{server}"),
            Referral::NotPrompt => f.write_str("not-prompt"),
            Referral::Busy => f.write_str("busy"),
        }
    }
}

impl Referral {
    /// A word of a later release has the request sent again as a plain one.
    pub fn parse(text: &str) -> Referral {
        let word = if text == "busy" { Referral::Busy } else { Referral::NotPrompt };
        text.parse().map_or(word, Referral::Keeper)
    }
}

impl Report {
    /// What a value of this size adds to the backlog.
    pub fn cost_of(&self, bytes: u64) -> Duration {
        self.per_mib.mul_f64(bytes as f64 / f64::from(1 << 20))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { server, backlog, per_mib, refers, is_slow, leads } = *self;
        let us = |time: Duration| u32::try_from(time.as_micros()).unwrap_or(u32::MAX);
        write!(f, "{server} {} {} {}", us(backlog), us(per_mib), u8::from(refers))?;
        f.write_str(if is_slow { " slow" } else { "" })?;
        f.write_str(if leads { " leads" } else { "" })
    }
}

impl FromStr for Report {
    type Err = std::num::ParseIntError;

    /// A later release may add words.
    fn from_str(text: &str) -> Result<Report, Self::Err> {
        let mut words = text.split(' ');
        let mut word = || words.next().unwrap_or_default();
        let server = word().parse()?;
        let mut time = || word().parse().map(|us: u32| Duration::from_micros(us.into()));
        let (backlog, per_mib) = (time()?, time()?);
        let refers = word() == "1";
        let [is_slow, leads] = ["slow", "leads"].map(|flag| words.clone().any(|it| it == flag));
        Ok(Report { server, backlog, per_mib, refers, is_slow, leads })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_texts_are_pinned_and_leave_room_for_later_releases() {
        let [backlog, per_mib] = [1500, 44_000].map(Duration::from_micros);
        let report = Report { server: 7, backlog, per_mib, refers: true, ..Report::default() };
        assert_eq!(report.to_string(), "7 1500 44000 1");
        assert_eq!("7 1500 44000 1 more".parse(), Ok(report));
        assert_eq!("7 1500 44000 1 slow".parse(), Ok(Report { is_slow: true, ..report }));
        assert_eq!(Report { is_slow: true, ..report }.to_string(), "7 1500 44000 1 slow");
        assert_eq!(Report { leads: true, ..report }.to_string(), "7 1500 44000 1 leads");
        let both = Report { is_slow: true, leads: true, ..report };
        assert_eq!("7 1500 44000 1 slow leads".parse(), Ok(both));
        assert!("7 1500".parse::<Report>().is_err());
        for (referral, text) in [(Referral::Keeper(7), "7"), (Referral::NotPrompt, "not-prompt")] {
            assert_eq!((referral.to_string().as_str(), Referral::parse(text)), (text, referral));
        }
        assert_eq!([&b"nearest"[..], b"new"].map(Ask::parse), [Ask::Nearest, Ask::Plain]);
        assert_eq!(Ask::Within(backlog).to_string(), "within 1500");
        let asks = [&b"within 1500"[..], b"within -1"].map(Ask::parse);
        assert_eq!(asks, [Ask::Within(backlog), Ask::Plain]);
        assert_eq!(
            (&*Referral::Busy.to_string(), Referral::parse("busy")),
            ("busy", Referral::Busy)
        );
    }
}
