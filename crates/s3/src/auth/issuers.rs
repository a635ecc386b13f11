//! Who is behind a key or a token.
//!
//! A restore can claim any issuer for what it brings. So its own author is stored after that issuer, with
//! a space between, which no id has. Only the name of a recovery has one.

use shardwright_api::Credential;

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
    let first = match stored.strip_prefix(Credential::RECOVERY) {
        Some(rest) if rest.is_empty() || rest.starts_with(' ') => Credential::RECOVERY,
        _ => stored.split(' ').next().unwrap_or_default(),
    };
    let bounded = |id: &str| id.chars().take(MAX_ID_CHARACTERS).collect();
    (bounded(first), stored[first.len()..].split(' ').skip(1).map(bounded).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recovery_stays_one_issuer_through_a_restore() {
        let stored = restored(Credential::RECOVERY, "KEY");
        assert_eq!(split(&stored), ("cluster recover".into(), vec!["KEY".into()]));
    }
}
