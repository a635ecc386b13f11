//! Mix-ups of the volume that holds `index/`.

use std::time::Duration;

use super::tell;
use crate::check;
use crate::client::Client;
use crate::cluster::End;
use crate::faults::IndexFiles;
use crate::trace::counted;

#[test]
fn voters_that_get_each_others_index_stop_and_lose_nothing() {
    tell(async |cluster| {
        Client::new(&cluster).insist(0, || check::put(&cluster)).await;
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
