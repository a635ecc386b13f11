//! What a run must satisfy. A check that fails panics, with the name of its kind before a colon.

mod archive;
mod durability;
mod expiries;
mod liveness;
mod model;
mod oracle;
mod positions;
mod progress;
mod registers;
mod settled;
mod waiters;

pub use self::archive::{ARCHIVE, lock_of};
pub use self::durability::{Auditor, Holdings, open_shares};
pub use self::liveness::{put, put_of, recovers, refuses, serves, serves_without};
use self::model::Model;
pub use self::oracle::Oracle;
pub use self::progress::{MAJORITY_LIMIT, writes_within};
pub use self::waiters::Waiters;
use crate::cluster::Cluster;

/// Checks that the clients' history is linearizable.
pub fn linearizable(cluster: &Cluster) {
    let (oracle, mut history) = (cluster.oracle.lock(), cluster.history.lock());
    let expiries = expiries::requests(&oracle, &history);
    history.extend(expiries.into_iter().chain(expiries::of_versions(&oracle)));
    let model = Model::replay(&oracle.order, oracle.forgotten_before);
    let verdict =
        positions::check(&model, &history).and_then(|effects| registers::check(&history, &effects));
    if let Err(why) = verdict {
        panic!("not linearizable: {why}");
    }
}
