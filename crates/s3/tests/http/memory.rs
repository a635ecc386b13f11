//! A service in memory, which tests can inspect and make fail.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shardwright_api::*;
use tokio::sync::watch;

/// Fri, 01 Jan 2021 00:00:00 GMT and a half second.
const NOW_MS: u64 = 1_609_459_200_500;

#[derive(Default)]
pub struct State {
    pub buckets: BTreeMap<String, BTreeMap<String, Position>>,
    pub values: BTreeMap<Position, (Info, Bytes)>,
    pub lines: Vec<Line>,
    pub oldest: Position,
    pub appended: BTreeMap<String, Position>,
    /// The answer to every call, if set.
    pub failure: Option<Error>,
    /// Downloads fail after their first byte.
    pub cut_downloads: bool,
    /// A write that is ordered just before the next upload's.
    pub overtaking: Option<(Command, Bytes)>,
    pub uploads_begun: usize,
    /// How many requests have found the service busy.
    pub held: usize,
    pub holds_bodies_back: bool,
    pub log_reads: usize,
    pub keyring_reads: usize,
    pub keyring: Arc<Keyring>,
    pub tokens: Vec<TokenRecord>,
    pub configs: BTreeMap<String, Arc<BucketConfig>>,
    /// The server's own copy of `configs`, until it next asks for the buckets or the keyring.
    pub lagging_configs: Option<BTreeMap<String, Arc<BucketConfig>>>,
}

#[derive(Clone, Default)]
pub struct Memory {
    pub state: Arc<Mutex<State>>,
    /// While this is set, downloads that have begun yield nothing.
    pub holds_downloads: watch::Sender<bool>,
    /// While this is set, reads wait before they look their keys up.
    pub holds_lookups: watch::Sender<bool>,
    /// While this is set, uploads, new tokens and whatever needs the link wait.
    pub is_busy: watch::Sender<bool>,
    position: watch::Sender<Position>,
    meter: Arc<shardwright_api::Meter>,
}

impl Memory {
    async fn await_leisure(&self) {
        let mut is_busy = self.is_busy.subscribe();
        self.state.lock().held += usize::from(*is_busy.borrow());
        is_busy.wait_for(|is_busy| !is_busy).await.unwrap();
    }

    /// Wakes the waiting reads, as any write does.
    pub fn wake_readers(&self) {
        self.position.send_modify(|_| {});
    }

    fn with<T>(&self, action: impl FnOnce(&mut State) -> Result<T, Refusal>) -> Result<T> {
        let mut state = self.state.lock();
        state.failure.clone().map_or(Ok(()), Err)?;
        let outcome = action(&mut state);
        let last = state.lines.len() as u64;
        self.position.send_if_modified(|position| {
            std::mem::replace(position, Position(last)) != Position(last)
        });
        Ok(outcome?)
    }
}

impl State {
    fn apply(&mut self, command: Command, value: Bytes) -> Result<Position, Refusal> {
        let position = Position(self.lines.len() as u64 + 1);
        let size = value.len() as u64;
        let stored = |attributes| {
            (
                Info {
                    position,
                    size,
                    modified: NOW_MS.into(),
                    shares_second: false,
                    attributes,
                    version: None,
                },
                value.clone(),
            )
        };
        let op = match command {
            Command::Version { .. } | Command::CreateLockedBucket { .. } => {
                return Err(Refusal::NoObjectLock);
            }
            Command::Limited { command, .. } => return self.apply(*command, value),
            Command::Once { .. } | Command::Sealed { .. } | Command::Refuse { .. } => {
                unreachable!("no test here sends a write's id")
            }
            Command::CreateTaggedBucket { bucket, is_public, tags, .. } => {
                let create = Command::CreateBucket { bucket: bucket.clone(), is_public };
                let position = self.apply(create, value)?;
                Arc::make_mut(self.configs.entry(bucket).or_default()).tags = tags;
                return Ok(position);
            }
            Command::Disown { .. } | Command::Measure { .. } => {
                unreachable!("no test here has redundant encoders")
            }
            Command::CreateBucket { bucket, is_public } if self.buckets.contains_key(&bucket) => {
                let was_public =
                    self.configs.get(&bucket).is_some_and(|config| config.acl.is_public());
                return Err(match was_public == is_public {
                    true => Refusal::BucketExists,
                    false => Refusal::BucketHasOtherAcl,
                });
            }
            Command::CreateBucket { bucket, is_public } => {
                if is_public {
                    let config = BucketConfig { acl: is_public.into(), ..BucketConfig::default() };
                    self.configs.insert(bucket.clone(), Arc::new(config));
                }
                self.buckets.insert(bucket.clone(), BTreeMap::new());
                Op::CreateBucket { bucket }
            }
            Command::DeleteBucket { bucket } if self.bucket(&bucket)?.is_empty() => {
                self.buckets.remove(&bucket);
                Op::DeleteBucket { bucket }
            }
            Command::DeleteBucket { .. } => return Err(Refusal::BucketNotEmpty),
            Command::Put { key, attributes, condition } => {
                self.remove(&key, condition)?;
                self.bucket(&key.bucket)?.insert(key.key.clone(), position);
                let etag = attributes.etag;
                self.values.insert(position, stored(attributes));
                Op::Put { key, size, etag }
            }
            Command::Delete { key, condition } => {
                self.remove(&key, condition)?;
                Op::Delete { key }
            }
            Command::Append { attributes, idempotency_key } => {
                let etag = attributes.etag;
                let first = idempotency_key
                    .map(|key| shardwright_api::unseal(&key).0.into())
                    .map_or(position, |k| *self.appended.entry(k).or_insert(position));
                if first != position {
                    let same = self.values[&first].0.attributes.etag == etag;
                    return same.then_some(first).ok_or(Refusal::IdempotencyMismatch);
                }
                self.values.insert(position, stored(attributes));
                Op::Append { size, etag }
            }
            Command::Place { .. } => return Err(Refusal::ConditionFailed),
            Command::Trim { before } => {
                self.oldest = self.oldest.max(before.min(position));
                Op::Trim { before }
            }
            Command::Multipart { .. } => return Err(Refusal::NoSuchUpload),
        };
        self.lines.push(Line { position, op, was: None, stamp: None });
        Ok(position)
    }

