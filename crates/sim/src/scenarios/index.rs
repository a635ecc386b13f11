//! Mix-ups of the volume that holds `index/`.

use std::time::Duration;

use shardwright_core::model::ids::ServerId;
use shardwright_env::{Disk, DiskImage};

use super::run;
use crate::check;
use crate::client::Client;
use crate::cluster::End;
use crate::faults::{IndexFiles, replace_disk};
use crate::trace::counted;

#[test]
fn voters_that_get_each_others_index_stop_and_lose_nothing() {
    run(async |cluster| {
        Client::new(&cluster).retry(0, || check::put(&cluster)).await;
        cluster.sleep(Duration::from_secs(7)).await;
        cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
        let own: Vec<_> = cluster.ids().map(|id| IndexFiles::of(&cluster.disk(id))).collect();
        let wrong = |id: usize| &own[(id + 1) % own.len()];
        for id in cluster.ids() {
            wrong(id).mount_on(&cluster.disk(id));
            cluster.server(id).may_stop = true;
            cluster.start(id);
        }
        cluster.sleep(Duration::from_secs(5)).await;
        assert!(counted("stop: fatal") >= 3);
        for id in cluster.ids() {
            cluster.stop(id, End::Kill);
            assert!(IndexFiles::of(&cluster.disk(id)) == *wrong(id), "server {id} changed it");
            own[id].mount_on(&cluster.disk(id));
            cluster.start(id);
        }
        check::recovers(&cluster).await;
        assert!(
            cluster.ids().all(|id| cluster.own_status(id).is_some_and(|it| it.incarnation == 1))
        );
    });
}

/// It could not finish a rejoin, and would use up an incarnation at each attempt.
#[test]
fn a_voter_that_has_only_anothers_index_does_not_ask_to_rejoin() {
    run(async |cluster| {
        cluster.stop(2, End::PowerCut);
        replace_disk(&cluster, 2, &DiskImage::default());
        cluster.disk(2).create_dir("index").unwrap();
        let wrong = IndexFiles::of(&cluster.disk(1));
        wrong.mount_on(&cluster.disk(2));
        cluster.server(2).may_stop = true;
        cluster.start(2);
        cluster.sleep(Duration::from_secs(10)).await;
        assert!(counted("stop: fatal") > 0 && IndexFiles::of(&cluster.disk(2)) == wrong);
        assert_eq!(cluster.meta().unwrap().member(ServerId(2)).unwrap().incarnation.0, 1);
    });
}
