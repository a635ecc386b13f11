//! Clients' requests. Every read first waits for a state that is known to be current.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::maybe_done;
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::{
    Bucket, BucketConfig, Change, Command, Download, Error, HeldKeyring, Info, Keyring, Line,
    ListRequest, Listing, LogRequest, Meter, Name, PartListing, PartsRequest, Pieces,
    PiecesRequest, Position, Refusal, Result, Service, Span, Status, Upload, UploadListing,
    UploadsRequest,
};

use shardwright_core::ids::ServerId;
use shardwright_core::question::Located;
use shardwright_core::rows::{Extent, Value};

use crate::gateway::RECENT;
use crate::reader::Source;
use crate::server::Server;
use crate::{Node, status, survey};

const TOO_FEW_FRAGMENTS: &str = "the value exists, but too few of its fragments could be read: \
    the servers that hold the rest are away, or have lost them";
/// A download needs no majority once it has begun, so it waits only this long for one.
const MOVED_WAIT: Duration = Duration::from_secs(1);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// Does `work` on the running server, or says why it was not done in time.
    async fn serve<T, F>(&self, work: impl FnOnce(Arc<Server>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let work = async { work(self.server.wait(Clone::clone).await).await };
        let done = self.context.host.timeout(self.context.settings.request_timeout(), work).await;
        done.unwrap_or_else(|| Err(self.timed_out()))
    }

    fn timed_out(&self) -> Error {
        status::timed_out(&self.context, self.server.get().as_ref().map(|server| &server.order))
    }
}

#[async_trait]
impl Service for Node {
    async fn upload(&self, size: Option<u64>) -> Result<Box<dyn Upload>> {
        self.serve(async |server| Ok(Box::new(server.gateway.upload(size).await?) as _)).await
    }

    async fn execute(&self, command: Command) -> Result<Position> {
        let is_of_bucket =
            matches!(command, Command::CreateBucket { .. } | Command::DeleteBucket { .. });
        self.serve(async |server| {
            let position = server.gateway.execute(command).await?;
            if is_of_bucket {
                server.order.current().await;
            }
            Ok(position)
        })
        .await
    }

    async fn execute_all(&self, commands: Vec<Command>) -> Result<Vec<Result<Position, Refusal>>> {
        self.serve(async |server| server.gateway.execute_all(commands).await).await
    }

    async fn change(&self, change: Change) -> Result<()> {
        self.serve(async |server| {
            server.gateway.change(change).await?;
            self.keeper.adopt(&server.order.current().await.catalog.keyring);
            Ok(())
        })
        .await
    }

    fn keyring(&self) -> HeldKeyring {
        self.keeper.held()
    }

    async fn current_keyring(&self) -> Result<Arc<Keyring>> {
        self.serve(async |_| Ok(self.keeper.current().await)).await
    }

    async fn head(&self, name: &Name) -> Result<Info> {
        self.serve(async |server| Ok(server.order.ask(name.clone()).await?.value.info)).await
    }

    async fn get(&self, name: &Name, span: Option<Span>) -> Result<Download> {
        let fell_short = &AtomicBool::new(false);
        match self.serve(async |server| server.download(name, span, fell_short).await).await {
            Err(Error::Unavailable(_)) if fell_short.load(Ordering::Relaxed) => {
                Err(Error::Unavailable(TOO_FEW_FRAGMENTS.into()))
            }
            result => result,
        }
    }

    async fn buckets(&self) -> Result<Vec<Bucket>> {
        self.serve(async |server| Ok(server.order.current().await.catalog.buckets())).await
    }

    fn bucket(&self, name: &str) -> Option<Arc<BucketConfig>> {
        self.server.peek(|server| server.as_ref()?.order.config_of(name))
    }

    async fn list(&self, request: &ListRequest) -> Result<Listing> {
        self.serve(async |server| server.order.ask(request.clone()).await).await
    }

    async fn uploads(&self, request: UploadsRequest) -> Result<UploadListing> {
        self.serve(async |server| server.order.ask(request).await).await
    }

    async fn parts(&self, request: PartsRequest) -> Result<PartListing> {
        self.serve(async |server| server.order.ask(request).await).await
    }

    async fn pieces(&self, request: PiecesRequest) -> Result<Pieces> {
        self.serve(async |server| server.order.ask(request).await).await
    }

    async fn log(&self, request: LogRequest) -> Result<Vec<Line>> {
        self.serve(async |server| server.order.ask(request).await).await
    }

    async fn reached(&self, position: Position) {
        let server = self.server.wait(Clone::clone).await;
        server.order.wait(|excerpt| excerpt.position >= position).await;
    }

    fn status(&self) -> Status {
        status::status(&self.context, self.server.get().as_deref())
    }

    async fn survey(&self) -> Status {
        match self.server.get() {
            Some(server) => survey::survey(&server).await,
            None => self.status(),
        }
    }

    fn meter(&self) -> &Meter {
        &self.context.meter
    }

    async fn health(&self) -> Result<()> {
        if self.context.peers.is_leaving() {
            return Err(Error::Unavailable("this server is stopping".into()));
        }
        let server = self.server.get().filter(|server| server.order.leader().is_some());
        let server = server.ok_or_else(|| self.timed_out())?;
        let ready = async {
            server.order.current().await;
            server.gateway.ready().await;
        };
        self.context.host.timeout(HEALTH_TIMEOUT, ready).await.ok_or_else(|| self.timed_out())
    }
}

