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
    Bucket, Command, Download, Error, Info, Line, ListRequest, Listing, LogRequest, Name, Position,
    Result, Service, Span, Status, Upload,
};
use shardwright_core::flaws::Flaw;
use shardwright_core::ids::ServerId;
use shardwright_core::query::{Answer, State};
use shardwright_core::rows::{Extent, Value};

use crate::gateway::RECENT;
use crate::reader::Source;
use crate::server::Server;
use crate::{Node, status};

const TOO_FEW_FRAGMENTS: &str = "the value exists, but too few of its fragments could be read: \
    the servers that hold the rest are away, or have lost them";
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
        status::timed_out(&self.context, self.server.get().as_ref().map(|server| &*server.voter))
    }
}

#[async_trait]
impl Service for Node {
    async fn upload(&self, size: Option<u64>) -> Result<Box<dyn Upload>> {
        self.serve(async |server| Ok(Box::new(server.gateway.upload(size).await?) as _)).await
    }

    async fn execute(&self, command: Command) -> Result<Position> {
        self.serve(async |server| server.gateway.execute(command).await).await
    }

    async fn head(&self, name: &Name) -> Result<Info> {
        self.serve(async |server| Ok(server.look_up(name).await?.info)).await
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
        self.serve(async |server| Ok(server.voter.current().await.buckets())).await
    }

    async fn list(&self, request: &ListRequest) -> Result<Listing> {
        let request = request.clone();
        self.serve(async |server| server.scan(move |state| state.list(&request)).await).await
    }

    async fn log(&self, request: LogRequest) -> Result<Vec<Line>> {
        self.serve(async |server| server.scan(move |state| state.log(request)).await).await
    }

    async fn reached(&self, position: Position) {
        let server = self.server.wait(Clone::clone).await;
        server.voter.wait(|head| (head.position >= position).then_some(())).await;
    }

    fn status(&self) -> Status {
        status::status(&self.context, self.server.get().as_deref())
    }

    async fn health(&self) -> Result<()> {
        let server = self.server.get().filter(|server| server.voter.leader().is_some());
        let server = server.ok_or_else(|| self.timed_out())?;
        let ready = async {
            server.voter.current().await;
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
    async fn look_up(&self, name: &Name) -> Result<Value> {
        self.answer(self.current().await.value(name))
    }

    async fn current(&self) -> State {
        if Flaw::SkipReadIndex.is_planted() {
            return self.voter.state();
        }
        self.voter.current().await
    }

    async fn scan<T: Send + 'static>(
        &self,
        scan: impl FnOnce(&State) -> Answer<T> + Send + 'static,
    ) -> Result<T> {
        let state = self.voter.current().await;
        self.answer(self.context.host.blocking(move || scan(&state)).await)
    }

    fn answer<T>(&self, answer: Answer<T>) -> Result<T> {
        let answer = answer.map_err(|error| {
            self.context.stop(error.clone().into());
            Error::Unavailable(error.to_string())
        });
        Ok(answer??)
    }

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
            let Some(first) = first else {
                fell_short.store(true, Ordering::Relaxed);
                self.reader.back_off().await;
                continue;
            };
            let rest = stream::iter(parts(&value.extents, range.clone()).into_iter().skip(1));
            let rest = rest.map(move |(extent, range)| self.clone().read_on(extent, range));
            let body = stream::iter([Ok(first)]).chain(rest.buffered(2));
            let body = body.map_ok(|pieces| stream::iter(pieces).map(Ok)).try_flatten().boxed();
            return Ok(Download { info: value.info, range, body });
        }
    }

    /// Starts fetching what this server's own state says, while the leader is asked how current
    /// that is. Nearly always the value has not changed, and the two waits have overlapped.
    async fn begin_early(&self, name: &Name, span: Option<Span>) -> Result<Begun> {
        let (applied, guess) = {
            let state = self.voter.state();
            (state.head.applied, state.value(name))
        };
        let Ok(Ok(guess)) = guess else {
            return self.begin(self.look_up(name).await?, span).await;
        };
        let mut early = Box::pin(maybe_done(self.begin(guess.clone(), span)));
        let changed = async {
            let state = self.current().await;
            (state.head.applied != applied).then(|| self.answer(state.value(name))).transpose()
        };
        let changed = tokio::select! {
            biased;
            changed = changed => changed?,
            never = async { early.as_mut().await; std::future::pending().await } => never,
        };
        if let Some(current) = changed.filter(|current| *current != guess) {
            // It holds memory, and other readers may be waiting in line for its fetch.
            drop(early);
            return self.begin(current, span).await;
        }
        early.as_mut().await;
        early.as_mut().take_output().expect("it has just been awaited")
    }

    async fn begin(&self, value: Value, span: Option<Span>) -> Result<Begun> {
        let range = span.map_or(Ok(0..value.info.size), |span| span.within(value.info.size))?;
        let first = match parts(&value.extents, range.clone()).into_iter().next() {
            Some((extent, part)) if part.len() as u64 == value.info.size => {
                let writer = self.recent_writer(&value.info, &extent);
                self.reader.read(&extent, part, Source::Value { writer }).await?
            }
            Some((extent, part)) => self.reader.read(&extent, part, Source::Part).await?,
            None => Some(Vec::new()),
        };
        Ok(Begun { value, range, first })
    }

    /// The gateway that probably still has a value in memory. Clocks that disagree only cost time.
    fn recent_writer(&self, info: &Info, extent: &Extent) -> Option<ServerId> {
        let age =
            Duration::from_millis(self.context.host.wall_ms().saturating_sub(info.modified_ms));
        let head = (age < RECENT).then(|| self.voter.state().head)?;
        let writer = head.sessions.get(&extent.pack.batch.session)?.server;
        let is_spared =
            writer != self.context.seat.me && self.voter.is_spared(writer, extent.len as usize);
        (!is_spared).then_some(writer)
    }

    /// Fetches a later extent. The response has begun, so there is nothing to do but keep trying.
    async fn read_on(self: Arc<Self>, extent: Extent, range: Range<usize>) -> Result<Vec<Bytes>> {
        let read = async {
            loop {
                match self.reader.read(&extent, range.clone(), Source::Part).await {
                    Ok(Some(pieces)) => return pieces,
                    Ok(None) | Err(_) => self.reader.back_off().await,
                }
            }
        };
        let pieces = self.context.host.timeout(self.context.settings.request_timeout(), read).await;
        pieces.ok_or_else(|| status::timed_out(&self.context, Some(&self.voter)))
    }
}

/// The extents that a range of a value lies in, and its range within each.
fn parts(extents: &[Extent], range: Range<u64>) -> Vec<(Extent, Range<usize>)> {
    let mut start = 0;
    let part = |extent: &Extent| {
        let within = |at: u64| at.saturating_sub(start).min(extent.len.into()) as usize;
        let part = within(range.start)..within(range.end);
        start += u64::from(extent.len);
        (!part.is_empty()).then_some((*extent, part))
    };
    extents.iter().filter_map(part).collect()
}
