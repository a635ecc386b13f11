//! Which servers are in which set.
//!
//! The sets take the server ids in order and without gaps, so their sizes say everything. A set's size
//! is fixed once its id is given out, and stays so after the set is removed.
//!
//! Sets beyond the known ones are taken to be as large as the last. So a server that has yet to hear of
//! a new set can at worst ask the wrong servers for its values. They refuse, and it asks again.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_erasure::Shape;

use crate::model::ids::{Place, ServerId, SetId};

const SERVER_IDS: usize = 1 << u16::BITS;

/// The servers of one set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    /// The set.
    pub set: SetId,
    /// Its lowest server id. The others follow it.
    pub first: ServerId,
    /// Its size.
    pub shape: Shape,
}

impl Span {
    /// The set that a cluster is founded with.
    pub fn first(shape: Shape) -> Span {
        Span { set: SetId::FIRST, first: ServerId(0), shape }
    }

    /// The server at a place.
    pub fn server(self, place: Place) -> ServerId {
        ServerId(self.first.0.wrapping_add(place.0.into()))
    }

    /// Its servers, by place.
    pub fn servers(self) -> impl Iterator<Item = ServerId> + Clone {
        Place::all(self.shape).map(move |place| self.server(place))
    }

    /// Whether a server is one of them.
    pub fn contains(self, server: ServerId) -> bool {
        self.offset(server) < self.shape.servers()
    }

    /// The place of one of them. Any other server gets some place too.
    pub fn place(self, server: ServerId) -> Place {
        self.wrap(self.offset(server))
    }

    /// The server that one of another set asks first. Consecutive servers ask consecutive ones, so
    /// that sets of any sizes spread their requests evenly.
    pub fn counterpart(self, server: ServerId) -> ServerId {
        self.server(self.wrap(server.0.into()))
    }

    fn offset(self, server: ServerId) -> usize {
        server.0.wrapping_sub(self.first.0).into()
    }

    fn wrap(self, index: usize) -> Place {
        Place((index % self.shape.servers()) as u8)
    }
}

/// The sizes of a cluster's sets, by id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>", into = "Vec<u8>")]
pub struct Numbering(Arc<[Shape]>);

impl Numbering {
    /// Every set has this size.
    pub fn uniform(shape: Shape) -> Numbering {
        Numbering([shape].into())
    }

    /// The last set whose size it lists.
    pub fn last(&self) -> Span {
        self.span(SetId((self.0.len() - 1) as u16))
    }

    /// The number of servers in the sets that it lists.
    pub fn servers(&self) -> usize {
        self.0.iter().map(|shape| shape.servers()).sum()
    }

    /// The size of a set.
    pub fn shape(&self, set: SetId) -> Shape {
        self.0[usize::from(set.0).min(self.0.len() - 1)]
    }

    /// Whether there are enough server ids for a set.
    pub fn has_ids_for(&self, set: SetId) -> bool {
        self.servers_before(set) + self.shape(set).servers() <= SERVER_IDS
    }

    /// The servers of a set. One for which there are too few ids gets the last ones.
    pub fn span(&self, set: SetId) -> Span {
        let shape = self.shape(set);
        let first = self.servers_before(set).min(SERVER_IDS - shape.servers());
        Span { set, first: ServerId(first as u16), shape }
    }

    /// The set that a server belongs to.
    pub fn set_of(&self, server: ServerId) -> SetId {
        let (mut set, mut rest) = (0, usize::from(server.0));
        while set + 1 < self.0.len() && rest >= self.0[set].servers() {
            rest -= self.0[set].servers();
            set += 1;
        }
        SetId((set + rest / self.0[set].servers()) as u16)
    }

    /// The servers of that set.
    pub fn span_of(&self, server: ServerId) -> Span {
        self.span(self.set_of(server))
    }

    /// The same sizes, with `set` as the last.
    pub fn through(&self, set: SetId) -> Numbering {
        self.with(set, self.shape(set))
    }

    /// The same sizes before `set`, which is the last and has this shape.
    pub fn with(&self, set: SetId, shape: Shape) -> Numbering {
        Numbering((0..set.0).map(|set| self.shape(SetId(set))).chain([shape]).collect())
    }

    /// Whether the two give the same sizes to all sets up to this one.
    pub fn agrees(&self, other: &Numbering, last: SetId) -> bool {
        (0..=last.0).map(SetId).all(|set| self.shape(set) == other.shape(set))
    }

    /// Whether it lists more sets than another.
    pub fn is_longer_than(&self, other: &Numbering) -> bool {
        self.0.len() > other.0.len()
    }

    fn servers_before(&self, set: SetId) -> usize {
        let listed = &self.0[..self.0.len().min(set.0.into())];
        let others = (usize::from(set.0) - listed.len()) * self.shape(set).servers();
        listed.iter().map(|shape| shape.servers()).sum::<usize>() + others
    }
}

impl TryFrom<Vec<u8>> for Numbering {
    type Error = String;

    fn try_from(sizes: Vec<u8>) -> Result<Numbering, String> {
        if !(1..=SERVER_IDS).contains(&sizes.iter().map(|&size| usize::from(size)).sum()) {
            return Err(format!("a cluster has from 1 to {SERVER_IDS} servers"));
        }
        let shapes = sizes.into_iter().map(|size| Shape::new(size.into()));
        shapes.collect::<Result<_, _>>().map(Numbering).map_err(|error| error.to_string())
    }
}

impl From<Numbering> for Vec<u8> {
    fn from(numbering: Numbering) -> Vec<u8> {
        numbering.0.iter().map(|shape| shape.servers() as u8).collect()
    }
}

impl fmt::Display for Numbering {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", Vec::from(self.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sets_of_any_sizes_take_every_id_once() {
        for sizes in [vec![1], vec![25], vec![3, 5, 9], vec![171, 1, 3, 3, 25]] {
            let numbering = Numbering::try_from(sizes).unwrap();
            let mut ids = (0..=u16::MAX).map(ServerId);
            for set in (0..=u16::MAX).map(SetId).take_while(|&set| numbering.has_ids_for(set)) {
                let span = numbering.span(set);
                for (server, place) in span.servers().zip(Place::all(span.shape)) {
                    assert_eq!(Some(server), ids.next());
                    assert_eq!((numbering.span_of(server), span.place(server)), (span, place));
                    assert!(span.contains(server));
                }
                assert!(!span.contains(ServerId(span.first.0.wrapping_sub(1))));
            }
            assert!(ids.count() < numbering.last().shape.servers());
        }
    }

    #[test]
    fn impossible_sizes_are_refused() {
        for sizes in [vec![], vec![3, 4], vec![3, 0], vec![173], vec![171; 384]] {
            assert!(Numbering::try_from(sizes).is_err());
        }
    }
}
