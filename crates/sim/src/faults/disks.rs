//! What happens to disks: they are replaced, fill up, and rot.

use shardwright_env::DiskImage;

use super::Injector;
use crate::cluster::Cluster;
use crate::trace::{count, say};

/// Replaces a server's disk by an image, while it is down.
pub fn replace_disk(cluster: &Cluster, id: usize, image: &DiskImage) {
    let mut server = cluster.server(id);
    server.disk.restore(image);
    server.lose_disk();
    server.rotten = false;
    server.forgotten = None;
}

impl Injector {
    pub(super) async fn fill_disks(&mut self, victims: &[usize]) {
        self.tally("full disk", victims);
        for &id in victims {
            self.cluster.server(id).may_stop = true;
            self.cluster.server(id).disk_failures += 1;
            let used_bytes = self.cluster.disk(id).used_bytes();
            self.cluster.limit_disk(id, used_bytes + self.rng.spread(0..=20_000));
        }
        self.linger(8000).await;
        for &id in victims {
            self.cluster.disk(id).set_capacity(None);
            self.cluster.server(id).disk_failures -= 1;
        }
    }

    pub(super) fn rot(&mut self, id: usize) {
        let disk = self.cluster.disk(id);
        for _ in 0..self.rng.spread(1..=6) {
            let Some((path, len)) = self.rng.try_pick(&disk.files()) else { return };
            let flip = (len > 0 && self.rng.chance(0.8))
                .then(|| (self.rng.within(0..=len - 1), self.rng.below(8) as u8));
            say(format_args!("s{id} rots: {path} {flip:?}"));
            count(if flip.is_some() { "fault: flipped bit" } else { "fault: lost file" });
            self.cluster.server(id).rotten = true;
            if path.contains("raft/") {
                // This damage may be, or may come to be, in the log's last frame.
                self.cluster.note_rotten_log(id);
            }
            match flip {
                Some((offset, bit)) => disk.flip_bit(&path, offset, bit),
                None => disk.lose_file(&path),
            }
        }
    }
}
