//! Sending a large value's first fragments while the rest of it is still arriving.
//!
//! The code is systematic, so fragment *i* is simply the *i*-th run of the pack, and can leave as soon
//! as that has arrived. Only the parity and the upper layers wait for the last byte. A gateway then uses
//! both directions of its link at once, which shortens the largest writes by a tenth or more.
//!
//! A pack's id must never get different bytes. So the value has a batch of its own, and if anything
//! goes otherwise than planned, that batch is given up and the value is written in the ordinary way.
//! What has been sent is then an orphan, which its holder drops once the batch is released.

use std::sync::Arc;

use bytes::Bytes;
use shardwright_api::{Command, Position, Result};
use shardwright_core::ids::PackId;
use shardwright_core::record::{Action, NewPack, Slice, Write};
use shardwright_core::seal::checksum;
use shardwright_host::Rank;

use super::disperse::Attempt;
use super::session::Ticket;
use super::{Gateway, Ordered};
use crate::message::Purpose;

/// A value is cut through if it fills at least this part of a pack.
const LEAST_PART: u64 = 8;

pub(super) struct CutThrough {
    gateway: Arc<Gateway>,
    ticket: Ticket,
    /// The size that the client has declared.
    len: usize,
    attempt: Attempt,
    sent_rows: usize,
}

impl CutThrough {
    /// Begins on a value of this size, if that fits in a pack and its time on the link matters.
    pub(super) async fn begin(gateway: &Arc<Gateway>, size: u64, rank: Rank) -> Option<CutThrough> {
        let (context, purpose) = (&gateway.context, Purpose::Write);
        let (pack_bytes, set) = (context.settings.pack_bytes, context.seat.set());
        let is_worthwhile = context.peers.link.is_paced()
            && (pack_bytes / LEAST_PART..=pack_bytes).contains(&size)
            && gateway.place(purpose).await == set;
        let ticket = if is_worthwhile { gateway.sessions.ticket(set).await? } else { return None };
        let dispersal = context.peers.takers().dispersal(purpose, gateway.slack(purpose), true);
        // With so many servers away, a pack is lent out whole instead.
        if dispersal.is_hopeless() || gateway.is_worth_lending(size, dispersal.level()) {
            return None;
        }
        let pack = PackId { batch: ticket.id, number: 0 };
        let attempt = Attempt::new(gateway, pack, purpose, rank, dispersal);
        Some(CutThrough {
            gateway: gateway.clone(),
            ticket,
            len: size as usize,
            attempt,
            sent_rows: 0,
        })
    }

    /// Sends the fragments that lie wholly in what has `arrived` of the value.
    pub(super) fn advance(&mut self, arrived: &[u8]) {
        let fragment_len = self.gateway.context.code.layer_len(self.len, 0);
        // Once the value is complete, a fragment goes with its upper layers, which saves a sync.
        if arrived.len() < self.len {
            for fragment in arrived.chunks_exact(fragment_len).skip(self.sent_rows) {
                self.attempt.send_fragment(self.sent_rows, Bytes::copy_from_slice(fragment));
                self.sent_rows += 1;
            }
        }
    }

    /// Sends the rest, and orders the write. `None` means that it has not happened, and never will.
    pub(super) async fn finish(self, command: &Command, value: &Bytes) -> Result<Option<Position>> {
        let CutThrough { gateway, ticket, len, attempt, .. } = self;
        if value.len() != len {
            return Ok(None);
        }
        let (context, started) = (&gateway.context, gateway.context.host.now());
        let window = gateway.enter_window(len).await;
        let Some(cover) = attempt.run(value, None, gateway.first_attempt()).await else {
            return Ok(None);
        };
        drop(window);
        context.counters.cover_time.observe(context.host.since(started).as_secs_f64());
        let (len, checksum) = (len as u32, checksum(value));
        let slices = vec![Slice { number: 0, offset: 0, len, checksum }];
        let write = Write { action: Action::Client(command.clone()), slices };
        let pack = NewPack { len, checksum, cover, is_volume: false };
        let Ordered::Applied(results) = gateway.order(&ticket, &mut [pack], &[write]).await? else {
            return Ok(None);
        };
        tracing::debug!("a value was dispersed while it arrived");
        let (position, id) = (results[0]?, PackId { batch: ticket.id, number: 0 });
        gateway.recent.add(id, 0, value.clone(), context.host.now());
        Ok(Some(position))
    }
}
