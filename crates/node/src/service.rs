//! The entry point for clients' requests. A write continues in [`crate::write`], and a read of a
//! value in [`crate::read`]. Every read is linearizable, unless its method says otherwise.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use shardwright_api::{
    Author, BackupAnswer, BackupQuery, Bucket, BucketConfig, BucketUsage, Change, Client,
    ClusterIdentity, Command, Download, Error, HeardLevel, HeldKeyring, History, Info, Key,
    KeyWatch, Keyring, Line, Links, ListRequest, Listing, LogFilter, LogRequest, LostPage, Mark,
    Mending, Meter, Name, ObjectParts, ObjectPartsRequest, PartListing, PartsRequest, Position,
    Present, Receipt, Refusal, Renumbering, Result, Secret, Select, Service, Station, Status,
    Streams, Time, TokenRecord, TokenSerial, Upload, UploadListing, UploadsRequest, VersionListing,
    VersionsRequest, Way, WriteClass,
};
use shardwright_consensus::unavailable;
use shardwright_core::model::record::Action;
use shardwright_core::model::rows::new_reader;
use shardwright_core::model::stored::Format;
use shardwright_core::policy::upgrade;
use shardwright_core::state::query::{HistoryFrom, TokensAfter, TokensFor, UsageOf};
use shardwright_core::state::trimmed::SkipTrimmed;
use shardwright_env::{Class, Rank};
use shardwright_runtime::context::Context;
use shardwright_runtime::errors;
use shardwright_runtime::rpc::peers::SMALL_BYTES;
use shardwright_runtime::set_report;

use crate::links;
use crate::maintenance::mending::Mender;
use crate::maintenance::rescue;
use crate::node::Node;
use crate::server::Server;
use crate::spread;
use crate::telemetry::{status, survey};

const TOO_FEW_FRAGMENTS: &str = "the value exists, but too few of its fragments could be read: \
    the servers that hold the rest are away, or have lost them";

