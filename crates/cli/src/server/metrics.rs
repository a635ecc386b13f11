//! A server's metrics: the node's, and those that only a real process has.

use std::sync::Arc;

use prometheus::IntGauge;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use shardwright_net::Mesh;
use shardwright_node::Node;

use super::certificates::Certificates;

pub async fn gather(
    node: Arc<Node>,
    mesh: Arc<Mesh>,
    certificates: Certificates,
) -> Vec<MetricFamily> {
    let peers = IntGauge::new("shardwright_peer_connections", "Open connections to other servers.");
    let peers = peers.expect("the name is valid");
    peers.set(mesh.connections() as i64);
    let mut families = node.bucket_metrics().await;
    families.extend(node.metrics().into_iter().chain(peers.collect()));
    families.extend(certificates.metrics());
    #[cfg(target_os = "linux")]
    families.extend(prometheus::process_collector::ProcessCollector::for_self().collect());
    families
}
