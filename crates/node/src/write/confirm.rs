//! Renewing the covers of a batch after a server has retracted its acknowledgements.
//!
//! Every server retracts when it starts, and nearly always still has its shares. So the gateway asks
//! the set what it holds, and proposes the same batch with new covers. No byte is sent again.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use shardwright_core::model::ids::{PackId, SetId};
use shardwright_core::model::record::{Cover, NewPack};
use shardwright_core::model::set::Holding;
use shardwright_env::Lane;
use shardwright_runtime::rpc::message::{MAX_LISTED_PACKS, Reply, Request};
use shardwright_runtime::rpc::peers::Responder;

use super::session::Ticket;
use super::{Gateway, WRITE_OVERHEAD_BYTES};

/// How long to wait for a server of another set before asking a second one, and how long to wait in
/// all. That server may itself wait a second for its peers.
const FOREIGN_HEDGE: Duration = Duration::from_millis(300);
const FOREIGN_WAIT: Duration = Duration::from_secs(2);

impl Gateway {
    /// Gives a batch's packs covers that are valid now. Returns the numbers of the packs that have
    /// too few shares left for that, or `None` if the batch's set has not answered.
    pub(super) async fn renew_covers(
        &self,
        ticket: &Ticket,
        packs: &mut [NewPack],
    ) -> Option<Vec<u32>> {
        let mut numbered: Vec<_> = (0..).zip(packs).collect();
        let mut uncovered = Vec::new();
        for chunk in numbered.chunks_mut(MAX_LISTED_PACKS) {
            let id = |number| PackId { batch: ticket.id, number };
            let old =
                chunk.iter().map(|(number, pack)| (id(*number), pack.cover.clone())).collect();
            let renewed = match ticket.set == self.context.identity.set() {
                true => self.confirm(old).await,
                false => self.confirm_in(ticket.set, old).await?,
            };
            for ((number, pack), cover) in chunk.iter_mut().zip(renewed) {
                match cover {
                    Some(cover) => pack.cover = cover,
                    None => uncovered.push(*number),
                }
            }
        }
        Some(uncovered)
    }

    async fn confirm_in(
        &self,
        set: SetId,
        old: Vec<(PackId, Cover)>,
    ) -> Option<Vec<Option<Cover>>> {
        let (peers, request) = (&self.context.peers, || Request::Confirm(old.clone()));
        let take = |reply| match reply {
            Reply::Confirm(covers) if covers.len() == old.len() => Some(covers),
            _ => None,
        };
        let contacts = peers.contacts(set, None, self.order.leader());
        let asked = peers.ask_any(contacts, (Lane::Write, request), FOREIGN_HEDGE, take);
        self.context.env.timeout(FOREIGN_WAIT, asked).await?
    }

    /// Confirms covers in this server's set, for a gateway of another set.
    pub(crate) fn confirm_for(self: &Arc<Self>, old: Vec<(PackId, Cover)>, responder: Responder) {
        let permit = self.forwarded.try_reserve((old.len() as u64 + 1) * WRITE_OVERHEAD_BYTES);
        let Some(permit) = permit.filter(|_| old.len() <= MAX_LISTED_PACKS) else {
            return responder.reply(Reply::Refused);
        };
        let gateway = self.clone();
        self.context.env.spawn(async move {
            let covers = gateway.context.env.timeout(FOREIGN_WAIT, gateway.confirm(old)).await;
            responder.reply(covers.map_or(Reply::Refused, Reply::Confirm));
            drop(permit);
        });
    }

    /// A new cover for each of these packs of this server's set, if it still has one.
    async fn confirm(&self, old: Vec<(PackId, Cover)>) -> Vec<Option<Cover>> {
        tracing::debug!("a server has retracted its acknowledgements, so covers are confirmed");
        // Read the state before asking. A server that loses a share after it has answered then
        // retracts at a later index than the new cover's, which invalidates that cover.
        let set_view = self.order.current().await;
        let ids: Vec<_> = old.iter().map(|&(id, _)| id).collect();
        let mut holdings = vec![vec![Holding::Unknown; set_view.span.shape.servers()]; old.len()];
        let mut replies = self.context.peers.ask_own_set(|| Request::Levels(ids.clone()));
        loop {
            let set_health = self.context.peers.set_health();
            let renew = |((_, cover), of_pack): (&(_, Cover), &Vec<_>)| {
                set_view.renew(cover, of_pack).filter(|renewed| !set_health.is_doubtful(renewed))
            };
            let covers: Vec<_> = old.iter().zip(&holdings).map(renew).collect();
            if covers.iter().all(Option::is_some) {
                return covers;
            }
            match replies.next().await {
                Some((place, Reply::Levels { incarnation, levels, .. }))
                    if incarnation == set_view.set.members[place].incarnation =>
                {
                    for (of_pack, level) in holdings.iter_mut().zip(levels) {
                        of_pack[place] = Holding::Known(level);
                    }
                }
                Some(_) => {}
                None => return covers,
            }
        }
    }
}
