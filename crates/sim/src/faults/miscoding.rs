//! Shares that pass their checksums but are wrong, as if a faulty server had coded them.

use shardwright_api::{Command, Name, Span};
use shardwright_core::model::ids::PackId;
use shardwright_core::model::seal::{Label, Sealed, checksum};
use shardwright_erasure::Level;

use super::Injector;
use super::drives::live_packs;
use super::files::is_own_share_file;
use super::targeted::Stage;
use crate::check::{self, open_shares};
use crate::client::Client;
use crate::cluster::{Cluster, owner};
use crate::history::Request;
use crate::trace::{count, say};

/// Flips a bit of one stored layer, at `offset` modulo its length, and mends its block's checksum.
/// Nothing shows that until a value is read from there, so the server counts as rotten.
pub fn miscode(cluster: &Cluster, id: usize, pack: PackId, layer: Level, offset: usize) {
    miscode_by(cluster, id, pack, layer, offset, &[1]);
}

/// The same, but flips the bits of `errors`, from that offset on.
pub fn miscode_by(
    cluster: &Cluster,
    id: usize,
    pack: PackId,
    layer: Level,
    offset: usize,
    errors: &[u8],
) {
    let disk = cluster.disk(id);
    let right = open_shares(disk.copy(), id).read(pack, layer, 0..usize::MAX);
    let Some(right) = right.filter(|right| !right.bytes.is_empty()) else { return };
    let mut bytes = right.bytes.to_vec();
    (offset..).zip(errors).for_each(|(at, error)| bytes[at % right.bytes.len()] ^= error);
    let wrong = Sealed::new(Label { pack, owner: owner(id), layer }, bytes.into());
    let [right, wrong] = [right, wrong].map(|it| [it.sums, it.bytes].concat());
    for (path, _) in disk.files().into_iter().filter(|(path, _)| is_own_share_file(path, id)) {
        let contents = disk.contents(&path).expect("it is listed");
        let Some(start) = contents.windows(right.len()).position(|it| it == right) else {
            continue;
        };
        say(format_args!("s{id} has layer {layer} of {pack} miscoded, in {path}"));
        count("fault: miscoded share");
        cluster.server(id).rotten = true;
        for (at, (right, wrong)) in (start as u64..).zip(right.iter().zip(&wrong)) {
            let bits = (0..8).filter(|bit| (right ^ wrong) >> bit & 1 == 1);
            bits.for_each(|bit| disk.flip_bit(&path, at, bit));
        }
    }
}

/// Errors that leave a checksum as it was.
pub fn unseen_errors() -> Vec<u8> {
    [&[1], &(checksum(&[1]) ^ checksum(&[0])).to_le_bytes()[..]].concat()
}

/// Changes five bytes of an extent, from `at` on, in a way that no checksum shows. Returns their holder.
#[cfg(test)]
pub fn forge(
    cluster: &Cluster,
    extent: &shardwright_core::model::rows::Extent,
    at: usize,
) -> usize {
    let (span, start) = (cluster.sizes.span(extent.set), extent.offset as usize + at);
    let mut pieces =
        extent.pack.layout(span.shape, extent.pack_len as usize).pieces(start..start + 1);
    let (row, columns) = pieces.next().expect("the byte is in the pack");
    let holder = usize::from(span.server(extent.pack.place(span.shape, row)).0);
    miscode_by(cluster, holder, extent.pack, 0, columns.start, &unseen_errors());
    holder
}

impl Stage<'_> {
    pub(super) async fn miscoded_range(&mut self) {
        let cluster = self.cluster;
        if cluster.has_drives() || cluster.shape.faults() == 0 {
            return;
        }
        let set = self.rng.pick(&cluster.sets());
        let members = self.shuffled(set);
        let put = check::put(cluster);
        let Request::Write(Command::Put { key, .. }) = put.clone() else { unreachable!() };
        Client::new(cluster).retry(members[0], || put.clone()).await;
        self.wait(5000).await;
        let victim = self.rng.pick(&members);
        live_packs(cluster).into_iter().for_each(|pack| miscode(cluster, victim, pack, 0, 0));
        let span = Span::From { first: 0, last: Some(60) };
        for &id in members.iter().rev().take(5) {
            let get = || Request::Get(Name::Key(key.clone()), Some(span));
            Client::new(cluster).retry(id, get).await;
        }
    }
}

impl Injector {
    pub(super) fn miscode_shares(&mut self, mut victims: Vec<usize>) {
        // A share could move to a drive, and so outlast the disk that counts as rotten.
        if self.cluster.has_drives() {
            return;
        }
        self.keep_to_budget(&mut victims);
        for id in victims {
            let shares = open_shares(self.cluster.disk(id).copy(), id);
            let count = self.rng.pick(&[1, 4, 32]);
            for pack in self.rng.sample(shares.packs(), count) {
                let layers = usize::from(shares.level(pack).expect("it is held")) + 1;
                let layer = self.rng.below(layers) as Level;
                let offset = self.rng.below(1 << 24);
                let errors = if offset.is_multiple_of(3) { unseen_errors() } else { vec![1] };
                miscode_by(&self.cluster, id, pack, layer, offset, &errors);
            }
        }
    }
}
