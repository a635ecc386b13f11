//! Servers that are asked to stop, and tell their peers before they go.

use futures::future::join_all;

use super::Injector;
use crate::cluster::End;
use crate::trace::say;

impl Injector {
    /// All at once, as when a rack is shut down, or in turn, as in an upgrade.
    pub(super) async fn stop_gracefully(&mut self, victims: &[usize]) {
        let is_rolling = self.rng.chance(0.5);
        let mut stops = Vec::new();
        for &id in victims {
            let stop = self.fork().stop_one(id);
            if !is_rolling {
                stops.push(stop);
            } else if self.cluster.world.now() < self.until {
                stop.await;
            }
        }
        join_all(stops).await;
    }

    /// Stops one server gracefully. Any other fault may end the process before it has told its
    /// peers.
    async fn stop_one(mut self, id: usize) {
        let Some((pid, node)) = self.cluster.process(id) else { return };
        say(format_args!("s{id} is asked to stop"));
        let (world, last_requests) = (self.cluster.world.clone(), self.rng.millis(1..=2000));
        let left = self.cluster.world.call(pid, async move {
            node.give_notice().await;
            world.sleep(pid, last_requests).await;
            node.announce_gone().await;
        });
        if left.await.is_some() && self.cluster.process(id).is_some_and(|(now, _)| now == pid) {
            self.tally("graceful stop", &[id]);
            self.outage(&[id], End::Kill, |_, _| {}).await;
        }
    }
}
