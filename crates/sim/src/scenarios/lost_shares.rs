//! Scenarios of servers that lose shares, and keep their incarnations.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Error, Loss, LostValue, Name, NodeState, Refusal, Service, ValueName};

use super::lasting::run;
use super::until;
use super::uploads::{key, put, scarce, spilled};
use crate::check::{self, Auditor};
use crate::cluster::{Cluster, End};
use crate::faults::{OldShares, lose_shares};

async fn until_state(cluster: &Cluster, id: usize, state: NodeState) {
    until(cluster, || cluster.own_status(id).is_some_and(|own| own.state == state)).await;
}

async fn restart(cluster: &Arc<Cluster>, id: usize, loses_shares: bool) {
    cluster.stop(id, End::Kill);
    if loses_shares {
        lose_shares(cluster, id, 1.0, &OldShares::new());
    }
    cluster.start(id);
    until_state(cluster, id, NodeState::Up).await;
}

/// Each server is up again before the next is harmed, although the upload has stalled.
async fn a_majority_loses_an_uncommitted_pack(cluster: Arc<Cluster>, while_running: bool) {
    check::recovers(&cluster).await;
    let node = cluster.process(0).expect("it runs").1;
    let upload = spilled(&cluster, &node).await;
    for id in cluster.ids().rev().take(cluster.shape.threshold() + cluster.size() / 12) {
        if while_running {
            lose_shares(&cluster, id, 1.0, &OldShares::new());
            until(&cluster, || cluster.own_status(id).is_some_and(|own| own.damaged_shares > 0))
                .await;
            until_state(&cluster, id, NodeState::Up).await;
        } else {
            restart(&cluster, id, true).await;
        }
    }
    let outcome = upload.finish(put()).await;
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
    let found = node.get(Default::default(), &Name::Key(key()), None).await;
    assert!(matches!(found, Err(Error::Refused(Refusal::NoSuchKey))));
}

#[test]
fn an_upload_is_refused_if_a_majority_has_lost_its_shares_in_turn() {
    for servers in [5, 25] {
        run(servers, scarce(), |cluster| a_majority_loses_an_uncommitted_pack(cluster, false));
    }
}

#[test]
fn an_upload_is_refused_if_running_servers_have_lost_its_shares_in_turn() {
    run(5, scarce(), |cluster| a_majority_loses_an_uncommitted_pack(cluster, true));
}

#[test]
fn an_upload_is_covered_again_after_restarts_and_the_loss_of_a_minority() {
    run(5, scarce(), |cluster| async move {
        check::recovers(&cluster).await;
        let node = cluster.process(0).expect("it runs").1;
        let upload = spilled(&cluster, &node).await;
        for id in 1..5 {
            restart(&cluster, id, id > 2).await;
        }
        upload.finish(put()).await.unwrap();
        Auditor::new(&cluster).audit(&cluster);
    });
}

#[test]
fn a_value_whose_shares_are_gone_is_reported_and_listed() {
    run(5, scarce(), |cluster| async move {
        check::recovers(&cluster).await;
        let node = cluster.process(0).expect("it runs").1;
        spilled(&cluster, &node).await.finish(put()).await.unwrap();
        cluster.sleep(Duration::from_secs(5)).await;
        assert_eq!(node.lost(None).await.unwrap(), Default::default());

        (2..5).for_each(|id| lose_shares(&cluster, id, 1.0, &OldShares::new()));
        until(&cluster, || node.status().lost_packs > 0).await;
        let page = node.lost(None).await.unwrap();
        let is_ours = |value: &&LostValue| matches!(&value.name, ValueName::Object { key: found, .. } if *found == key().key);
        assert_eq!(page.values.iter().find(is_ours).map(|value| value.state), Some(Loss::Gone));
    });
}

/// Two of three servers crash between raising their labels' numbers and noting that. Their disks are
/// then late.
#[test]
fn a_late_disk_is_noticed_although_its_label_is_newer_than_any_that_was_noted() {
    run(3, Default::default(), |cluster| async move {
        check::recovers(&cluster).await;
        let labels = [1, 2].map(|id| {
            cluster.stop(id, End::PowerCut);
            let mut paths = cluster.disk(id).files().into_iter().map(|(path, _)| path);
            let label = paths.find(|path| path.ends_with(".label")).expect("it has a label");
            cluster.disk(id).move_file(&label, "shares/away");
            cluster.server(id).missed_shares = true;
            cluster.start(id);
            (id, label.replace(".label", "0.label"))
        });
        cluster.sleep(Duration::from_secs(5)).await;
        labels.iter().for_each(|(id, label)| cluster.disk(*id).move_file("shares/away", label));
        check::recovers(&cluster).await;
    });
}

/// The same, but the two have started on copies that lie beneath the mount points, and have labels.
#[test]
fn a_late_disk_with_a_newer_label_is_noticed_although_it_hides_a_copy_that_has_one() {
    run(3, Default::default(), |cluster| async move {
        check::recovers(&cluster).await;
        for id in [1, 2] {
            let mut paths = cluster.disk(id).files().into_iter().map(|(path, _)| path);
            let label = paths.find(|path| path.ends_with(".label")).expect("it has a label");
            cluster.server(id).missed_shares = true;
            cluster.disk(id).move_file(&label, &label.replace(".label", "0.label"));
        }
        cluster.sleep(Duration::from_secs(5)).await;
        check::recovers(&cluster).await;
    });
}
