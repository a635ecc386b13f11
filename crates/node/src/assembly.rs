//! Reading an object that was uploaded in parts.
//!
//! Its own row says only which parts it has and how long they are. Where their bytes lie is looked
//! up a page at a time, for the range that is wanted and as the download gets there. So neither a
//! lookup nor a download's memory grows with the object.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::{Error, Layout, Name, Position, Refusal, Result, UploadId};
use shardwright_core::question::PartValues;

use crate::reader::Source;
use crate::server::Server;
use crate::service::{Part, parts};
use crate::status;

const PAGE_PARTS: usize = 256;

/// What is left to read of an object.
struct Rest {
    upload: UploadId,
    /// Ranges of extents that have been looked up, each with its value's name and position.
    found: VecDeque<(Name, Position, Part)>,
    /// The parts after those, each with its size and the range of it that is wanted.
    wanted: VecDeque<(u16, u64, Range<u64>)>,
}

impl Server {
    /// A range of an object. `None` if its first bytes cannot be had, perhaps because it has died.
    pub(crate) async fn assemble(
        self: &Arc<Self>,
        layout: &Layout,
        range: Range<u64>,
    ) -> Result<Option<BoxStream<'static, Result<Bytes>>>> {
        let mut rest = Rest::of(layout, range);
        let first = match rest.next(self).await {
            Ok(Some((.., part))) => {
                self.reader.read(&part.extent, part.range, Source::Part).await?
            }
            Ok(None) => Some(Vec::new()),
            Err(Error::Refused(_)) => None,
            Err(error) => return Err(error),
        };
        let Some(first) = first else { return Ok(None) };
        let reads = stream::try_unfold((self.clone(), rest), async |(server, mut rest)| {
            let context = &server.context;
            let next = context.host.timeout(context.settings.request_timeout(), rest.next(&server));
            let next = next.await.ok_or_else(|| status::timed_out(context, Some(&server.order)))?;
            Ok(next?.map(|(name, position, part)| {
                (server.clone().read_on(name, position, part), (server, rest))
            }))
        });
        let body = stream::iter([Ok(first)]).chain(reads.try_buffered(2));
        Ok(Some(body.map_ok(|pieces| stream::iter(pieces).map(Ok)).try_flatten().boxed()))
    }
}

impl Rest {
    fn of(layout: &Layout, range: Range<u64>) -> Rest {
        let wanted = |(number, held): (u16, Range<u64>)| {
            let within = |at: u64| at.clamp(held.start, held.end) - held.start;
            let wanted = within(range.start)..within(range.end);
            (!wanted.is_empty()).then_some((number, held.end - held.start, wanted))
        };
        let wanted = layout.parts().filter_map(wanted).collect();
        Rest { upload: layout.upload, found: VecDeque::new(), wanted }
    }

    async fn next(&mut self, server: &Server) -> Result<Option<(Name, Position, Part)>> {
        while self.found.is_empty() && !self.wanted.is_empty() {
            let numbers = self.wanted.iter().take(PAGE_PARTS).map(|&(number, ..)| number).collect();
            for value in server.order.ask(PartValues { upload: self.upload, numbers }).await? {
                let fitting = self.wanted.pop_front().filter(|part| part.1 == value.info.size);
                let (number, _, range) = fitting.ok_or(Refusal::Gone)?;
                let name = Name::Part { upload: self.upload, number };
                let named = |part| (name.clone(), value.info.position, part);
                self.found.extend(parts(&value.extents, range).into_iter().map(named));
            }
        }
        Ok(self.found.pop_front())
    }
}
