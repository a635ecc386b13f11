//! Targeted schedules that strike the holders of a pack which other servers have missed.

use std::time::Duration;

use futures::future::join;
use shardwright_env::Lane;

use super::shares::{OldShares, copy_shares, lose_shares};
use super::targeted::Stage;
use crate::check;
use crate::client::Client;
use crate::cluster::End;
use crate::network::{Link, one_way};
use crate::trace::say;

/// Long enough for a repair that first asks a helper which cannot answer.
const REPAIR_LIMIT: Duration = Duration::from_secs(20);
/// Long enough for a server to restart and say that it is up.
const UPLOAD_PAUSE: Duration = Duration::from_secs(4);
/// Repairs are held up for this long after a claim, or they would make it true before any audit.
const AUDIT_WAIT: Duration = Duration::from_secs(1);

/// The roles of a set's servers in a write.
struct Roles {
    gateway: usize,
    /// The links that would bring shares to up to F servers. They are cut.
    cut: Vec<Link>,
    /// Up to F of the other servers, each with a copy of its shares from before the write. They keep
    /// those, so that there is little to repair.
    victims: Vec<(usize, OldShares)>,
}

impl Stage<'_> {
    pub(super) async fn stuck_repairs(&mut self) {
        let cluster = self.cluster;
        let set = self.rng.pick(&cluster.sets());
        let Some(roles) = self.withhold_shares(set, &[Lane::Write, Lane::Background]) else {
            return;
        };
        self.write(roles.gateway).await;
        self.lose_newest_shares(&roles);
        let deadline = cluster.world.now() + REPAIR_LIMIT;
        while roles.victims.iter().any(|&(id, _)| cluster.is_harmed(id))
            && cluster.world.now() < deadline
        {
            cluster.sleep(Duration::from_millis(100)).await;
        }
        cluster.sleep(AUDIT_WAIT).await;
        cluster.network.heal(&roles.cut);
        self.all_are_up().await;
    }

    pub(super) async fn stalled_upload(&mut self) {
        let cluster = self.cluster;
        let set = self.rng.pick(&cluster.sets());
        let Some(roles) = self.withhold_shares(set, &[Lane::Write]) else { return };
        let put = check::put_of(cluster, 2 * cluster.settings.pack_bytes);
        let mut client = Client::hesitant(cluster, UPLOAD_PAUSE);
        let repairs = self.links_to(&Vec::from_iter(cluster.ids()), &[Lane::Background]);
        let harm = async {
            cluster.sleep(UPLOAD_PAUSE / 4).await;
            self.lose_newest_shares(&roles);
            cluster.sleep(UPLOAD_PAUSE * 3 / 4).await;
            cluster.network.cut(&repairs);
        };
        join(client.ask(roles.gateway, put, 2 * UPLOAD_PAUSE), harm).await;
        cluster.sleep(AUDIT_WAIT).await;
        cluster.network.heal(&[repairs, roles.cut].concat());
        self.all_are_up().await;
    }

    pub(super) async fn unheard_of_session(&mut self) {
        let cluster = self.cluster;
        // A voter drops nothing until it has a checkpoint.
        cluster.sleep(Duration::from_secs(6)).await;
        let Some(roles) = self.withhold_shares(0, &[Lane::Write]) else { return };
        cluster.stop(roles.gateway, End::Kill);
        cluster.start(roles.gateway);
        self.write(roles.gateway).await;
        cluster.members(0).for_each(|id| cluster.stop(id, End::PowerCut));
        cluster.network.heal(&roles.cut);
        roles.victims.iter().for_each(|&(id, _)| cluster.start(id));
        // Even a share of a batch that cannot commit is kept for a second.
        cluster.sleep(Duration::from_secs(2) + AUDIT_WAIT).await;
        cluster.members(0).for_each(|id| cluster.start(id));
        self.all_are_up().await;
    }

    /// Gives out the roles in a set, and cuts these lanes to the servers that are to get no shares.
    fn withhold_shares(&mut self, set: usize, lanes: &[Lane]) -> Option<Roles> {
        let cluster = self.cluster;
        let faults = usize::from(cluster.shape.faults());
        if faults == 0 {
            return None;
        }
        let mut members = self.shuffled(set);
        let gateway = members.pop()?;
        let deprived = members.split_off(members.len() - 1 - self.rng.below(faults));
        members.truncate(1 + self.rng.below(faults));
        say(format_args!("{deprived:?} get no shares, and {members:?} are the victims"));
        let cut = self.links_to(&deprived, lanes);
        cluster.network.cut(&cut);
        let victims = members.into_iter().map(|id| (id, copy_shares(cluster, id))).collect();
        Some(Roles { gateway, cut, victims })
    }

    fn links_to(&self, servers: &[usize], lanes: &[Lane]) -> Vec<Link> {
        let mut links = one_way(&Vec::from_iter(self.cluster.ids()), servers);
        links.retain(|link| lanes.contains(&link.lane));
        links
    }

    fn lose_newest_shares(&self, roles: &Roles) {
        for &(id, ref copy) in &roles.victims {
            self.cluster.stop(id, End::Kill);
            lose_shares(self.cluster, id, 1.0, copy);
            self.cluster.start(id);
        }
    }
}
