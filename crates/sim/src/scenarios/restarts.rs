//! Scenarios of disks that are rolled back or mounted late, at the worst moment.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Name, Service};
use shardwright_core::model::ids::Owner;
use shardwright_env::DiskImage;
use shardwright_node::Settings;
use shardwright_store::note;

use super::lasting::{end_disk_stalls, follower, run, with_and_without_trust};
use super::{until, wipe};
use crate::client::Client;
use crate::cluster::{Cluster, End, owner};
use crate::faults::replace_disk;
use crate::history::{Answer, Request};
use crate::network::{LANES, Link};
use crate::{Flaw, check};

/// Every lane between two groups of servers, in both directions.
pub(super) fn links_between(some: &[usize], others: &[usize]) -> Vec<Link> {
    let pairs = some.iter().flat_map(|&a| others.iter().flat_map(move |&b| [(a, b), (b, a)]));
    pairs.flat_map(|(from, to)| LANES.map(|lane| Link { from, to, lane })).collect()
}

fn run_on_five<F: Future<Output = ()> + Send + 'static>(
    settings: Settings,
    scenario: fn(Arc<Cluster>) -> F,
) {
    with_and_without_trust(settings).into_iter().for_each(|settings| run(5, settings, scenario));
}

/// One disk is old, and nobody is out of reach for as long as the silence limit. The candidate's
/// quorum is not complete when the old disk restarts, so the old leader can still confirm that it leads.
/// It has to name a bare majority for that, unless the flaw is planted, which shows that the script works.
#[test]
fn a_vote_that_an_old_disk_has_forgotten_does_not_elect_a_leader() {
    // With rarer pings, even an election of two rounds is too short a silence for anyone to notice.
    run_on_five(Settings { ping_ms: 700, ..Settings::default() }, |cluster| async move {
        end_disk_stalls(&cluster);
        cluster.sleep(Duration::from_secs(3)).await;
        let leader = cluster.leader().expect("a leader");
        let [loyal, candidate, forgetful, late] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
        let process = |id| cluster.process(id).expect("it runs");
        let term = |id| cluster.term(id);
        let old_term = term(leader);

        // The leader is paused and cut off, and only the candidate can reach a majority.
        cluster.world.pause(process(leader).0);
        let from_rest = links_between(&[leader, loyal], &[candidate, forgetful, late]);
        cluster.network.cut(&from_rest);
        let from_late = links_between(&[forgetful], &[late]);
        cluster.network.cut(&from_late);
        let image = cluster.disk(forgetful).image();
        let deadline = cluster.world.now() + Duration::from_secs(60);
        while term(candidate) == old_term {
            assert!(cluster.world.now() < deadline, "the scenario does not go as scripted");
            // No frame arrives as soon as this.
            cluster.sleep(Duration::from_micros(100)).await;
        }

        // It gets one vote. Its request for the other is held up, and it is paused in its turn.
        cluster.network.stall(&links_between(&[candidate], &[late]));
        until(&cluster, || term(forgetful) > old_term).await;
        cluster.sleep(Duration::from_millis(100)).await;
        cluster.world.pause(process(candidate).0);
        let from_candidate = links_between(&[forgetful], &[candidate]);
        cluster.network.cut(&from_candidate);

        // The others follow the old leader again, or they would begin an inquiry that
        // ends its term. Then the voter comes back without its vote, and follows too.
        cluster.stop(forgetful, End::Kill);
        replace_disk(&cluster, forgetful, &image);
        let from_holders = links_between(&[leader, loyal], &[candidate]);
        cluster.network.cut(&from_holders);
        cluster.network.heal(&from_rest);
        cluster.world.resume(process(leader).0);
        let follows = |id| process(id).1.status().leader == Some(leader as u16);
        Client::new(&cluster).retry(leader, || Request::Buckets).await;
        until(&cluster, || follows(loyal) && follows(late)).await;
        cluster.start(forgetful);
        until(&cluster, || follows(forgetful)).await;
        // The term of that naming is the candidate's own, so no later term protects the write.
        let namings = u64::from(!Flaw::CountForgottenVote.is_planted());
        assert_eq!(term(leader), old_term + namings, "the scenario does not go as scripted");

        // It helps to commit a write that the late one misses.
        let from_leader = links_between(&[leader, loyal], &[late]);
        cluster.network.cut(&from_leader);
        let put = check::put(&cluster);
        let Request::Write(Command::Put { key, .. }) = put.clone() else { unreachable!() };
        // The named majority has lost a member, so another must be named, which takes the silence limit.
        let patience = Duration::from_secs(3) + cluster.settings.silence_limit() * namings as u32;
        let answer = Client::prompt(&cluster).ask(leader, put, patience).await;
        assert!(matches!(answer, Answer::Written(_)), "the write got {answer:?}");
        until(&cluster, || process(late).1.status().leader.is_none()).await;

        // The request arrives, and the candidate has three votes from logs that lack the write.
        // It would be dropped as too old if the candidate's next pings overtook it.
        cluster.network.stall(&[]);
        until(&cluster, || term(late) > old_term).await;
        cluster.world.resume(process(candidate).0);
        cluster.sleep(Duration::from_millis(100)).await;
        assert_eq!(term(late), old_term + 1, "the scenario does not go as scripted");
        assert_ne!(process(candidate).1.status().leader, Some(candidate as u16), "it was elected");

        cluster.network.heal(&[from_holders, from_candidate, from_late, from_leader].concat());
        Client::new(&cluster).retry(late, || Request::Get(Name::Key(key.clone()), None)).await;
        check::linearizable(&cluster);
        check::recovers(&cluster).await;
    });
}

