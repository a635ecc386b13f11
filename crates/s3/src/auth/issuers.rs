//! Who is behind a key or a token.
//!
//! A restore can claim any issuer for what it brings. So its own author is stored after that issuer, with
//! a space between, which no id has.

/// The most restores that are remembered for one credential.
const MAX_RESTORERS: usize = 4;
const MAX_ID_CHARACTERS: usize = 128;

/// What to store for a credential that `author` restores.
pub fn restored(claimed: &str, author: &str) -> String {
    let (issuer, mut restorers) = split(claimed);
    restorers.retain(|id| id != author);
    restorers.extend((issuer != author).then(|| author.into()));
    restorers.drain(..restorers.len().saturating_sub(MAX_RESTORERS));
    restorers.insert(0, issuer);
    restorers.join(" ")
}

/// The issuer, and the other keys that have restored it.
pub fn split(stored: &str) -> (String, Vec<String>) {
    let mut ids = stored.split(' ').map(|id| id.chars().take(MAX_ID_CHARACTERS).collect());
    (ids.next().unwrap_or_default(), ids.collect())
}
