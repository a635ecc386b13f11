//! Guessing that a redundant encoder has been stopped, and has cut a segment short.
//!
//! The voters replace such a *stub* when the whole segment comes. By then its readers would have had
//! a clean end, and their caches would keep it. The only measure at hand is the segment before it.
//! A wrong guess costs time: it changes which upload is ordered first, and how soon caches ask again.

use shardwright_api::{Command, Content, Grantee, Key, Name, Standing};
use shardwright_consensus::order::Order;
use shardwright_core::model::rows::Value;
use shardwright_runtime::context::Context;

/// Whether an encoder's put has fewer frames than the segment with the number before its own.
pub(crate) async fn is_short(order: &Order, command: &Command) -> bool {
    let Some((own, before)) = comparison(command) else { return false };
    let contest = order.ask(Name::Key(before)).await.ok().and_then(|value| value.contest);
    contest.is_some_and(|before| own.is_stub_of(before.content()))
}

/// Whether a value that is being read may yet be replaced as a stub.
pub(crate) async fn standing(
    context: &Context,
    order: &Order,
    name: &Name,
    value: &Value,
) -> Standing {
    let (Some(contest), Name::Key(Key { bucket, key })) = (&value.contest, name) else {
        return Standing::Settled;
    };
    let own =
        contest.standing(context.peers.time().latest_ms.saturating_sub(value.info.modified_ms));
    let Some(key) = (own == Standing::Unconfirmed).then(|| predecessor(key)).flatten() else {
        return own;
    };
    let before = Name::Key(Key { bucket: bucket.clone(), key });
    let before = match order.voter() {
        Some(voter) => voter.guess(&before).map(|(_, value)| value),
        None => Box::pin(order.ask(before)).await.ok(),
    };
    match before.and_then(|before| before.contest) {
        Some(before) if contest.content().is_stub_of(before.content()) => Standing::Stub,
        _ => own,
    }
}

fn comparison(command: &Command) -> Option<(Content, Key)> {
    let Command::Limited { by: Grantee::Encoder(_, content), .. } = command else { return None };
    let Key { bucket, key } = command.key()?;
    Some((**content, Key { bucket: bucket.clone(), key: predecessor(key)? }))
}

/// The key with one less in the last number before its extension.
fn predecessor(key: &str) -> Option<String> {
    let stem = key.rsplit_once('.').map_or(key, |(stem, _)| stem);
    let numbered = stem.trim_end_matches(|it: char| !it.is_ascii_digit());
    let start = numbered.trim_end_matches(|it: char| it.is_ascii_digit());
    let (digits, end) = (&numbered[start.len()..], &key[numbered.len()..]);
    let width = if digits.starts_with('0') { digits.len() } else { 0 };
    let number = digits.parse::<u64>().ok()?.checked_sub(1)?;
    Some(format!("{start}{number:0width$}{end}"))
}

#[cfg(test)]
mod tests {
    use super::predecessor;

    #[test]
    fn a_predecessor_keeps_its_padding_and_all_other_numbers() {
        for (key, expected) in [
            ("720p/10.m4s", Some("720p/9.m4s")),
            ("chunk-stream1-00100.mp4", Some("chunk-stream1-00099.mp4")),
            ("é7é", Some("é6é")),
            ("0.ts", None),
            ("init.mp4", None),
        ] {
            assert_eq!(predecessor(key).as_deref(), expected);
        }
    }
}