    fn bucket(&mut self, name: &str) -> Result<&mut BTreeMap<String, Position>, Refusal> {
        self.buckets.get_mut(name).ok_or(Refusal::NoSuchBucket)
    }

    fn remove(&mut self, key: &Key, condition: Condition) -> Result<(), Refusal> {
        let held = self.bucket(&key.bucket)?.get(&key.key).copied();
        if condition.refusal(held.map(|position| &self.values[&position].0)).is_some() {
            return Err(Refusal::ConditionFailed);
        }
        self.bucket(&key.bucket)?.remove(&key.key);
        self.values.remove(&held.unwrap_or(Position(0)));
        Ok(())
    }

    fn find(&mut self, name: &Name) -> Result<(Info, Bytes), Refusal> {
        let position = match name {
            Name::Key(key) => *self.bucket(&key.bucket)?.get(&key.key).ok_or(Refusal::NoSuchKey)?,
            Name::Position(at) if *at > Position(self.lines.len() as u64) => {
                Err(Refusal::NoSuchPosition)?
            }
            Name::Position(at) => *at,
            Name::Part { .. } | Name::Version { .. } | Name::Versioned { .. } => {
                return Err(Refusal::Gone);
            }
        };
        self.values.get(&position).cloned().ok_or(Refusal::Gone)
    }

    fn list(&mut self, request: &ListRequest) -> Result<Listing, Refusal> {
        let ListRequest { bucket, prefix, delimiter, after, limit } = request;
        let mut entries = BTreeMap::new();
        for (key, &position) in &*self.bucket(bucket)? {
            let Some(rest) = key.strip_prefix(prefix) else { continue };
            match rest.split_once(delimiter).filter(|_| !delimiter.is_empty()) {
                Some((start, _)) => entries.insert(format!("{prefix}{start}{delimiter}"), None),
                None => entries.insert(key.clone(), Some(position)),
            };
        }
        entries.retain(|name, _| name > after);
        let next = entries.keys().nth(limit - 1).filter(|_| entries.len() > *limit).cloned();
        let mut listing = Listing { next, ..Default::default() };
        for (name, position) in entries.into_iter().take(*limit) {
            match position {
                Some(position) => listing.objects.push((name, self.values[&position].0.clone())),
                None => listing.prefixes.push(name),
            }
        }
        Ok(listing)
    }
}

/// Wakes its reader after a write to any key.
struct AnyWrite(watch::Receiver<Position>);

#[async_trait]
impl KeyWatch for AnyWrite {
    async fn changed(&mut self, limit: Duration) -> Result<()> {
        let _ = tokio::time::timeout(limit, self.0.changed()).await;
        Ok(())
    }
}

#[async_trait]
impl Service for Memory {
    async fn upload_as(
        &self,
        _: Client,
        _size: Option<u64>,
        _: Option<WriteClass>,
    ) -> Result<Box<dyn Upload>> {
        self.await_leisure().await;
        self.with(|state| {
            state.uploads_begun += 1;
            Ok(Box::new(Pending(self.clone(), Vec::new())) as _)
        })
    }

