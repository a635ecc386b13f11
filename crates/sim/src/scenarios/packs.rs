//! Scenarios of how many writes share a pack.

use super::admission::put;
use super::floods::{behind, get, offer, prepare};
use super::lasting::run_on_sizes;
use crate::cluster::Cluster;
use crate::history::Value;

const PUTS: u64 = 3000;

fn packs_of(cluster: &Cluster, id: usize) -> f64 {
    let metrics = cluster.process(id).expect("it runs").1.metrics();
    let covers = metrics.iter().filter(|it| it.name().ends_with("_covers_total"));
    let by_level = covers.filter(|it| !it.name().contains("late")).flat_map(|it| it.get_metric());
    by_level.map(|it| it.get_counter().get_value()).sum()
}

/// The packs that the first server makes of one second's small values, on processors that seem so full.
async fn packs_at(cluster: &Cluster, crowding: f64, first_seed: u64) -> f64 {
    cluster.ids().for_each(|id| cluster.server(id).timing.lock().crowding = crowding);
    let value = |number| Value { seed: first_seed + number, size: 100 };
    let before = packs_of(cluster, 0);
    for stored in offer(cluster, (PUTS, 1), |it| put(cluster, 0, value(it), false)).await {
        stored.unwrap();
    }
    for number in (0..PUTS).step_by(100) {
        get(cluster, number, value(number), 0..100).await.unwrap();
    }
    packs_of(cluster, 0) - before
}

#[test]
fn a_busy_gateway_makes_fewer_packs_on_full_processors() {
    run_on_sizes(&[(25, 1)], behind(1000), |cluster| async move {
        prepare(&cluster, 0, 0).await;
        let roomy = packs_at(&cluster, 0.0, 0).await;
        let crowded = packs_at(&cluster, 1.0, PUTS).await;
        assert!(roomy < PUTS as f64 / 3.0, "{roomy} packs");
        assert!(crowded < 0.75 * roomy, "{crowded} packs, against {roomy} with room");
    });
}
