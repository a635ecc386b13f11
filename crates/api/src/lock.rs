//! Object Lock: what keeps a version from being deleted. These are stored formats.

use serde::{Deserialize, Serialize};

const DAY_MS: u64 = 86_400_000;

/// What protects one version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    /// Protects it until a date.
    pub retention: Option<Retention>,
    /// Protects it while this is true. It is `None` if it has never been set.
    pub legal_hold: Option<bool>,
}

impl Lock {
    /// Whether it refuses a delete, given the time that has surely passed.
    pub fn holds(self, passed_ms: u64, may_bypass: bool) -> bool {
        self.legal_hold == Some(true)
            || self.retention.is_some_and(|it| it.holds(passed_ms, may_bypass))
    }
}

/// Protection until a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Who can end it early.
    pub mode: RetentionMode,
    /// When it ends, in milliseconds since 1970.
    pub until_ms: u64,
}

impl Retention {
    fn holds(self, passed_ms: u64, may_bypass: bool) -> bool {
        passed_ms < self.until_ms && !(may_bypass && self.mode == RetentionMode::Governance)
    }

    /// Whether another may take its place. While it holds, it can only be extended.
    pub fn yields_to(self, new: Option<Retention>, passed_ms: u64, may_bypass: bool) -> bool {
        !self.holds(passed_ms, may_bypass)
            || new.is_some_and(|new| new.mode == self.mode && new.until_ms >= self.until_ms)
    }
}

/// Who can end a retention early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetentionMode {
    /// An administrator of the bucket, who says so.
    Governance,
    /// Nobody.
    Compliance,
}

impl RetentionMode {
    /// S3's name for it.
    pub fn name(self) -> &'static str {
        match self {
            RetentionMode::Governance => "GOVERNANCE",
            RetentionMode::Compliance => "COMPLIANCE",
        }
    }

    /// The reverse of [`RetentionMode::name`].
    pub fn named(name: &str) -> Option<RetentionMode> {
        [RetentionMode::Governance, RetentionMode::Compliance]
            .into_iter()
            .find(|it| it.name() == name)
    }
}

/// The retention that a bucket gives to each new version that comes with none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultRetention {
    /// Its mode.
    pub mode: RetentionMode,
    /// How long it lasts.
    pub period: Period,
}

/// How long a default retention lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Period {
    /// This many times 24 hours.
    Days(u16),
    /// This many years, with as many leap days as they could have.
    Years(u16),
}

impl DefaultRetention {
    /// The retention of a version that is written at this time.
    pub fn starting_at(self, start_ms: u64) -> Retention {
        let days = match self.period {
            Period::Days(days) => u64::from(days),
            Period::Years(years) => u64::from(years) * 365 + u64::from(years).div_ceil(4),
        };
        Retention { mode: self.mode, until_ms: start_ms.saturating_add(days * DAY_MS) }
    }
}
