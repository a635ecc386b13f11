//! Moves whose bytes are dispersed as they arrive, but that take effect only once all have been verified.
//! If they are dropped before, their packs are freed as those of an abandoned upload are.

use bytes::Bytes;
use shardwright_api::{Error, Result};
use shardwright_core::model::contents::LiveExtent;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::record::NewPack;
use shardwright_core::policy::room::Purpose;
use shardwright_env::Lane;

use super::pack::{Packed, PendingWrite, Writes};
use super::session::Ticket;
use super::{Gateway, Ordered};

/// Each names its value, so this bounds the size of a record.
const MOVES_IN_BATCH: usize = 32;

#[derive(Default)]
pub(crate) struct StagedMoves(Vec<(Ticket, Vec<NewPack>, Writes)>);

impl StagedMoves {
    pub(crate) async fn add(&mut self, gateway: &Gateway, copy: (LiveExtent, Bytes)) -> Result<()> {
        gateway.order.room().check_write(false)?;
        let env = &gateway.context.env;
        if self.0.last().is_none_or(|(_, packs, _)| packs.len() == MOVES_IN_BATCH) {
            let ticket = async {
                gateway.ticket(gateway.place(Purpose::Upkeep).await, 0).await.ok_or_else(not_stored)
            };
            let writes = Writes { all: Vec::new(), checksums: Vec::new() };
            self.0.push((gateway.in_time(ticket).await?, Vec::new(), writes));
        }
        let (ticket, packs, staged) = self.0.last_mut().expect("there is one now");
        let (set, id) = (ticket.set, PackId { batch: ticket.id, number: packs.len() as u32 });
        let level = gateway.context.peers.level();
        let Packed { pack, mut writes } =
            env.blocking(move || Packed::new(vec![PendingWrite::moving(copy, level)])).await;
        let (rank, started) = (gateway.rank_of_pack(Lane::Background, &pack.bytes), env.now());
        let covered =
            gateway.in_time(gateway.cover_pack(set, id, &pack, Purpose::Upkeep, rank, &|_| ()));
        let covered = covered.await?.map_err(|_| not_stored())?;
        gateway.have_verified(set, id, &covered, env.since(started)).await?;
        writes.all.iter_mut().flat_map(|it| &mut it.slices).for_each(|it| it.number = id.number);
        packs.push(covered);
        staged.all.extend(writes.all);
        staged.checksums.extend(writes.checksums);
        Ok(())
    }

    pub(crate) async fn commit(self, gateway: &Gateway) -> Result<()> {
        for (ticket, mut packs, writes) in self.0 {
            let ordered = gateway.in_time(gateway.order_batch(&ticket, &mut packs, &writes));
            if let Ordered::Uncovered(_) = ordered.await? {
                return Err(not_stored());
            }
        }
        Ok(())
    }
}

fn not_stored() -> Error {
    Error::Unavailable("too few servers have kept the value's shares: send it again".into())
}
