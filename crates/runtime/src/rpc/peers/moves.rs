//! The servers that are not where the configuration says, as far as this one knows.
//!
//! The catalog has them all, but a server that has lost its disk must find its peers to get the
//! catalog. They can still find it, so they tell it.

use std::time::Duration;

use shardwright_core::model::catalog::Address;
use shardwright_core::model::ids::ServerId;
use shardwright_env::Lane;

use super::Peers;
use crate::rpc::message::{Body, Moves};

/// After a peer has been heard for this long, a dial that fails is not due to an outage.
const HEARD_TIME: Duration = Duration::from_secs(5);

impl Peers {
    /// All the moves that this server knows of.
    pub fn moves(&self) -> Moves {
        self.moves.lock().clone()
    }

    /// Takes note of a move, unless a later machine of that server is known. It shuts out the
    /// earlier ones, but is dialled only if it is confirmed. Only the catalog knows the order of two
    /// moves of one machine, so only it `overrules` a confirmed address.
    pub fn note_move(&self, server: ServerId, address: &Address, overrules: bool) {
        let mut moves = self.moves.lock();
        let is_confirmed = address.standing.is_confirmed();
        let is_news = moves.get(&server).is_none_or(|known| {
            let is_better = is_confirmed && (overrules || !known.standing.is_confirmed());
            address.cert_version > known.cert_version
                || address.cert_version == known.cert_version && is_better
        });
        if is_news && server != self.identity.me {
            self.network.supersede(server, address.cert_version);
            if is_confirmed {
                self.network.locate(server, &address.at);
            }
            moves.insert(server, address.clone());
        }
    }

    /// Tells a server of those moves that its configuration may lack, and of this server's `own`.
    pub fn tell_of_moves(&self, to: ServerId, own: Option<Address>) {
        let mut moves = self.moves();
        moves.extend(own.map(|own| (self.identity.me, own)));
        moves.retain(|&server, it| it.standing.is_confirmed() && self.is_needed_at(to, server));
        if !moves.is_empty() {
            self.send(to, Lane::Order, Body::Moves(moves));
        }
    }

    pub(super) fn told_of_moves(&self, from: ServerId, moves: Moves) {
        let is_needed = |server| self.is_needed_at(self.identity.me, server);
        for (&server, address) in &moves {
            if !is_needed(from) || !is_needed(server) {
                continue;
            }
            if address.standing.has_moved() {
                self.note_move(server, address, false);
            } else if server == from && self.is_misconfigured(from) {
                self.network.locate(from, &address.at);
            }
        }
    }

    /// Whether this server's address for a peer is wrong, since it answers pings and cannot be dialled.
    /// That peer may have had another address from its very first start, which is no move.
    fn is_misconfigured(&self, peer: ServerId) -> bool {
        self.heard_for(peer, |_| true).is_some_and(|time| time >= HEARD_TIME)
            && self.network.fails_to_dial(peer)
    }

    /// Whether the server `at` must be able to find this `server` without a catalog.
    fn is_needed_at(&self, at: ServerId, server: ServerId) -> bool {
        self.set_of(server) == self.set_of(at) || self.seat().lets_vote(self.set_of(server))
    }

    /// Whether this server's configuration names another.
    pub fn is_configured(&self, server: ServerId) -> bool {
        [self.seating.configured, self.identity.set()].contains(&self.set_of(server))
    }
}
