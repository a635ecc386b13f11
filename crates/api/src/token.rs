//! Tokens: credentials for clients that cannot sign. They are replicated, so this is a stored format.
//!
//! A token carries its own [`Terms`] and serial number, signed with a key that all servers have. So
//! a server checks one without holding or looking up anything about it, except whether its number is
//! among the [`RevokedTokens`]. The voters keep a [`TokenRecord`] of each only so that it can be listed.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Grant, Secret, WriteClass};

/// The most tokens that may exist at once. This bounds [`RevokedTokens`], which every server holds.
pub const MAX_TOKENS: u64 = 200_000;
/// A key that is limited to some buckets issues no token for one that has this many.
pub const MAX_BUCKET_TOKENS: usize = 1000;
/// The most tokens in one page of a listing.
pub const TOKENS_PER_PAGE: usize = 1000;
const ID_PREFIX: &str = "TOKEN";
const PLACEHOLDER_PREFIX: &str = "placeholder-";
const ONE_TERM_PREFIX: &str = "term-";

/// Tokens are numbered 1, 2, 3… as they are issued. No number is used twice.
pub type TokenSerial = u64;
/// In a write's id, a number from this one on stands for an access key. No token's is so high.
pub const FIRST_KEY_SERIAL: TokenSerial = 1 << 63;

/// The public name of a token. It is as long as an access key's id.
pub fn token_id(serial: TokenSerial) -> String {
    format!("{ID_PREFIX}{serial:015}")
}

/// The reverse of [`token_id`]. It is `None` for the id of any access key.
pub fn token_serial(id: &str) -> Option<TokenSerial> {
    let digits = id.strip_prefix(ID_PREFIX).filter(|digits| digits.len() >= 15)?;
    digits.parse().ok()
}

impl Secret {
    /// A key that, from level 12, signs tokens only until the next election. Earlier releases made keys that
    /// sign for good, and their logs must replay so.
    pub fn for_one_term(random_text: &str) -> Secret {
        Secret(format!("{ONE_TERM_PREFIX}{random_text}"))
    }

    /// Whether it is [such a key](Secret::for_one_term).
    pub fn is_for_one_term(&self) -> bool {
        self.0.starts_with(ONE_TERM_PREFIX)
    }

    /// A key that signs nothing. It holds the place of those that a restore has yet to bring.
    pub fn as_placeholder(&self) -> Secret {
        Secret(format!("{PLACEHOLDER_PREFIX}{}", self.0))
    }

    /// Whether it is [such a key](Secret::as_placeholder).
    pub fn is_placeholder(&self) -> bool {
        self.0.starts_with(PLACEHOLDER_PREFIX)
    }
}

/// What a token allows, and until when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// What it allows.
    pub grant: Grant,
    /// The class of all its writes. Without one, each request's kind and size decide.
    pub class: Option<WriteClass>,
    /// When it stops working, in milliseconds since 1970.
    pub expires_ms: Option<u64>,
}

/// What the voters keep of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRecord {
    /// What it is for, as its creator described it.
    pub label: String,
    /// When it was made, in milliseconds since 1970.
    pub created_ms: u64,
    /// The id of the key that issued it.
    pub issuer: String,
    /// What it allows.
    pub terms: Terms,
}

/// The serial numbers of all revoked tokens, as ranges. A range may also cover tokens that have
/// expired.
///
/// Two ranges are joined once no token lies between them. So there is at most one range more than
/// there are tokens, however many have been revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u64>", into = "Vec<u64>")]
pub struct RevokedTokens {
    /// The start and the end of each range in turn, strictly increasing.
    bounds: Vec<TokenSerial>,
}

impl RevokedTokens {
    /// Whether the set has this number.
    pub fn contains(&self, serial: TokenSerial) -> bool {
        self.bounds.partition_point(|&bound| bound <= serial) % 2 == 1
    }

    /// Whether it has all these numbers.
    pub fn covers(&self, serials: &Range<TokenSerial>) -> bool {
        let next = self.bounds.partition_point(|&bound| bound <= serials.start);
        next % 2 == 1 && serials.end <= self.bounds[next]
    }

    /// Its ranges, in order.
    pub fn iter(&self) -> impl Iterator<Item = Range<TokenSerial>> {
        self.bounds.as_chunks().0.iter().map(|&[start, end]| start..end)
    }

    /// Adds a range of numbers, which must not be empty.
    pub fn insert(&mut self, range: Range<TokenSerial>) {
        self.set(range, true);
    }

    /// Takes out a range of numbers, which must not be empty.
    pub fn remove(&mut self, range: Range<TokenSerial>) {
        self.set(range, false);
    }

    fn set(&mut self, Range { start, end }: Range<TokenSerial>, is_in: bool) {
        assert!(start < end, "only a range with some number in it is revoked");
        let first = self.bounds.partition_point(|&bound| bound < start);
        let last = self.bounds.partition_point(|&bound| bound <= end);
        // An odd count of earlier bounds means that an existing range already reaches that far.
        let differs = |bounds: usize| (bounds % 2 == 1) != is_in;
        let new = [differs(first).then_some(start), differs(last).then_some(end)];
        self.bounds.splice(first..last, new.into_iter().flatten());
    }

    /// The numbers between two neighbouring ranges, if `serial` is one of them.
    pub fn gap_around(&self, serial: TokenSerial) -> Option<Range<TokenSerial>> {
        let next = self.bounds.partition_point(|&bound| bound <= serial);
        let gap = self.bounds[next.checked_sub(1)?]..*self.bounds.get(next)?;
        (next % 2 == 0).then_some(gap)
    }

    /// How many ranges it has.
    pub fn ranges(&self) -> usize {
        self.bounds.len() / 2
    }
}

/// The set is encoded as the distances between its bounds, most of which take one byte.
impl From<RevokedTokens> for Vec<u64> {
    fn from(RevokedTokens { mut bounds }: RevokedTokens) -> Vec<u64> {
        let mut previous = 0;
        for bound in &mut bounds {
            let distance = *bound - previous;
            previous = *bound;
            *bound = distance;
        }
        bounds
    }
}

impl TryFrom<Vec<u64>> for RevokedTokens {
    type Error = &'static str;

    fn try_from(mut bounds: Vec<u64>) -> Result<RevokedTokens, &'static str> {
        let mut previous = 0u64;
        for bound in &mut bounds {
            previous = previous.checked_add(*bound).ok_or("a serial number is too large")?;
            *bound = previous;
        }
        let is_sound = bounds.len().is_multiple_of(2) && bounds.is_sorted_by(|a, b| a < b);
        is_sound.then_some(RevokedTokens { bounds }).ok_or("these are not the bounds of ranges")
    }
}