    fn level(&self) -> shardwright_api::HeardLevel {
        shardwright_api::HeardLevel::at_least(13)
    }

    async fn commit(&self, command: Command) -> Result<Receipt> {
        self.with(|state| state.apply(command, Bytes::new()).map(Receipt::from))
    }

    fn keyring(&self) -> HeldKeyring {
        HeldKeyring { keyring: self.state.lock().keyring.clone(), is_recent: true }
    }

    async fn current_keyring(&self) -> Result<Arc<Keyring>> {
        self.state.lock().keyring_reads += 1;
        self.state.lock().lagging_configs = None;
        Ok(self.keyring().keyring)
    }

    async fn head(&self, name: &Name) -> Result<Info> {
        self.with(|state| Ok(state.find(name)?.0))
    }

    async fn get_selected(&self, _: Client, name: &Name, select: Select<'_>) -> Result<Download> {
        self.holds_lookups.subscribe().wait_for(|is_held| !is_held).await.unwrap();
        self.with(|state| {
            let (info, value) = state.find(name)?;
            let range = select(&info);
            let bytes = value.slice(range.start as usize..range.end as usize);
            let pieces = match state.cut_downloads {
                true => vec![Ok(bytes.slice(..1)), Err(Error::Unavailable("lost".into()))],
                false => vec![Ok(bytes)],
            };
            let mut held = self.holds_downloads.subscribe();
            let body = stream::once(async move {
                held.wait_for(|is_held| !is_held).await.unwrap();
                stream::iter(pieces)
            });
            Ok(Download { info, range, body: body.flatten().boxed() })
        })
    }

    async fn checksum(&self, name: &Name, position: Position, range: Range<u64>) -> Result<u32> {
        self.with(|state| match state.find(name)? {
            (info, _) if info.position != position => Err(Refusal::Gone),
            (_, value) => Ok(checksum(&value[range.start as usize..range.end as usize])),
        })
    }

    async fn buckets(&self) -> Result<Vec<Bucket>> {
        self.state.lock().lagging_configs = None;
        let bucket = |name: &String| Bucket {
            name: name.clone(),
            created_at: Position(0),
            created_ms: NOW_MS,
        };
        self.with(|state| Ok(state.buckets.keys().map(bucket).collect()))
    }

    fn bucket(&self, name: &str) -> Option<Arc<BucketConfig>> {
        let state = self.state.lock();
        state.lagging_configs.as_ref().unwrap_or(&state.configs).get(name).cloned()
    }

    async fn list(&self, request: &ListRequest) -> Result<Listing> {
        self.with(|state| state.list(request))
    }

    // Versions and multipart uploads are tested against real servers. Here there never are any.
    async fn usage(&self, _: &str) -> Result<BucketUsage> {
        self.with(|_| Ok(BucketUsage::default()))
    }

    async fn versions(&self, _: VersionsRequest) -> Result<VersionListing> {
        self.with(|_| Ok(VersionListing::default()))
    }

    async fn uploads(&self, _: UploadsRequest) -> Result<UploadListing> {
        self.with(|_| Ok(UploadListing::default()))
    }

    async fn parts(&self, _: PartsRequest) -> Result<PartListing> {
        self.with(|_| Err(Refusal::NoSuchUpload))
    }

    async fn object_parts(&self, request: ObjectPartsRequest) -> Result<ObjectParts> {
        Ok(ObjectParts { info: self.head(&Name::Key(request.key)).await?, parts: Vec::new() })
    }

    async fn log(&self, request: LogRequest) -> Result<Vec<Line>> {
        self.with(|state| {
            state.log_reads += 1;
            if request.from < state.oldest {
                return Err(Refusal::Trimmed { oldest: state.oldest });
            }
            let lines = state.lines.iter().filter(|line| line.position >= request.from);
            let lines =
                lines.filter(|l| !request.appends_only || matches!(l.op, Op::Append { .. }));
            Ok(lines.take(request.limit).cloned().collect())
        })
    }

    async fn history(&self, _: Option<shardwright_api::Mark>) -> Result<shardwright_api::History> {
        Ok(Default::default())
    }

    async fn backup(
        &self,
        _: shardwright_api::BackupQuery,
    ) -> Result<shardwright_api::BackupAnswer> {
        Err(Refusal::NoSuchSnapshot.into())
    }

    async fn lost(&self, _: Option<&str>) -> Result<shardwright_api::LostPage> {
        Ok(Default::default())
    }