#[cfg(feature = "flaws")]
#[test]
fn counting_a_forgotten_vote_is_caught() {
    let scenario = a_vote_that_an_old_disk_has_forgotten_does_not_elect_a_leader;
    super::fails_with(Flaw::CountForgottenVote, "it was elected", scenario);
}

/// After a power cut, the only two voters that remember a write get their volumes two seconds late.
/// Had they been switched off for that long instead, they would have been waited for.
#[test]
fn an_old_disk_does_not_outvote_volumes_that_are_a_moment_late() {
    run_on_five(Settings::default(), |cluster| async move {
        let leader = cluster.leader().expect("a leader");
        let [holder, forgetful, away @ ..] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
        away.into_iter().for_each(|id| cluster.stop(id, End::Kill));
        cluster.sleep(Duration::from_secs(3)).await;
        let old_copy = cluster.disk(forgetful).image();
        let put = check::put(&cluster);
        let Request::Write(Command::Put { key, .. }) = put.clone() else { unreachable!() };
        Client::new(&cluster).retry(leader, || put.clone()).await;

        cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
        replace_disk(&cluster, forgetful, &old_copy);
        let volumes = [leader, holder].map(|id| (id, cluster.disk(id).image()));
        volumes.iter().for_each(|(id, _)| cluster.disk(*id).restore(&DiskImage::default()));
        cluster.ids().for_each(|id| cluster.start(id));
        cluster.sleep(Duration::from_secs(2)).await;
        assert_eq!(cluster.leader(), None, "a leader was elected without the write");
        for (id, volume) in volumes {
            cluster.stop(id, End::Kill);
            cluster.disk(id).restore(&volume);
            cluster.start(id);
        }
        Client::new(&cluster).retry(away[0], || Request::Get(Name::Key(key.clone()), None)).await;
        check::linearizable(&cluster);
    });
}

/// The server starts on an empty mount point. Then a volume is mounted there that it must not touch.
fn a_late_volume_is_left_alone(cluster_id: u64, version: u8) {
    super::run(move |cluster| async move {
        let late = follower(&cluster);
        let from_peers = links_between(&[late], &[(late + 1) % 3, (late + 2) % 3]);
        cluster.network.cut(&from_peers);
        wipe(&cluster, late);
        cluster.sleep(Duration::from_millis(300)).await;

        let (disk, writer) = (cluster.disk(late), Owner { cluster: cluster_id, ..owner(late) });
        note::save(&disk, writer, "identity", &version).expect("a sound disk");
        cluster.server(late).may_stop = true;
        cluster.network.heal(&from_peers);
        cluster.sleep(Duration::from_secs(5)).await;
        assert_eq!(note::load(&disk, writer, "identity").ok(), Some(Some(version)));
    });
}

#[test]
fn a_late_volume_of_another_cluster_is_not_overwritten_by_a_rejoin() {
    a_late_volume_is_left_alone(2, 1);
}

#[test]
fn a_late_volume_of_another_version_is_not_overwritten_by_a_rejoin() {
    a_late_volume_is_left_alone(1, u8::MAX);
}
