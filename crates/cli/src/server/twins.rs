//! Which of two machines with one id goes on.
//!
//! Their peers stop the one that they heard first, since the other has the later disk. But if that other
//! is not at the server's address, nobody can dial it, and it would count as a failure for good. So it
//! yields to the one that is, which restarts as a server with an old disk. It does so only while its set
//! can spare it, since it may hold writes that few others have, or once it has been told to stop anyway.

use std::time::{Duration, Instant};

use shardwright_net::{Mesh, Namesake};
use shardwright_node::{Node, Stop};
use tokio::time::sleep;

const FIRST_POLL: Duration = Duration::from_millis(50);
const CALL_PAUSE: Duration = Duration::from_millis(250);
/// Twins take each other's connections, so each misses some peers. It goes by what it heard this recently.
const SPARED_WITHIN: Duration = Duration::from_secs(10);
/// How long a machine that has been told to stop waits for its twin to yield instead.
const YIELD_WAIT: Duration = Duration::from_secs(5);

/// Completes if this machine must stop, because a twin answers at the server's address.
pub(super) async fn yield_address(node: &Node, mesh: &Mesh, address: &str) {
    let (mut spared_at, mut has_logged) = (None, false);
    loop {
        spared_at = node.can_be_spared().then(Instant::now).or(spared_at);
        if spared_at.is_some_and(|at| at.elapsed() < SPARED_WITHIN) {
            match mesh.call_own(address).await {
                Some(Namesake::Twin) => return,
                Some(Namesake::Itself) => std::future::pending().await,
                None if std::mem::replace(&mut has_logged, true) => {}
                None => tracing::info!(address, "this server does not reach itself at its address"),
            }
        } else {
            mesh.regain_peers(address);
        }
        sleep(if spared_at.is_some() { CALL_PAUSE } else { FIRST_POLL }).await;
    }
}

/// What the process must do, now that its server has stopped for this reason.
pub(super) async fn reconsider(stop: Stop, mesh: &Mesh, address: &str) -> Stop {
    if stop == Stop::Twin && mesh.outlasts_twin(address, YIELD_WAIT).await {
        return Stop::Restart("a copy of this server has run elsewhere, and is stopping".into());
    }
    stop
}
