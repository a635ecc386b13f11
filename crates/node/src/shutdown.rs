//! Stopping in a way that clients do not notice.
//!
//! Safety needs none of this: whatever was acknowledged is durable, and a server may die at any
//! step. It only spares the others from finding out the hard way. A server that is *leaving* still
//! does all that it is asked, so that a set which needs it can finish its requests. But like a
//! slow one it is sent no shares, relays for nobody, and does not lead.

use std::time::Duration;

use shardwright_runtime::rpc::peers::{Peers, Presence};

use crate::node::Node;

const POLL: Duration = Duration::from_millis(10);
/// A leader that has found no heir by now leaves it to an election.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(2);
/// For the last ping to arrive, and for the requests that crossed it to be answered.
const GONE_WAIT: Duration = Duration::from_millis(100);

impl Node {
    /// Fails health checks, and asks the others to do without this server. Returns when they have
    /// had their notice, and another server leads.
    pub async fn give_notice(&self) {
        let (env, peers) = (&self.context.env, &self.context.peers);
        peers.announce(Presence::Leaving);
        let Some(server) = self.server.get() else { return };
        let hand_over = async {
            let leads = || server.order.voter().is_some_and(|voter| voter.is_leader());
            while leads() && peers.any(Peers::is_healthy).is_some() {
                env.sleep(POLL).await;
            }
        };
        let notice = env.sleep(Duration::from_millis(self.context.settings.stop_notice_ms));
        futures::join!(notice, env.timeout(HAND_OVER_TIMEOUT, hand_over));
    }

    /// Has the others count this server as down. The process should end when this returns.
    pub async fn announce_gone(&self) {
        self.context.peers.announce(Presence::Gone);
        self.context.env.sleep(GONE_WAIT).await;
    }
}
