//! Scenarios in which the bodies of uploads share the servers' inbound links with the shares.

use std::time::Duration;

use futures::future::{Either, join, join_all, select};
use shardwright_api::{Asking, Client, Command, Condition, Result, Service, WriteClass};

use super::floods::{behind, beside_an_encoder, gateway, key, offer, prepare};
use super::lasting::run_on_sizes;
use super::small_requests::timed;
use crate::cluster::Cluster;
use crate::history::Value;

const VALUE_BYTES: u64 = 300_000;
/// Links of this rate take as long for such a value as those of 100 Mbit/s do for 1 MB.
const LINK_MBIT: u64 = 30;
/// The most that five such servers store in a second.
const PEAK: u64 = 23;
/// A connection has this much on the link at a time, so that all get equal parts of it.
const WINDOW_BYTES: usize = 8 << 10;

/// One attempt, whose body crosses the link once it is asked for, or after a second.
async fn send(cluster: &Cluster, value: Value, class: WriteClass, asking: Asking) -> Result<()> {
    let through = gateway(cluster, value.seed);
    let node = cluster.process(through).expect("it runs").1;
    let mut upload = node.upload_as(Client::default(), Some(value.size), Some(class)).await?;
    let patience = Box::pin(cluster.sleep(Duration::from_secs(1)));
    let has_crossed = match select(upload.wait_unread(asking), patience).await {
        Either::Left((invitation, _)) => invitation.map(|()| false)?,
        Either::Right(((), invitation)) => {
            let send_unasked = async {
                for _ in 0..value.size / WINDOW_BYTES as u64 {
                    cluster.sleep(cluster.network.carry_to(through, WINDOW_BYTES)).await;
                }
            };
            join(invitation, send_unasked).await.0.map(|()| true)?
        }
    };
    let mut notice_at = cluster.world.now() + Duration::from_millis(25);
    for piece in value.bytes().chunks(WINDOW_BYTES) {
        let time = (!has_crossed).then(|| cluster.network.carry_to(through, piece.len()));
        let arrives_at = cluster.world.now() + time.unwrap_or_default();
        while notice_at < arrives_at {
            cluster.sleep(notice_at.saturating_sub(cluster.world.now())).await;
            upload.on_stall().await?;
            notice_at = cluster.world.now() + Duration::from_millis(250);
        }
        cluster.sleep(arrives_at.saturating_sub(cluster.world.now())).await;
        upload.push(piece.to_vec().into()).await?;
    }
    let (key, attributes) = (key(value), value.attributes());
    upload.finish(Command::Put { key, attributes, condition: Condition::Always }).await.map(drop)
}

/// Makes five attempts with growing pauses, as boto3 does. Returns when one succeeded.
async fn put_as_an_sdk(cluster: &Cluster, seed: u64) -> Option<Duration> {
    for attempt in 0..5 {
        let asking = if attempt < 2 { Asking::FewTimes } else { Asking::LastTimes };
        let value = Value { seed: seed % 100, size: VALUE_BYTES };
        if send(cluster, value, WriteClass::Live, asking).await.is_ok() {
            return Some(cluster.world.now());
        }
        cluster.sleep(cluster.world.with_rng(|rng| rng.millis(0..=1000 << attempt))).await;
    }
    None
}

#[test]
fn sdks_that_offer_twice_the_peak_have_most_of_it_stored() {
    const SECONDS: u64 = 20;
    run_on_sizes(&[(5, 2)], behind(LINK_MBIT), |cluster| async move {
        prepare(&cluster, 0, 0).await;
        let began = cluster.world.now();
        let puts = offer(&cluster, (2 * PEAK, SECONDS), |seed| put_as_an_sdk(&cluster, seed));
        let ends = beside_an_encoder(&cluster, (SECONDS, Duration::from_secs(2)), puts).await;
        let stored_in = |part| {
            ends.iter().flatten().filter(|&&at| (at - began).as_secs() / 5 == part).count() as u64
        };
        let stored = [1, 2, 3, 4].map(stored_in);
        assert!(
            stored.iter().all(|&it| it >= 5 * PEAK * 3 / 4),
            "{stored:?} are stored in each 5 s"
        );
    });
}