/// A download whose first extent has been fetched, unless too few servers gave their fragments.
struct Begun {
    value: Value,
    range: Range<u64>,
    first: Option<Vec<Bytes>>,
}

impl Server {
    /// Fetches a value's first extent before anything is promised to the client. If that fails,
    /// the value may have died since it was looked up, so it is looked up again; `fell_short`
    /// is set so that a caller who gives up can say why.
    async fn download(
        self: Arc<Self>,
        name: &Name,
        span: Option<Span>,
        fell_short: &AtomicBool,
    ) -> Result<Download> {
        loop {
            let Begun { value, range, first } = self.begin_early(name, span).await?;
            // Boxed, so that other downloads do not carry this future around.
            if let Some(layout) = &value.layout
                && let Some(body) = Box::pin(self.assemble(layout, range.clone())).await?
            {
                return Ok(Download { info: value.info, range, body });
            }
            let Some(first) = first.filter(|_| value.layout.is_none()) else {
                fell_short.store(true, Ordering::Relaxed);
                self.reader.back_off().await;
                continue;
            };
            let rest = stream::iter(parts(&value.extents, range.clone()).into_iter().skip(1));
            let (name, position) = (name.clone(), value.info.position);
            let rest = rest.map(move |part| self.clone().read_on(name.clone(), position, part));
            let body = stream::iter([Ok(first)]).chain(rest.buffered(2));
            let body = body.map_ok(|pieces| stream::iter(pieces).map(Ok)).try_flatten().boxed();
            return Ok(Download { info: value.info, range, body });
        }
    }

    /// Starts fetching what this server's own state says, while the leader is asked how current
    /// that is. Nearly always the value has not changed, and the two waits have overlapped.
    async fn begin_early(&self, name: &Name, span: Option<Span>) -> Result<Begun> {
        let guess = self.order.voter().and_then(|voter| Some((voter, voter.guess(name)?)));
        let Some((voter, (applied, guess))) = guess else {
            return self.begin(self.order.ask(name.clone()).await?, span).await;
        };
        let mut early = Box::pin(maybe_done(self.begin(guess.clone(), span)));
        let changed = tokio::select! {
            biased;
            changed = voter.check_guess(name, applied) => changed?,
            never = async { early.as_mut().await; std::future::pending().await } => never,
        };
        if let Some(current) = changed.filter(|current| current.value != guess.value) {
            // It holds memory, and other readers may be waiting in line for its fetch.
            drop(early);
            return self.begin(current, span).await;
        }
        early.as_mut().await;
        early.as_mut().take_output().expect("it has just been awaited")
    }

    async fn begin(&self, Located { value, writer }: Located, span: Option<Span>) -> Result<Begun> {
        let range = span.map_or(Ok(0..value.info.size), |span| span.within(value.info.size))?;
        let first = match parts(&value.extents, range.clone()).into_iter().next() {
            Some(Part { extent, range: part, .. }) if part.len() as u64 == value.info.size => {
                let writer = writer.filter(|&writer| self.is_worth_asking(writer, &value.info));
                self.reader.read(&extent, part, Source::Value { writer }).await?
            }
            Some(Part { extent, range: part, .. }) => {
                self.reader.read(&extent, part, Source::Part).await?
            }
            None => Some(Vec::new()),
        };
        Ok(Begun { value, range, first })
    }

    /// Whether a value's writer probably still has it in memory, and time to send it. Clocks that
    /// disagree only cost time.
    fn is_worth_asking(&self, writer: ServerId, info: &Info) -> bool {
        let context = &self.context;
        Duration::from_millis(context.host.wall_ms().saturating_sub(info.modified_ms)) < RECENT
            && (writer == context.seat.me
                || !self.order.is_spared(context, writer, info.size as usize))
    }

    /// Fetches a later extent. The response has begun, so there is nothing to do but keep trying,
    /// wherever the extent has been moved meanwhile.
    pub(crate) async fn read_on(
        self: Arc<Self>,
        name: Name,
        position: Position,
        mut part: Part,
    ) -> Result<Vec<Bytes>> {
        let read = async {
            loop {
                if let Ok(Some(pieces)) =
                    self.reader.read(&part.extent, part.range.clone(), Source::Part).await
                {
                    return pieces;
                }
                self.reader.back_off().await;
                let found =
                    self.context.host.timeout(MOVED_WAIT, self.order.ask(name.clone())).await;
                if let Some(Ok(Located { value, .. })) = found
                    && value.info.position == position
                {
                    if value.extents[part.number].set != part.extent.set {
                        tracing::debug!("a download followed its value to another set");
                    }
                    part.extent = value.extents[part.number];
                }
            }
        };
        let pieces = self.context.host.timeout(self.context.settings.request_timeout(), read).await;
        pieces.ok_or_else(|| status::timed_out(&self.context, Some(&self.order)))
    }
}

/// A range of one of a value's extents.
pub(crate) struct Part {
    /// Which of them. A move changes the extent, but not this.
    number: usize,
    pub(crate) extent: Extent,
    pub(crate) range: Range<usize>,
}

/// The parts that a range of a value consists of.
pub(crate) fn parts(extents: &[Extent], range: Range<u64>) -> Vec<Part> {
    let mut start = 0;
    let part = |(number, &extent): (usize, &Extent)| {
        let within = |at: u64| at.saturating_sub(start).min(extent.len.into()) as usize;
        let part = within(range.start)..within(range.end);
        start += u64::from(extent.len);
        (!part.is_empty()).then_some(Part { number, extent, range: part })
    };
    extents.iter().enumerate().filter_map(part).collect()
}