    async fn mend(
        &self,
        _: Key,
        _: Position,
        _: usize,
    ) -> Result<Box<dyn shardwright_api::Mending>> {
        Err(Refusal::NoSuchVersion.into())
    }

    fn watch(&self, _: &Key) -> Result<Box<dyn KeyWatch>> {
        let mut position = self.position.subscribe();
        position.mark_changed();
        Ok(Box::new(AnyWrite(position)))
    }

    async fn reached(&self, position: Position) {
        self.position.subscribe().wait_for(|applied| *applied >= position).await.unwrap();
    }

    fn status(&self) -> Status {
        Status { leader: Some(3), position: self.position.borrow().0, ..Default::default() }
    }

    fn time(&self) -> shardwright_api::Present {
        shardwright_api::Time::exactly(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64)
            .into()
    }

    fn cluster_identity(&self) -> shardwright_api::ClusterIdentity {
        Default::default()
    }

    fn meter(&self) -> &shardwright_api::Meter {
        &self.meter
    }

    async fn cluster_status(&self) -> Status {
        self.status()
    }

    async fn commit_all(&self, commands: Vec<Command>) -> Result<Vec<Result<Receipt, Refusal>>> {
        let mut state = self.state.lock();
        Ok(commands
            .into_iter()
            .map(|command| state.apply(command, Bytes::new()).map(Receipt::from))
            .collect())
    }

    async fn administer(&self, author: Author, command: Command) -> Result<Position> {
        self.with(|state| state.keyring.check(&author))?;
        self.execute(command).await
    }

    async fn change(&self, author: Author, change: Change) -> Result<()> {
        self.with(|state| state.keyring.check(&author))?;
        self.with(|state| match change {
            Change::Issue(credential) => Arc::make_mut(&mut state.keyring).issue(credential),
            Change::Revoke { id, founder } => {
                Arc::make_mut(&mut state.keyring).revoke(&id, &founder)
            }
            Change::RevokeToken(serial) => {
                Arc::make_mut(&mut state.keyring).revoked_tokens.insert(serial..serial + 1);
                Ok(())
            }
            Change::Configure { bucket, setting } => {
                Arc::make_mut(state.configs.entry(bucket).or_default()).set(setting);
                Ok(())
            }
            _ => Ok(()),
        })
    }

    async fn issue_token(
        &self,
        author: Author,
        token: TokenRecord,
        signing_key: Secret,
    ) -> Result<TokenSerial> {
        self.await_leisure().await;
        self.with(|state| {
            state.keyring.check(&author)?;
            Arc::make_mut(&mut state.keyring).token_key.get_or_insert(signing_key);
            state.tokens.push(token);
            Ok(state.tokens.len() as TokenSerial)
        })
    }

    async fn tokens_after(&self, serial: TokenSerial) -> Result<Vec<(TokenSerial, TokenRecord)>> {
        self.with(|state| Ok((1..).zip(state.tokens.clone()).skip(serial as usize).collect()))
    }

    async fn tokens_for(
        &self,
        buckets: Vec<String>,
        after: TokenSerial,
    ) -> Result<Vec<(TokenSerial, TokenRecord)>> {
        let mut tokens = self.tokens_after(after).await?;
        tokens.retain(|(_, token)| buckets.iter().any(|it| token.terms.grant.names(it)));
        Ok(tokens)
    }

    fn bucket_created_at(&self, name: &str) -> Option<Position> {
        self.state.lock().buckets.contains_key(name).then_some(Position(0))
    }

    fn bucket_created_ms(&self, name: &str) -> Option<u64> {
        self.bucket_created_at(name).map(|_| NOW_MS)
    }

    async fn await_link(&self, _: Way, _: u64) {
        self.await_leisure().await;
    }

    fn holds_bodies_back(&self) -> bool {
        self.state.lock().holds_bodies_back
    }

    async fn health(&self) -> Result<()> {
        self.with(|_| Ok(()))
    }
}

struct Pending(Memory, Vec<u8>);

#[async_trait]
impl Upload for Pending {
    async fn push_checksummed(&mut self, arrived: Checksummed) -> Result<()> {
        assert!(arrived.is_intact());
        self.1.extend_from_slice(&arrived.bytes);
        Ok(())
    }

    fn verify(&self, expected: u32) -> Result<()> {
        if checksum(&self.1) == expected { Ok(()) } else { Err(Error::Corrupted) }
    }

    async fn commit(self: Box<Self>, command: Command) -> Result<Receipt> {
        let Pending(memory, value) = *self;
        memory.with(|state| {
            if let Some((command, value)) = state.overtaking.take() {
                state.apply(command, value).expect("it has no condition");
            }
            state.apply(command, value.into()).map(Receipt::from)
        })
    }
}