#[test]
fn an_import_that_begins_on_a_quiet_set_only_waits() {
    run_on_sizes(&[(5, 2)], behind(LINK_MBIT), |cluster| async move {
        prepare(&cluster, 0, 0).await;
        let import = |seed| {
            send(&cluster, Value { seed, size: VALUE_BYTES }, WriteClass::Bulk, Asking::FewTimes)
        };
        let encode = async {
            cluster.sleep(Duration::from_secs(2)).await;
            beside_an_encoder(&cluster, (12, Duration::from_secs(2)), async {}).await
        };
        let (outcomes, ()) = futures::join!(join_all((0..300).map(import)), encode);
        assert!(outcomes.iter().all(Result::is_ok), "the import gets {outcomes:?}");
    });
}

/// The kernel takes all of so small a body, unless the server holds bodies back when its connection begins. Each
/// client gives an attempt 3 s, and makes three.
#[test]
fn clients_that_repeat_small_bodies_unasked_have_most_of_the_peak_stored() {
    const SMALL_BYTES: u64 = 64 << 10;
    const SMALL_PEAK: u64 = PEAK * VALUE_BYTES / SMALL_BYTES;
    run_on_sizes(&[(5, 2)], behind(LINK_MBIT), |cluster| async move {
        prepare(&cluster, 0, 0).await;
        let (cluster, began) = (&*cluster, cluster.world.now());
        let attempt = |seed| async move {
            let (through, value) = (gateway(cluster, seed), Value { seed, size: SMALL_BYTES });
            let node = cluster.process(through).expect("it runs").1;
            let carry = async |windows| {
                for _ in 0..windows {
                    cluster.sleep(cluster.network.carry_to(through, WINDOW_BYTES)).await;
                }
            };
            let windows = SMALL_BYTES / WINDOW_BYTES as u64;
            let (asking, unasked) = match node.holds_bodies_back() {
                true => (Asking::HeldBack, 1),
                false => (Asking::Never, windows),
            };
            carry(1).await;
            let mut upload = node.upload(Client::default(), Some(value.size)).await?;
            join(upload.wait_unread(asking), carry(unasked - 1)).await.0?;
            carry(windows - unasked).await;
            upload.push(value.bytes()).await?;
            let (key, attributes) = (key(value), value.attributes());
            upload.finish(Command::Put { key, attributes, condition: Condition::Always }).await
        };
        let insist = |seed| async move {
            for _ in 0..3 {
                let patience = Box::pin(cluster.sleep(Duration::from_secs(3)));
                if let Either::Left((Ok(_), _)) = select(Box::pin(attempt(seed)), patience).await {
                    return Some((cluster.world.now() - began).as_secs());
                }
            }
            None
        };
        let ends = offer(cluster, (2 * SMALL_PEAK, 10), insist).await;
        let stored = ends.iter().flatten().filter(|&at| (5..10).contains(at)).count() as u64;
        assert!(stored >= 5 * SMALL_PEAK * 3 / 4, "{stored} are stored in the last 5 s");
    })
}

/// Each declares 8 MB, is asked for it, and sends nothing.
#[test]
fn uploads_that_send_nothing_leave_the_link_to_others() {
    const SECONDS: u64 = 10;
    run_on_sizes(&[(3, 1)], behind(50), |cluster| async move {
        prepare(&cluster, 0, 0).await;
        let cluster = &*cluster;
        let idle = |number: u64| async move {
            let node = cluster.process(gateway(cluster, number)).expect("it runs").1;
            let client = Client::default().with(Some(&format!("key {}", number % 20)), None);
            let mut upload = node.upload_as(client, Some(8 << 20), Some(WriteClass::Live)).await?;
            upload.wait_unread(Asking::FewTimes).await?;
            upload.on_stall().await.map(|_| upload)
        };
        let put = |seed| {
            let value = Value { seed, size: VALUE_BYTES };
            timed(cluster, send(cluster, value, WriteClass::Live, Asking::FewTimes))
        };
        let burst = join_all((0..30).map(idle));
        let (_, _, times) = futures::join!(
            burst,
            offer(cluster, (15, SECONDS), idle),
            offer(cluster, (2, SECONDS), put)
        );
        let mut times = times.into_iter().collect::<Result<Vec<_>>>().expect("a put fails");
        times.sort();
        assert!(times[times.len() / 2] < Duration::from_secs(1), "the puts take {times:.1?}");
    });
}
