//! One value on its way in. If it fits in a pack, it joins a batch when it is complete. If not, it
//! becomes a batch of its own, whose packs are dispersed as they fill and ordered by one record.
//!
//! So does a value that comes slowly while memory is scarce: it *spills* what it has as a short pack.
//!
//! Declaring a size costs a client nothing, so it earns neither memory nor a permit. The buffer grows
//! in a few large steps as bytes arrive, and all of its capacity is reserved.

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
use crate::admission::{LOW_PERCENT, Permit, Priority, Reservation, SCARCE_PERCENT};
use crate::message::Purpose;
use crate::status;

/// How many of a large value's packs may be on their way while the next one fills.
const PACKS_IN_FLIGHT: usize = 2;
/// A prompt upload's buffer grows by this factor, so little is copied.
const GROWTH: usize = 16;
/// An upload is prompt until it has been filling one pack for this long.
const PROMPT: Duration = Duration::from_millis(200);
/// After this long it is slow.
const SLOW: Duration = Duration::from_secs(1);
/// A spill is at least one such part of a full pack, and one more for each time that its value has
/// this many packs. That keeps a value of 5 GiB to about 3,200 extents.
const SPILL_PARTS: usize = 64;

pub(crate) struct Incoming {
    gateway: Arc<Gateway>,
    size: Option<u64>,
    priority: Priority,
    received_bytes: u64,
    /// How much of the value has been admitted. That happens a pack at a time.
    admitted_bytes: u64,
    /// It is given back early if the client is not prompt.
    permit: Option<Permit>,
    /// The capacity of `buffer`, and the overhead of a write.
    memory: Reservation,
    /// What has not been sent yet: never more than a pack. It is a copy, since the pieces that
    /// arrive are slices of much larger buffers.
    buffer: Vec<u8>,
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
        let (host, settings) = (&gateway.context.host, &gateway.context.settings);
        let is_large = size.is_some_and(|size| size > settings.pack_bytes);
        // A large upload waits for memory when it is admitted, and is not shed.
        if gateway.memory.is_over(LOW_PERCENT) && !is_large {
            let relieved =
                host.timeout(settings.backlog(), gateway.memory.until_within(LOW_PERCENT));
            relieved.await.ok_or(Error::Overloaded)?;
        }
        Ok(Incoming {
            size,
            priority: if is_large { Priority::Bulk } else { Priority::Foreground },
            received_bytes: 0,
            admitted_bytes: 0,
            permit: None,
            memory: gateway.memory.reserve(WRITE_OVERHEAD_BYTES).await?,
            buffer: Vec::new(),
            filling_since: host.now(),
            large: None,
            is_broken: false,
            gateway,
        })
    }

    async fn take_in(&mut self, mut bytes: &[u8]) -> Result<()> {
        let gateway = self.gateway.clone();
        let pack_bytes = gateway.context.settings.pack_bytes as usize;
        while !bytes.is_empty() {
            if self.buffer.len() == pack_bytes {
                gateway.in_time(self.send_pack()).await?;
            }
            let piece;
            (piece, bytes) = bytes.split_at(bytes.len().min(pack_bytes - self.buffer.len()));
            self.received_bytes += piece.len() as u64;
            if self.received_bytes > pack_bytes as u64 {
                self.priority = Priority::Bulk;
            }
            let needed = self.buffer.len() + piece.len();
            let expected = self.expected_bytes(needed);
            // Bulk uploads queue for long, so they do it with less in memory.
            let proof = if self.priority == Priority::Bulk { GROWTH * GROWTH } else { GROWTH };
            if needed > expected / proof {
                self.admit(expected, expected - needed).await?;
            }
            if needed > self.buffer.capacity() {
                self.grow(needed, expected).await?;
            }
            self.buffer.extend_from_slice(piece);
        }
        Ok(())
    }

    /// The most that the pack being filled will hold, given that `arrived` bytes of it are here.
    fn expected_bytes(&self, arrived: usize) -> usize {
        let missing = self.size.unwrap_or(u64::MAX).saturating_sub(self.received_bytes);
        missing.saturating_add(arrived as u64).min(self.gateway.context.settings.pack_bytes)
            as usize
    }

    /// Waits for a permit for a pack of `bytes`, of which `missing` have yet to arrive, unless what
    /// has arrived was admitted already.
    async fn admit(&mut self, bytes: usize, missing: usize) -> Result<()> {
        if self.received_bytes <= self.admitted_bytes {
            return Ok(());
        }
        let (gateway, host) = (&self.gateway, &self.gateway.context.host);
        let filling_time = host.since(self.filling_since);
        self.permit = None;
        self.permit = Some(gateway.admission.admit(self.priority, bytes, &gateway.memory).await?);
        self.admitted_bytes = self.received_bytes + missing as u64;
        // The wait was not the client's doing.
        self.filling_since = host.now() - filling_time;
        Ok(())
    }

    async fn grow(&mut self, needed: usize, expected: usize) -> Result<()> {
        let memory = &self.gateway.memory;
        // Without a declared size, large steps would leave spare room in a value that is kept as recent.
        let is_trusted = self.size.is_some() || self.large.is_some();
        let has_room = self.permit.is_some() || !memory.is_over(SCARCE_PERCENT);
        let mut capacity = expected;
        if is_trusted && has_room && self.filling_time() < PROMPT {
            while capacity / GROWTH >= needed {
                capacity /= GROWTH;
            }
        } else {
            capacity = (self.buffer.len() * 3 / 2).clamp(needed, expected);
        }
        self.memory.merge(memory.reserve((capacity - self.buffer.capacity()) as u64).await?);
        self.buffer.reserve_exact(capacity - self.buffer.len());
        Ok(())
    }

    fn filling_time(&self) -> Duration {
        self.gateway.context.host.since(self.filling_since)
    }

    /// Gives back the buffer's spare room.
    fn shrink(&mut self) {
        self.buffer.shrink_to_fit();
        let needed = self.buffer.capacity() + WRITE_OVERHEAD_BYTES as usize;
        drop(self.memory.split(self.memory.num_permits().saturating_sub(needed)));
    }

    /// The permit for what is in the buffer, whose time now depends on the cluster alone.
    async fn start(&mut self) -> Result<Permit> {
        self.admit(self.buffer.len(), 0).await?;
        let readmit = || self.gateway.admission.readmit(self.priority, self.buffer.len());
        Ok(self.permit.take().unwrap_or_else(readmit).start())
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
        let number = large.packs() as u32;
        let (set, id) = (large.ticket.set, PackId { batch: large.ticket.id, number });
        let (done, covered) = oneshot::channel();
        large.dispersing.push_back(covered);
        let permit = self.start().await?;
        // From here on the window accounts for the pack's memory.
        let window = gateway.enter_window(self.buffer.len()).await;
        let pack = Bytes::from(std::mem::take(&mut self.buffer));
        self.shrink();
        self.filling_since = gateway.context.host.now();
        self.gateway.context.host.spawn(async move {
            let _ = done.send(gateway.in_time(gateway.cover_in(set, id, &pack)).await);
            drop((window, permit));
        });
        Ok(())
    }

    async fn commit(mut self, command: Command) -> Result<Position> {
        let gateway = self.gateway.clone();
        if self.large.is_none() {
            assert_eq!(
                self.buffer.len() as u64,
                self.received_bytes,
                "a small value is all in memory"
            );
            if self.buffer.is_empty() {
                return gateway.write_bare(command, self.memory).await;
            }
            let _permit = self.start().await?;
            return gateway.write(command, self.buffer.into(), self.memory).await;
        }
        if !self.buffer.is_empty() {
            self.send_pack().await?;
        }
        let mut large = self.large.expect("a pack has been sent");
        large.settle(0).await?;
        let covered_bytes: u64 = large.covered.iter().map(|pack| u64::from(pack.len)).sum();
        assert_eq!(covered_bytes, self.received_bytes, "every byte is covered before it is ordered");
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
    fn mark_bulk(&mut self) {
        self.priority = Priority::Bulk;
    }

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
        let is_scarce = gateway.memory.is_over(SCARCE_PERCENT);
        let is_slow = self.filling_time() >= SLOW;
        let is_admitted = self.received_bytes <= self.admitted_bytes;
        if self.filling_time() >= PROMPT {
            self.permit = None;
        }
        if is_scarce && (is_slow || !is_admitted) {
            self.shrink();
        }
        if !is_slow {
            return Ok(0);
        }
        if is_scarce && self.has_enough_to_spill() {
            tracing::debug!("a slow upload spilled a short pack");
            self.is_broken = true;
            gateway.in_time(self.send_pack()).await?;
            self.is_broken = false;
        }
        let kept_bytes = if self.has_enough_to_spill() { 0 } else { self.buffer.len() };
        Ok(kept_bytes + WRITE_OVERHEAD_BYTES as usize)
    }

    async fn finish(mut self: Box<Self>, command: Command) -> Result<Position> {
        self.check()?;
        // Before the request's time starts to run, since a bulk write may queue for longer.
        self.admit(self.buffer.len(), 0).await?;
        self.gateway.clone().in_time(self.commit(command)).await
    }
}
