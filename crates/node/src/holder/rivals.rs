//! Refusing other bytes under the id of a pack that is held.
//!
//! A store skips the layers that it has, and their sender is told that they are stored. That is wrong
//! if the sender is a gateway that has been resumed from a snapshot, and uses an id again.

use std::collections::BTreeMap;

use shardwright_core::model::ids::PackId;
use shardwright_erasure::Level;
use shardwright_runtime::rpc::message::Reply;
use shardwright_store::{Delivery, ShareStore};

use super::queue::Sender;

/// The pack of each delivery, or `None` for one that must be refused.
pub(super) struct Sifted(Vec<Option<PackId>>);

/// Removes the deliveries that differ from what the store holds, or from an earlier one of them. It
/// waits for the disk only if a layer is delivered again, which is rare.
pub(super) fn sift(store: &ShareStore, deliveries: &mut Vec<Delivery>) -> Sifted {
    let (mut sifted, mut coming) = (Vec::new(), BTreeMap::<PackId, Vec<&Delivery>>::new());
    for delivery @ &Delivery { pack, first_layer, ref layers } in &*deliveries {
        let (held, earlier) = (store.level(pack), coming.entry(pack).or_default());
        let agrees = layers.iter().zip(first_layer..=Level::MAX).all(|(sealed, layer)| {
            let stored = (Some(layer) <= held).then(|| store.read(pack, layer, 0..usize::MAX));
            let sent = earlier
                .iter()
                .filter_map(|it| it.layers.get(usize::from(layer.checked_sub(it.first_layer)?)));
            sent.chain(&stored.flatten()).all(|other| other.bytes == sealed.bytes)
        });
        earlier.extend(agrees.then_some(delivery));
        sifted.push(agrees.then_some(pack));
    }
    let mut packs = sifted.iter();
    deliveries.retain(|_| packs.next().is_some_and(Option::is_some));
    Sifted(sifted)
}

impl Sifted {
    /// Refuses the senders of the deliveries that were removed. Returns the others, and their packs.
    pub(super) fn refuse(self, senders: Vec<Sender>) -> (Vec<PackId>, Vec<Sender>) {
        let keep = |(pack, sender): (Option<PackId>, Sender)| {
            let Some(pack) = pack else {
                sender.reply(Reply::Refused);
                return None;
            };
            Some((pack, sender))
        };
        self.0.into_iter().zip(senders).filter_map(keep).unzip()
    }
}

#[cfg(test)]
mod tests {
    use shardwright_core::model::ids::{Owner, ServerId};
    use shardwright_core::model::seal::{Label, Sealed};
    use shardwright_env::MemoryDisk;
    use shardwright_store::ShareOptions;

    use super::*;

    const OWNER: Owner = Owner { cluster: 1, server: ServerId(0) };

    fn delivery(number: u32, layers: &[&'static str]) -> Delivery {
        let pack = PackId { number, ..PackId::FIRST };
        let seal = |(&text, layer): (&&'static str, _)| {
            Sealed::new(Label { pack, owner: OWNER, layer }, text.into())
        };
        Delivery { pack, first_layer: 0, layers: layers.iter().zip(0..).map(seal).collect() }
    }

    #[test]
    fn a_share_may_come_again_or_grow_but_not_change() {
        let store =
            ShareStore::open(MemoryDisk::new(0).shared(), OWNER, 0, ShareOptions::default())
                .unwrap();
        store.append(&[delivery(0, &["held", "upper"])]).unwrap();
        let (mut deliveries, expected): (Vec<_>, Vec<_>) = [
            (delivery(0, &["held"]), true),
            (delivery(0, &["held", "upper", "more"]), true),
            (delivery(0, &["hel"]), false),
            (delivery(0, &["held", "other"]), false),
            (delivery(1, &["new"]), true),
            (delivery(1, &["other"]), false),
            (delivery(1, &["new"]), true),
        ]
        .into_iter()
        .unzip();
        let Sifted(packs) = sift(&store, &mut deliveries);
        assert_eq!(Vec::from_iter(packs.iter().map(Option::is_some)), expected);
        assert!(deliveries.iter().map(|it| it.pack).eq(packs.into_iter().flatten()));
    }
}
