//! One value on its way in. If it fits in a pack, it joins a batch when it is complete. If not, it
//! becomes a batch of its own, whose packs are dispersed as they fill and ordered by one record.
//!
//! So does a value that comes slowly while memory is scarce: it *spills* what it has as a short pack.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use shardwright_api::{Command, Error, Position, Result, Upload};
use shardwright_core::ids::{PackId, SetId};
use shardwright_core::record::{Action, NewPack, Slice, Write};
use shardwright_core::session::Outcome;
use shardwright_host::Moment;
use tokio::sync::oneshot;

use super::session::Ticket;
use super::{Gateway, Miss, WRITE_OVERHEAD_BYTES};
use crate::backlog::Queued;
use crate::budget::Reservation;
use crate::message::Purpose;
use crate::status;

/// How many of a large value's packs may be on their way while the next one fills.
const PACKS_IN_FLIGHT: usize = 2;
/// Memory is reserved this much at a time, so a client that trickles holds little of it.
const STEP_BYTES: usize = 256 << 10;
/// An upload is slow once it has been filling one pack for this long.
const SLOW: Duration = Duration::from_secs(1);
/// A spill is at least one such part of a full pack, and one more for each time that its value has
/// this many packs. That keeps a value of 5 GiB to about 3,200 extents.
const SPILL_PARTS: usize = 64;

pub(crate) struct Incoming {
    gateway: Arc<Gateway>,
    /// The most that `buffer` is expected to hold.
    expected_bytes: usize,
    reserved_bytes: usize,
    step_bytes: usize,
    memory: Reservation,
    /// Its place in the backlog, until its first bytes enter.
    place: Option<Queued>,
    /// What has not been sent yet: never more than a pack. It is a copy, since the pieces that
    /// arrive are slices of much larger buffers.
    buffer: Vec<u8>,
    /// The length of the value so far.
    taken_bytes: u64,
    filling_since: Moment,
    large: Option<Large>,
    /// A push has failed or been abandoned, so bytes may be missing.
    is_broken: bool,
}

struct Large {
    ticket: Ticket,
    covered: Vec<NewPack>,
    dispersing: VecDeque<oneshot::Receiver<Result<NewPack>>>,
}

impl Incoming {
    pub(super) async fn new(gateway: Arc<Gateway>, size: Option<u64>) -> Result<Incoming> {
        let expected_bytes =
            size.unwrap_or(u64::MAX).min(gateway.context.settings.pack_bytes) as usize;
        // Uploads reserve as they grow. If new ones could take the last of the memory, all would
        // wait for each other with half a value each.
        let place = gateway.backlog.admit(expected_bytes, || gateway.memory.is_low()).await?;
        let reserved_bytes = expected_bytes.min(STEP_BYTES);
        let memory = gateway.memory.reserve(reserved_bytes as u64 + WRITE_OVERHEAD_BYTES).await?;
        let buffer = Vec::with_capacity(if size.is_some() { expected_bytes } else { 0 });
        Ok(Incoming {
            filling_since: gateway.context.host.now(),
            gateway,
            expected_bytes,
            reserved_bytes,
            step_bytes: STEP_BYTES,
            memory,
            place: Some(place),
            buffer,
            taken_bytes: 0,
            large: None,
            is_broken: false,
        })
    }

    async fn take_in(&mut self, mut bytes: &[u8]) -> Result<()> {
        let gateway = self.gateway.clone();
        let pack_bytes = gateway.context.settings.pack_bytes as usize;
        self.taken_bytes += bytes.len() as u64;
        while !bytes.is_empty() {
            if self.buffer.len() == pack_bytes {
                gateway.in_time(self.send_pack()).await?;
                self.buffer.reserve_exact(pack_bytes);
            }
            let piece;
            (piece, bytes) = bytes.split_at(bytes.len().min(pack_bytes - self.buffer.len()));
            let needed = self.buffer.len() + piece.len();
            if needed > self.reserved_bytes {
                let reserved =
                    needed.max(self.expected_bytes.min(self.reserved_bytes + self.step_bytes));
                self.memory
                    .merge(gateway.memory.reserve((reserved - self.reserved_bytes) as u64).await?);
                self.reserved_bytes = reserved;
            }
            if needed > self.buffer.capacity() {
                // It doubles, but not beyond what is expected: a recent pack keeps its spare room.
                let capacity = (2 * self.buffer.len()).min(self.expected_bytes).max(needed);
                self.buffer.reserve_exact(capacity - self.buffer.len());
            }
            self.buffer.extend_from_slice(piece);
        }
        Ok(())
    }

    /// Gives back the memory that is reserved ahead, and that of the bytes too if they are enough
    /// for a pack.
    async fn spill(&mut self) -> Result<()> {
        // First, since a pack keeps its buffer's spare room for as long as it is recent.
        self.buffer.shrink_to_fit();
        if self.has_enough_to_spill() {
            tracing::debug!("a slow upload spilled a short pack");
            self.send_pack().await?;
        }
        self.stop_reserving_ahead();
        Ok(())
    }

    fn stop_reserving_ahead(&mut self) {
        drop(self.memory.split(self.reserved_bytes - self.buffer.len()));
        self.reserved_bytes = self.buffer.len();
        self.step_bytes = 0;
    }

    fn has_enough_to_spill(&self) -> bool {
        let packs = self.large.as_ref().map_or(0, Large::packs);
        let part_bytes = self.gateway.context.settings.pack_bytes as usize / SPILL_PARTS;
        self.buffer.len() >= part_bytes * (1 + packs / SPILL_PARTS)
    }

