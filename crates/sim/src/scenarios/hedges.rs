//! Clients that hedge, while servers stall and crash. Each write has deletes and overwrites of its key close
//! behind it, so a copy that took effect late or twice would show.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_api::{Command, Condition, Key, Name};
use shardwright_node::Settings;

use super::lasting::run_on_sizes;
use crate::check;
use crate::client::{Ids, PERMANENT_BUCKET, Steered};
use crate::cluster::{Cluster, End};
use crate::history::{Request, Value};
use crate::rng::SimRng;
use crate::trace::counted;

const RUN: Duration = Duration::from_secs(8);

/// Two clients of different fronts share each key.
async fn keep_asking(cluster: &Cluster, front: &Steered, name: &str, ids: &Ids, until: Duration) {
    let mut rng = cluster.world.with_rng(SimRng::fork);
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: name.into() };
    while cluster.world.now() < until {
        let value = Value { seed: rng.below(1 << 60) as u64, size: 1 + rng.below(2000) as u64 };
        let put = |condition| {
            Request::Write(Command::Put {
                key: key.clone(),
                attributes: value.attributes(),
                condition,
            })
        };
        let request = match rng.below(8) {
            0 | 1 => put(Condition::Always),
            2 => put(Condition::Absent),
            3 | 4 => {
                Request::Write(Command::Delete { key: key.clone(), condition: Condition::Always })
            }
            _ => Request::Get(Name::Key(key.clone()), None),
        };
        front.ask(name, request, ids).await;
        cluster.sleep(rng.millis(1..=30)).await;
    }
}

/// One server at a time stalls, or now and then crashes. It may be the leader.
async fn keep_stalling(cluster: &Arc<Cluster>, until: Duration) {
    let mut rng = cluster.world.with_rng(SimRng::fork);
    while cluster.world.now() < until {
        cluster.sleep(rng.millis(100..=600)).await;
        let id = rng.below(cluster.ids().len());
        let Some((pid, _)) = cluster.process(id) else { continue };
        cluster.world.pause(pid);
        cluster.sleep(rng.millis(50..=500)).await;
        cluster.world.resume(pid);
        if rng.chance(0.1) {
            cluster.stop(id, End::Kill);
            cluster.start(id);
        }
    }
}

#[cfg(feature = "flaws")]
#[test]
fn passing_on_a_refusal_while_a_copy_is_in_doubt_is_caught() {
    let scenario = a_hedged_write_happens_once_and_undoes_no_later_one;
    super::fails_with(crate::Flaw::LetRefusalWin, "not linearizable", scenario);
}

#[test]
fn a_hedged_write_happens_once_and_undoes_no_later_one() {
    run_on_sizes(&[(3, 4), (5, 4)], Settings::default(), |cluster| async move {
        let (fronts, ids) = ([(); 2].map(|()| Steered::new(&cluster)), Ids::default());
        let until = cluster.world.now() + RUN;
        let clients = fronts.iter().flat_map(|front| {
            ["a.ts", "b.ts", "c.ts", "d.m3u8"]
                .map(|key| keep_asking(&cluster, front, key, &ids, until))
        });
        join(join_all(Vec::from_iter(clients)), keep_stalling(&cluster, until)).await;
        // The copies that were held up arrive meanwhile.
        cluster.sleep(Duration::from_secs(5)).await;
        check::recovers(&cluster).await;
        check::linearizable(&cluster);

        let counts = fronts.each_ref().map(|front| front.steering.counts());
        let won: u64 = counts.iter().map(|it| it.won_hedges.load(Ordering::Relaxed)).sum();
        let referred: u64 = counts.iter().map(|it| it.referrals.load(Ordering::Relaxed)).sum();
        let late = counted("steered: a copy has ended after its client left it");
        assert!(won > 0 && referred > 0 && late > 0, "{won} won, {referred} referred, {late} late");
    });
}
