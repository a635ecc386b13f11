//! Reading a whole volume in the background, a few whole fragments at a time.
//!
//! A holder reads its fragment with one seek, and sends it in [`pieces`]. Plain fragments go straight to
//! their places in one buffer, which is the volume unless that is interleaved.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_core::model::rows::Extent;
use shardwright_core::model::seal::Label;
use shardwright_core::policy::health::Work;
use shardwright_env::Lane;
use shardwright_erasure::CodeRow;
use shardwright_runtime::rpc::message::{Reply, Request};
use shardwright_runtime::rpc::peers::Responder;

use super::Reader;
use crate::pieces;

/// The memory for fragments that have been read, and are being sent.
pub(super) const SENDING_BYTES: u64 = 64 << 20;
const FRAGMENTS_IN_FLIGHT: usize = 4;
/// One more holder is asked when no fragment has come for this many times as long as the last took.
const LATE_FACTOR: u32 = 4;

impl Reader {
    /// All of a pack of this set, unless fewer than K servers give their fragments.
    pub(super) async fn read_volume(&self, whole: &Extent) -> Option<Bytes> {
        Some(self.volume_and_rows(whole).await?.0)
    }

    /// The same, with the rows that it came from.
    pub(super) async fn volume_and_rows(&self, whole: &Extent) -> Option<(Bytes, Vec<CodeRow>)> {
        tracing::debug!("reading a volume in steps");
        let context = self.context.clone();
        let fragment_len = context.code.layer_len(whole.pack_len as usize, 0);
        let padded_len = fragment_len * context.identity.shape.threshold();
        let mut bytes = self.compute(whole.len, move || vec![0; padded_len]).await;
        let found = self.gather(whole, bytes.chunks_mut(fragment_len).collect()).await?;
        let sources = found.iter().map(|it| it.0).collect();
        let decode = move || {
            let place = |row: CodeRow| row.0 * fragment_len..(row.0 + 1) * fragment_len;
            let plain = (0..found.len()).map(CodeRow);
            let missing = Vec::from_iter(plain.filter(|&row| found.iter().all(|it| it.0 != row)));
            if missing.is_empty() {
                return Some(bytes);
            }
            context.counters.column_decodes.inc();
            let bytes = Bytes::from(bytes);
            let fragment = |(row, parity): (_, Option<Bytes>)| {
                (row, parity.unwrap_or_else(|| bytes.slice(place(row))))
            };
            let rebuilt =
                context.code.rebuild(&missing, &Vec::from_iter(found.into_iter().map(fragment)));
            let mut bytes = Vec::from(bytes);
            for (row, fragment) in missing.into_iter().zip(rebuilt.ok()?) {
                bytes[place(row)].copy_from_slice(&fragment);
            }
            Some(bytes)
        };
        let layout = whole.pack.layout(self.context.identity.shape, whole.pack_len as usize);
        let padded = self.compute(whole.len, move || Some(layout.to_pack(decode()?.into())));
        Some((padded.await?.slice(..whole.len as usize), sources))
    }

    /// Gets K rows. The plain ones are put in their `places`, and the others come with their bytes.
    async fn gather(
        &self,
        whole: &Extent,
        places: Vec<&mut [u8]>,
    ) -> Option<Vec<(CodeRow, Option<Bytes>)>> {
        let (context, env) = (&self.context, &self.context.env);
        let (threshold, len, mut places) = (places.len(), places[0].len(), places.into_iter());
        let can_do = |row, work| context.peers.can_do(self.holder_of(whole, row), work);
        let mut unasked =
            VecDeque::from_iter(context.identity.shape.rows().map(|row| (row, places.next())));
        unasked.retain(|it| can_do(it.0, Work::Necessary));
        unasked.make_contiguous().sort_by_key(|it| !can_do(it.0, Work::Optional));
        let (mut found, mut coming) = (Vec::new(), FuturesUnordered::new());
        let (mut late, mut usual) = (0, None::<Duration>);
        while found.len() < threshold {
            if found.len() + coming.len() + unasked.len() < threshold {
                return None;
            }
            // Until one has come from another server, it may be this one's link that is slow.
            let spare = if usual.is_some() { late } else { 0 };
            while coming.len() < (FRAGMENTS_IN_FLIGHT + late).min(threshold + spare - found.len())
                && let Some((row, place)) = unasked.pop_front()
            {
                coming.push(async move {
                    let began = env.now();
                    let fragment = match place {
                        Some(place) => self.fetch_whole(whole, row, place).await.map(|_| None),
                        None => self
                            .fetch_whole(whole, row, vec![0; len])
                            .await
                            .map(|it| Some(it.into())),
                    };
                    Some((row, fragment?, env.since(began)))
                });
            }
            let least = context.settings.request_timeout() / 8;
            match env
                .timeout(least.max(usual.unwrap_or_default() * LATE_FACTOR), coming.next())
                .await
            {
                Some(Some(Some((row, fragment, took)))) => {
                    found.push((row, fragment));
                    if self.holder_of(whole, row) != context.identity.me {
                        usual = Some(took);
                    }
                }
                Some(_) => {}
                None => late += 1,
            }
        }
        Some(found)
    }

    async fn fetch_whole<B: AsMut<[u8]>>(
        &self,
        whole: &Extent,
        row: CodeRow,
        mut buffer: B,
    ) -> Option<B> {
        let (context, holder) = (&self.context, self.holder_of(whole, row));
        let (pack, len) = (whole.pack, buffer.as_mut().len() as u32);
        let request = |ticket| Request::WholeFragment { pack, len, ticket };
        let (limit, buffer) = (context.settings.request_timeout(), std::future::ready(buffer));
        let (mut buffer, sums) =
            self.tickets.receive(context, holder, request, limit, buffer).await.ok()?;
        let label = Label { pack, owner: context.identity.owner_of(holder), layer: 0 };
        label.verifies(0, buffer.as_mut(), sums.first()?).then_some(buffer)
    }

    pub(super) fn holder_of(&self, extent: &Extent, row: CodeRow) -> ServerId {
        let shape = self.context.identity.shape;
        self.context.identity.server(extent.pack.place(shape, row))
    }

    /// Sends a peer all of this server's layer 0 of a pack.
    pub(crate) fn serve_whole_fragment(
        self: &Arc<Self>,
        pack: PackId,
        len: u32,
        ticket: u64,
        responder: Responder,
    ) {
        let (reader, asker) = (self.clone(), responder.asker);
        self.context.env.spawn(responder.reply_after(async move {
            let (context, _memory) = (&reader.context, reader.sending.wait_for(len.into()).await);
            let read = Request::Fragment { pack, start: 0, end: len, priority: Default::default() };
            let limit = context.settings.request_timeout();
            match context
                .peers
                .call_patiently(context.identity.me, Lane::Background, read, limit)
                .await
            {
                Reply::Fragment(sealed) => pieces::send(context, asker, ticket, vec![sealed]).await,
                _ => Reply::Refused,
            }
        }));
    }
}
