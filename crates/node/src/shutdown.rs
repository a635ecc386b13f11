//! Graceful shutdown, which clients should not notice.
//!
//! Safety does not depend on it: whatever was acknowledged is durable, and a server may die at any
//! step. It only saves the peers from waiting for a timeout. A server that is *leaving* still
//! answers every request, so that a set which needs it can finish its work. But its peers treat it
//! as they do a slow server: it is sent no shares, and is used neither as a relay nor as the
//! leader.

use std::time::Duration;

use shardwright_core::policy::health::Work;
use shardwright_runtime::rpc::peers::Presence;

use crate::node::Node;

const POLL: Duration = Duration::from_millis(10);
/// A leader that has not transferred its leadership in this time leaves it to an election.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(2);
/// The time allowed for the last ping to arrive, and for requests that crossed it to be answered.
const GONE_WAIT: Duration = Duration::from_millis(100);

impl Node {
    /// Starts failing health checks, and asks the peers to stop using this server. Returns once
    /// `stop_notice_ms` has passed and, if this server led, it has tried to transfer the
    /// leadership.
    pub async fn give_notice(&self) {
        let (env, peers) = (&self.context.env, &self.context.peers);
        peers.announce(Presence::Leaving);
        let Some(server) = self.server.get() else { return };
        let hand_over = async {
            let leads = || server.order.voter().is_some_and(|voter| voter.is_leader());
            while leads() && peers.any(Work::Optional).is_some() {
                env.sleep(POLL).await;
            }
        };
        let notice = env.sleep(Duration::from_millis(self.context.settings.stop_notice_ms));
        futures::join!(notice, env.timeout(HAND_OVER_TIMEOUT, hand_over));
    }

    /// Says whether this server's port is open, or it still has requests from there. While it does, its
    /// set is not [removed](crate::closing).
    pub fn set_has_clients(&self, has_clients: bool) {
        self.context.has_clients.set(has_clients);
    }

    /// Returns once this server's set is about to be removed, and it has been failing its health checks
    /// for `stop_notice_ms`. Its port should then close.
    pub async fn until_closing(&self) {
        self.context.is_closing.wait(|&is_closing| is_closing.then_some(())).await;
        self.context.env.sleep(Duration::from_millis(self.context.settings.stop_notice_ms)).await;
    }

    /// Returns once that drain has been called off.
    pub async fn until_kept(&self) {
        self.context.is_closing.wait(|&is_closing| (!is_closing).then_some(())).await;
    }

    /// Tells the peers to count this server as down. The process should end when this returns.
    pub async fn announce_gone(&self) {
        self.context.peers.announce(Presence::Gone);
        self.context.env.sleep(GONE_WAIT).await;
    }
}
