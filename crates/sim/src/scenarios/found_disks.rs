//! Scenarios of a lost disk that is put back while its server's next incarnation is becoming a
//! voter.

use super::{run, until, wipe};
use crate::check;
use crate::cluster::End;
use crate::trace::counted;

/// The former incarnation still votes until the joint change is over, so it may be elected just
/// before it applies the entry that ends the change, and with it its own membership.
#[test]
fn a_former_incarnation_that_is_elected_steps_down_when_its_removal_commits() {
    run(async |cluster| {
        let changes = || counted("server: changing Raft's membership");
        let leader = cluster.leader().expect("the bucket has been created");
        let lost = (leader + 1) % 3;
        let image = cluster.disk(lost).image();
        wipe(&cluster, lost);
        // The successor is added as a learner, and then the joint change begins.
        until(&cluster, || changes() >= 2).await;
        cluster.stop(lost, End::PowerCut);
        cluster.disk(lost).restore(&image);
        cluster.start(lost);

        until(&cluster, || changes() >= 3).await;
        cluster.sleep(cluster.world.with_rng(|rng| rng.micros(1..=2000))).await;
        cluster.stop(leader, End::Kill);
        cluster.start(leader);
        check::recovers(&cluster).await;
    });
}
