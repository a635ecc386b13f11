//! One value on its way in. If it fits in a pack, it joins a batch when it is complete. If not, it
//! becomes a batch of its own, whose packs are dispersed as they fill and ordered by one record.

use std::collections::VecDeque;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use shardwright_api::{Command, Error, Position, Result, Upload};
use shardwright_core::ids::PackId;
use shardwright_core::record::{Action, NewPack, Slice, Write};
use shardwright_core::session::Outcome;
use tokio::sync::oneshot;

use super::Gateway;
use super::session::Ticket;
use crate::budget::Reservation;
use crate::message::Purpose;

/// How many of a large value's packs may be on their way while the next one fills.
const PARTS_IN_FLIGHT: usize = 2;

pub(crate) struct Incoming {
    gateway: Arc<Gateway>,
    memory: Reservation,
    /// What has not been sent yet: never more than a pack.
    pieces: Vec<Bytes>,
    len: usize,
    large: Option<Large>,
}

struct Large {
    ticket: Ticket,
    covered: Vec<NewPack>,
    dispersing: VecDeque<oneshot::Receiver<Result<NewPack>>>,
}

impl Incoming {
    pub(super) fn new(gateway: Arc<Gateway>, memory: Reservation) -> Incoming {
        Incoming { gateway, memory, pieces: Vec::new(), len: 0, large: None }
    }

    async fn send_part(&mut self) -> Result<()> {
        let gateway = self.gateway.clone();
        let large = match &mut self.large {
            Some(large) => large,
            none => {
                let ticket = gateway.sessions.ticket().await;
                none.insert(Large { ticket, covered: Vec::new(), dispersing: VecDeque::new() })
            }
        };
        large.settle(PARTS_IN_FLIGHT - 1).await?;
        let queued = gateway.backlog.enter(self.len);
        let slot = gateway.values.slot().await;
        drop(queued);
        let part = (large.covered.len() + large.dispersing.len()) as u32;
        let id = PackId { batch: large.ticket.id, part };
        let pack = Bytes::from(std::mem::take(&mut self.pieces).concat());
        self.len = 0;
        let (done, covered) = oneshot::channel();
        large.dispersing.push_back(covered);
        self.gateway.context.host.spawn(async move {
            let _ = done.send(gateway.in_time(gateway.cover(id, &pack, Purpose::Write)).await);
            drop(slot);
        });
        Ok(())
    }

    async fn commit(mut self, command: Command) -> Result<Position> {
        let gateway = self.gateway.clone();
        if self.large.is_none() {
            let batcher = if self.len == 0 { &gateway.bare } else { &gateway.values };
            let queued = (self.len > 0).then(|| gateway.backlog.enter(self.len));
            return batcher.write(command, self.pieces, self.memory, queued).await;
        }
        self.send_part().await?;
        let mut large = self.large.expect("a part has been sent");
        large.settle(0).await?;
        let whole = |(pack, part): (&NewPack, u32)| Slice {
            part,
            offset: 0,
            len: pack.len,
            checksum: pack.checksum,
        };
        let write = Write {
            action: Action::Client(command),
            slices: large.covered.iter().zip(0..).map(whole).collect(),
        };
        match gateway.order(&large.ticket, large.covered, vec![write]).await? {
            Outcome::Applied(results) => Ok(results[0]?),
            // The bytes are gone from memory, so only the client can try again.
            Outcome::Uncovered => {
                Err(Error::Unavailable("a disk was lost during the upload".into()))
            }
        }
    }
}

impl Large {
    /// Waits until at most `in_flight` packs are still on their way.
    async fn settle(&mut self, in_flight: usize) -> Result<()> {
        while self.dispersing.len() > in_flight {
            let covered = self.dispersing.pop_front().expect("there is one").await;
            self.covered
                .push(covered.map_err(|_| Error::Unavailable("the server is stopping".into()))??);
        }
        Ok(())
    }
}

#[async_trait]
impl Upload for Incoming {
    async fn push(&mut self, mut bytes: Bytes) -> Result<()> {
        let gateway = self.gateway.clone();
        let pack_bytes = gateway.context.settings.pack_bytes as usize;
        while !bytes.is_empty() {
            if self.len == pack_bytes {
                gateway.in_time(self.send_part()).await?;
            }
            let piece = bytes.split_to(bytes.len().min(pack_bytes - self.len));
            self.len += piece.len();
            self.pieces.push(piece);
        }
        Ok(())
    }

    async fn finish(self: Box<Self>, command: Command) -> Result<Position> {
        self.gateway.clone().in_time(self.commit(command)).await
    }
}