    async fn send_pack(&mut self) -> Result<()> {
        let gateway = self.gateway.clone();
        let large = match &mut self.large {
            Some(large) => large,
            none => {
                let ticket = loop {
                    if let Some(ticket) = gateway.ticket(gateway.place(Purpose::Write).await).await
                    {
                        break ticket;
                    }
                };
                none.insert(Large { ticket, covered: Vec::new(), dispersing: VecDeque::new() })
            }
        };
        large.settle(PACKS_IN_FLIGHT - 1).await?;
        let queued = gateway.backlog.enter(self.buffer.len());
        self.place = None;
        let window = gateway.enter_window(self.buffer.len()).await;
        let number = large.packs() as u32;
        let (set, id) = (large.ticket.set, PackId { batch: large.ticket.id, number });
        let pack = Bytes::from(std::mem::take(&mut self.buffer));
        self.filling_since = gateway.context.host.now();
        let (done, covered) = oneshot::channel();
        large.dispersing.push_back(covered);
        self.gateway.context.host.spawn(async move {
            let _ = done.send(gateway.in_time(gateway.cover_in(set, id, &pack)).await);
            drop((window, queued));
        });
        Ok(())
    }

    async fn commit(mut self, command: Command) -> Result<Position> {
        let gateway = self.gateway.clone();
        if self.large.is_none() {
            assert_eq!(
                self.buffer.len() as u64,
                self.taken_bytes,
                "a small value is all in memory"
            );
            if self.buffer.is_empty() {
                self.place = None;
                return gateway.write_bare(command, self.memory).await;
            }
            let queued = gateway.backlog.enter(self.buffer.len());
            self.place = None;
            return gateway.write(command, self.buffer.into(), self.memory, queued).await;
        }
        if !self.buffer.is_empty() {
            self.send_pack().await?;
        }
        let mut large = self.large.expect("a pack has been sent");
        large.settle(0).await?;
        let covered_bytes: u64 = large.covered.iter().map(|pack| u64::from(pack.len)).sum();
        assert_eq!(covered_bytes, self.taken_bytes, "every byte is covered before it is ordered");
        let whole = |(pack, number): (&NewPack, u32)| Slice {
            number,
            offset: 0,
            len: pack.len,
            checksum: pack.checksum,
        };
        let slices = large.covered.iter().zip(0..).map(whole).collect();
        let write = Write { action: Action::Client(command), slices, origin: None };
        match gateway.order(&large.ticket, large.covered, vec![write]).await? {
            Outcome::Applied(results) => Ok(results[0]?),
            // The bytes are gone from memory, so only the client can try again.
            Outcome::Uncovered => {
                Err(Error::Unavailable("a disk was lost during the upload".into()))
            }
        }
    }

    fn check(&self) -> Result<()> {
        match self.is_broken {
            true => Err(Error::Unavailable("earlier bytes of the value were not taken".into())),
            false => Ok(()),
        }
    }
}

impl Gateway {
    /// Gets a pack covered in the set that its value's earlier packs are in. That is waited for,
    /// unless it is full and a new attempt would go elsewhere.
    async fn cover_in(&self, set: SetId, id: PackId, bytes: &Bytes) -> Result<NewPack> {
        loop {
            match self.cover(set, id, bytes, Purpose::Write).await? {
                Ok(pack) => return Ok(pack),
                Err(Miss::Full) if self.place(Purpose::Write).await != set => {
                    let reason = "the set that was taking this value has filled: send it again";
                    return Err(Error::Unavailable(reason.into()));
                }
                Err(Miss::Full | Miss::Unready) => {}
            }
        }
    }
}

impl Large {
    fn packs(&self) -> usize {
        self.covered.len() + self.dispersing.len()
    }

    /// Waits until at most `in_flight` packs are still on their way.
    async fn settle(&mut self, in_flight: usize) -> Result<()> {
        while self.dispersing.len() > in_flight {
            let covered = self.dispersing.pop_front().expect("there is one").await;
            self.covered.push(covered.map_err(|_| status::stopping())??);
        }
        Ok(())
    }
}

#[async_trait]
impl Upload for Incoming {
    async fn push(&mut self, bytes: Bytes) -> Result<()> {
        self.check()?;
        self.is_broken = true;
        self.take_in(&bytes).await?;
        self.is_broken = false;
        Ok(())
    }

    async fn dawdle(&mut self) -> Result<usize> {
        self.check()?;
        let gateway = self.gateway.clone();
        let is_scarce = gateway.memory.used_bytes() > gateway.memory.total_bytes() / 2;
        if gateway.context.host.since(self.filling_since) < SLOW {
            // The first step was reserved on the client's word, before it had sent anything.
            if self.large.is_none() && self.buffer.len() < STEP_BYTES {
                // Room that was never written to can still be resident, as part of a huge page.
                self.buffer.shrink_to_fit();
                if is_scarce {
                    self.stop_reserving_ahead();
                }
            }
            return Ok(0);
        }
        if is_scarce {
            self.is_broken = true;
            gateway.in_time(self.spill()).await?;
            self.is_broken = false;
        }
        let kept_bytes = if self.has_enough_to_spill() { 0 } else { self.buffer.len() };
        Ok(kept_bytes + WRITE_OVERHEAD_BYTES as usize)
    }

    async fn finish(self: Box<Self>, command: Command) -> Result<Position> {
        self.check()?;
        self.gateway.clone().in_time(self.commit(command)).await
    }
}