impl Node {
    /// Does `work` on the running server, unless that knows the history to be an old one.
    async fn serve<T, F>(&self, work: impl FnOnce(Arc<Server>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.serve_any_history(async |server| {
            server.holder.check_history(&server.order).await?;
            work(server).await
        })
        .await
    }

    /// Does `work` on the running server, or says why it was not done in time.
    async fn serve_any_history<T, F>(&self, work: impl FnOnce(Arc<Server>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let Context { env, peers, isolation, settings, .. } = &*self.context;
        if peers.is_halted() || isolation.is_cut_off() {
            return Err(self.timed_out());
        }
        let work = async { work(self.serving.wait(Clone::clone).await).await };
        let done = isolation.timeout(env, settings.request_timeout(), work).await;
        done.unwrap_or_else(|| Err(self.timed_out()))
    }

    /// Commits an administrator's action, and brings this server's catalog up to date with it.
    async fn commit_and_catch_up(&self, action: Action) -> Result<Position> {
        let reopens = |change: &Change| matches!(change.plain(), Change::Reopen { .. });
        self.serve_any_history(async |server| {
            if !matches!(&action, Action::Change(_, change) if reopens(change)) {
                server.holder.check_history(&server.order).await?;
            }
            let position = server.gateway.administer(action).await?;
            self.keyring_cache.adopt(&server.order.current().await.catalog.keyring);
            Ok(position)
        })
        .await
    }

    fn timed_out(&self) -> Error {
        unavailable::timed_out(
            &self.context,
            self.server.get().as_ref().map(|server| &server.order),
        )
    }
}

#[async_trait]
impl Service for Node {
    async fn upload_as(
        &self,
        client: Client,
        size: Option<u64>,
        class: Option<WriteClass>,
    ) -> Result<Box<dyn Upload>> {
        self.serve(async |server| server.gateway.begin_upload(client, size, class).await).await
    }

    fn level(&self) -> HeardLevel {
        let applied = self.server.peek(|server| Some(server.as_ref()?.order.set_view().level));
        HeardLevel::at_least(applied.into_iter().fold(self.context.peers.level(), Format::max).0)
    }

    async fn commit(&self, command: Command) -> Result<Receipt> {
        self.serve(async |server| {
            server.loss_search().check_parts(&command).await?;
            server.gateway.execute(command).await
        })
        .await
    }

    async fn commit_all(&self, commands: Vec<Command>) -> Result<Vec<Result<Receipt, Refusal>>> {
        self.serve(async |server| server.gateway.execute_all(commands).await).await
    }

    async fn administer(&self, author: Author, command: Command) -> Result<Position> {
        self.commit_and_catch_up(Action::Administer(author, Box::new(command))).await
    }

    async fn change(&self, author: Author, change: Change) -> Result<()> {
        let mut is_news = false;
        // Every voter would write a setting to its log, however large it is, before finding that it is
        // refused or changes nothing. A current catalog's answer is as linearizable as the state machine's.
        if let Change::Configure { bucket, setting } = change.plain() {
            let catalog = self.serve(async |server| Ok(server.order.current().await.catalog));
            let catalog = catalog.await?;
            catalog.keyring.check(&author)?;
            let old = catalog.configs.get(bucket).cloned().unwrap_or_default();
            is_news = spread::is_news(&old, setting.clone());
            match catalog.configured(bucket, setting.clone(), Some(&author)) {
                Err(Refusal::TooMuchConfig) => return Err(Refusal::TooMuchConfig.into()),
                // Only the log knows whether another copy has taken effect, and can stop a later one.
                _ if matches!(change, Change::Once { .. }) => {}
                Ok(None) => return Ok(()),
                changed => drop(changed?),
            }
        }
        if let Change::Raise { level, ignores_down } = *change.plain() {
            let current = self.serve(async |server| Ok(server.order.current().await.level)).await?;
            if Format(level) > current
                && upgrade::obstacle(&self.cluster_status().await, Format(level), ignores_down)
                    .is_some()
            {
                return Err(Refusal::NotUpgraded.into());
            }
        }
        if let Change::GiveUpLostWrites = change.plain() {
            self.serve(async |server| rescue::check_over(server.loss_search()).await).await?;
        }
        self.commit_and_catch_up(Action::Change(author, change)).await?;
        if is_news && let Some(server) = self.server.get() {
            Box::pin(spread::to_all(&server.context, &server.order)).await;
        }
        Ok(())
    }

    async fn issue_token(
        &self,
        author: Author,
        token: TokenRecord,
        signing_key: Secret,
    ) -> Result<TokenSerial> {
        let change = Change::IssueToken { token: Box::new(token), signing_key };
        self.commit_and_catch_up(Action::Change(author, change)).await.map(|number| number.0)
    }

    async fn tokens_after(&self, serial: TokenSerial) -> Result<Vec<(TokenSerial, TokenRecord)>> {
        self.serve(async |server| server.order.ask(TokensAfter(serial)).await).await
    }

    async fn tokens_for(
        &self,
        buckets: Vec<String>,
        after: TokenSerial,
    ) -> Result<Vec<(TokenSerial, TokenRecord)>> {
        self.serve(async |server| server.order.ask(TokensFor(buckets.clone(), after)).await).await
    }

    fn keyring(&self) -> HeldKeyring {
        self.keyring_cache.held()
    }

    async fn current_keyring(&self) -> Result<Arc<Keyring>> {
        self.serve_any_history(async |_| Ok(self.keyring_cache.current().await)).await
    }

    async fn keyring_at(&self, position: Position) -> Result<Arc<Keyring>> {
        self.serve_any_history(async |server| {
            let mut set_view = server.order.set_view();
            if set_view.position < position {
                set_view = server.order.current().await;
            }
            // The cache follows the set view in a task of its own, and so may be behind it or ahead.
            self.keyring_cache.adopt(&set_view.catalog.keyring);
            Ok(self.keyring_cache.held().keyring)
        })
        .await
    }

    async fn head(&self, name: &Name) -> Result<Info> {
        self.serve(async |server| Ok(server.order.ask(name.clone()).await?.info)).await
    }

    async fn get_selected(
        &self,
        client: Client,
        name: &Name,
        select: Select<'_>,
    ) -> Result<Download> {
        let download = self.get_or_refer(client, name, select, &|_| false).await?;
        Ok(download.expect("no referral is wanted"))
    }

    async fn get_or_refer(
        &self,
        client: Client,
        name: &Name,
        select: Select<'_>,
        is_wanted: &(dyn for<'a> Fn(&'a Info) -> bool + Sync),
    ) -> Result<Result<Download, u16>> {
        let fell_short = &AtomicBool::new(false);
        match self
            .serve(async |server| {
                server.reader.download_or_refer(client, name, select, is_wanted, fell_short).await
            })
            .await
        {
            Err(Error::Unavailable(_)) if fell_short.load(Ordering::Relaxed) => {
                Err(Error::Unavailable(TOO_FEW_FRAGMENTS.into()))
            }
            result => result,
        }
    }

    async fn checksum(&self, name: &Name, position: Position, range: Range<u64>) -> Result<u32> {
        self.serve(async |server| server.reader.checksum(name, position, range).await).await
    }

    fn watch(&self, key: &Key) -> Result<Box<dyn KeyWatch>> {
        let server = self.server.get().ok_or_else(|| self.timed_out())?;
        let puts = server.waiting.watch(key)?;
        Ok(server.streaming.watch(key, puts))
    }

    fn streams(&self, bucket: &str, key: &str) -> Option<Box<dyn Streams>> {
        self.serving.peek(|server| server.as_ref()?.streaming.of(bucket, key))
    }

    async fn buckets(&self) -> Result<Vec<Bucket>> {
        let catalog = self.serve(async |server| Ok(server.order.current().await.catalog)).await?;
        self.keyring_cache.adopt(&catalog.keyring);
        Ok(catalog.buckets())
    }

    fn bucket(&self, name: &str) -> Option<Arc<BucketConfig>> {
        self.server.peek(|server| server.as_ref()?.order.config_of(name))
    }

    fn bucket_created_at(&self, name: &str) -> Option<Position> {
        self.server.peek(|server| server.as_ref()?.order.peek_catalog(|it| it.created_at(name)))
    }

    fn bucket_created_ms(&self, name: &str) -> Option<u64> {
        self.server.peek(|server| server.as_ref()?.order.peek_catalog(|it| it.created_ms(name)))
    }

    async fn current_bucket(&self, name: &str) -> Result<Option<Arc<BucketConfig>>> {
        self.serve(async |server| {
            Ok(server.order.current().await.catalog.configs.get(name).cloned())
        })
        .await
    }

    async fn list(&self, request: &ListRequest) -> Result<Listing> {
        self.serve(async |server| server.order.ask(request.clone()).await).await
    }

    async fn usage(&self, bucket: &str) -> Result<BucketUsage> {
        self.serve(async |server| server.order.ask(UsageOf(bucket.into())).await).await
    }

    async fn versions(&self, request: VersionsRequest) -> Result<VersionListing> {
        self.serve(async |server| server.order.ask(request).await).await
    }

    async fn uploads(&self, request: UploadsRequest) -> Result<UploadListing> {
        self.serve(async |server| server.order.ask(request).await).await
    }

    async fn parts(&self, request: PartsRequest) -> Result<PartListing> {
        self.serve(async |server| server.order.ask(request).await).await
    }

    async fn object_parts(&self, request: ObjectPartsRequest) -> Result<ObjectParts> {
        self.serve(async |server| server.order.ask(request).await).await
    }

    async fn log(&self, request: LogRequest) -> Result<Vec<Line>> {
        self.serve(async |server| server.order.ask(request).await).await
    }

    async fn renumbering(&self) -> Result<Renumbering> {
        self.serve(async |server| {
            // Only a recovery changes it, so any state of this generation will do.
            let mut catalog = server.order.set_view().catalog;
            let generation = catalog.recoveries.last().map(|it| it.generation).unwrap_or_default();
            if generation < server.context.peers.generation() {
                catalog = server.order.current().await.catalog;
            }
            Ok(catalog.renumbering())
        })
        .await
    }

    async fn skip_trimmed(&self, from: Position, filter: LogFilter) -> Result<Position> {
        self.serve(async |server| server.order.ask(SkipTrimmed(from, filter)).await).await
    }

    async fn history(&self, from: Option<Mark>) -> Result<History> {
        self.serve(async |server| server.order.ask(HistoryFrom(from)).await).await
    }

    async fn pin_history(
        &self,
        author: Author,
        from: Option<Mark>,
        to: Option<Mark>,
    ) -> Result<History> {
        // The mark is taken first, so every history that has the pin has all that the mark covers.
        let history @ History { mark: end, continues, .. } = self.history(from).await?;
        let mark = to.unwrap_or(end);
        if mark != end {
            let continues = self.history(Some(mark)).await?.continues;
            if continues != Some(true) {
                return Ok(History { continues, ..history });
            }
        }
        let (reader, pinned) = match from {
            Some(_) if continues != Some(true) => return Ok(history),
            Some(from @ Mark { reader: Some(_), .. })
                if to.is_none() && from.position == end.position =>
            {
                return Ok(History { mark: from, ..history });
            }
            Some(Mark { reader: Some(reader), index, .. }) => (reader, index),
            _ => (new_reader(author.id(), self.context.env.random()), 0),
        };
        let pin = Action::Pin { reader, from: pinned, to: mark.index };
        match self.serve(async |server| server.gateway.administer(pin).await).await {
            Err(Error::Refused(Refusal::ConditionFailed)) => {
                Ok(History { continues: Some(false), ..history })
            }
            done => {
                done.map(|_| History { mark: Mark { reader: Some(reader), ..mark }, ..history })
            }
        }
    }

    async fn backup(&self, query: BackupQuery) -> Result<BackupAnswer> {
        self.serve(async |server| server.order.ask(query).await).await
    }

    async fn lost(&self, after: Option<&str>) -> Result<LostPage> {
        self.serve(async |server| server.loss_search().lost_values(after).await).await
    }

    async fn mend(&self, key: Key, position: Position, part: usize) -> Result<Box<dyn Mending>> {
        self.serve(|server| Mender::begin(server, (key, position), part)).await
    }

    fn position(&self) -> Position {
        let view = self.server.peek(|server| Some(server.as_ref()?.order.set_view()));
        view.map(|view| view.position).unwrap_or_default()
    }

    async fn reached(&self, position: Position) {
        let server = self.server.wait(Clone::clone).await;
        server.order.wait(|set_view| set_view.position >= position).await;
    }

    fn status(&self) -> Status {
        status::status(&self.context, self.server.get().as_deref())
    }

    async fn cluster_status(&self) -> Status {
        match self.server.get() {
            Some(server) => survey::survey(&server).await,
            None => self.status(),
        }
    }

    async fn checked_status(&self, links: Links) -> Status {
        match self.server.get() {
            Some(server) => survey::checked_survey(&server, links).await,
            None => self.status(),
        }
    }

    async fn confirmed_status(&self, links: Links) -> Status {
        match self.server.get() {
            Some(server) => survey::confirmed_survey(&server, links).await,
            None => self.status(),
        }
    }

    fn time(&self) -> Present {
        self.context.peers.time()
    }

    async fn known_time(&self) -> Result<Time> {
        let Context { env, peers, isolation, settings, .. } = &*self.context;
        if self.time().known().is_err() && !isolation.is_cut_off() {
            isolation.timeout(env, settings.request_timeout(), peers.time_is_known()).await;
        }
        self.time().known()
    }

    fn cluster_identity(&self) -> ClusterIdentity {
        let Context { identity, peers, .. } = &*self.context;
        ClusterIdentity { id: identity.owner().cluster, generation: peers.generation().0 }
    }

    async fn await_link(&self, way: Way, bytes: u64) {
        let Context { env, peers, .. } = &*self.context;
        if way == Way::Out && bytes >= SMALL_BYTES {
            let rank = Rank { class: Class::Old, began: env.now(), bytes: 0 };
            return peers.outbound.turn(rank, bytes).await;
        }
        // Bytes that are to be discarded have no guaranteed part of the link.
        while way == Way::In && !peers.inbound.queue_delay().is_zero() {
            env.sleep(peers.inbound.queue_delay()).await;
        }
        if way == Way::In { &peers.inbound } else { &peers.outbound }.charge(bytes);
    }

    fn holds_bodies_back(&self) -> bool {
        self.context.peers.inbound.is_paced()
            && self.serving.get().is_some_and(|it| it.gateway.admission().holds_bodies_back())
    }

    fn station(&self) -> Station {
        Station {
            id: self.context.identity.me.0,
            link_bytes_per_s: self.context.peers.outbound.bytes_per_s(),
            leads: self.serving.get().and_then(|it| it.order.leader())
                == Some(self.context.identity.me),
        }
    }

    fn keeper_of(&self, name: &Name, is_wanted: &dyn Fn(&Info) -> bool) -> Option<u16> {
        let server = self.serving.get()?;
        let (_, value) = server.order.voter()?.guess(name).filter(|(_, it)| is_wanted(&it.info))?;
        server.reader.keeper_of(&value).map(|keeper| keeper.0)
    }

    fn meter(&self) -> &Meter {
        &self.context.meter
    }

    fn is_slow(&self) -> bool {
        self.context.peers.report_of(self.context.identity.me).0.status.slow
    }

    async fn health(&self) -> Result<()> {
        let Context { peers, isolation, identity, .. } = &*self.context;
        if peers.is_leaving() || self.context.is_closing.get() {
            return Err(errors::stopping());
        }
        if isolation.is_cut_off() {
            return Err(self.timed_out());
        }
        // If a whole majority failed the check while it is named, a balancer would have nobody left.
        let server = self.server.get().filter(|server| {
            server.order.leader().is_some()
                || server.order.voter().is_some_and(|voter| voter.is_about_to_have_leader())
        });
        let server = server.ok_or_else(|| self.timed_out())?;
        if peers.is_self_lagging() {
            return Err(unavailable::lagging(&self.context, &server.order));
        }
        // Such a server does what it can through other sets, but any other server does better.
        let set_report = set_report::gather(&self.context);
        if let Some(problem) = set_report.problem(identity.shape, peers.seat().in_charge()) {
            return Err(Error::Unavailable(format!("in this server's set, {problem}")));
        }
        if server.order.set_view().catalog.phases.len() > 1 {
            let (context, order) = (self.context.clone(), server.order.clone());
            let check = move || links::lost_sets(context.clone(), order.clone());
            if let Some(set) = server.links.lost_sets.refreshed(&self.context, check).first() {
                let problem = format!("this server cannot reach set {set}, though its peers can");
                return Err(Error::Unavailable(problem));
            }
        }
        // A backlog is the same at every voter, so the check has as long as any request.
        self.serve(async |server| {
            server.order.current().await;
            server.gateway.ready().await;
            server.holder.check_history(&server.order).await
        })
        .await
    }
}
