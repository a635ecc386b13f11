//! Ordinary random runs, whose clients also use a bucket with versions, locks and a rule for old versions.
//! The audits of durability and of space count each version as live.

use shardwright_api::{LifecycleRule, Lifetime, NoncurrentRule};

use super::expiry::insist_on_rule;
use super::seeds::{each_seed, passes};
use crate::Options;
use crate::check::ARCHIVE;

#[test]
fn no_version_is_lost_and_no_lock_is_broken_whatever_fails() {
    play(Options::default());
}

fn play(options: Options) {
    let mut removed = 0;
    each_seed(60, |seed| {
        let counts = passes(seed, options, async move |plan, cluster| {
            cluster.oracle.lock().has_archive = true;
            let noncurrent = Some(NoncurrentRule { lifetime: Lifetime::Seconds(2), newer: 0 });
            let rule = LifecycleRule { is_enabled: seed % 2 == 0, noncurrent, ..<_>::default() };
            let _rule = cluster.world.launch(insist_on_rule(cluster.clone(), ARCHIVE, rule));
            plan.play(cluster).await;
        });
        removed += counts.get("check: noncurrent versions removed").copied().unwrap_or(0);
    });
    assert!(removed > 100, "only {removed} versions were removed");
}

#[cfg(feature = "flaws")]
#[test]
fn losing_a_locked_version_is_caught() {
    use crate::Flaw::{ExpireLockedVersions, UnlockWhenOverwritten};
    let unlocked = || play(Options { flaw: Some(UnlockWhenOverwritten), ..Options::default() });
    super::fails_with(UnlockWhenOverwritten, "not linearizable", unlocked);
    let expired = || play(Options { flaw: Some(ExpireLockedVersions), ..Options::default() });
    super::fails_with(ExpireLockedVersions, "not linearizable", expired);
}
