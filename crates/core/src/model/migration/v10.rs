//! Rows and records as formats 7 to 10 stored them, and what they become in format 11.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use shardwright_api::{
    self as api, Author, Condition, Credential, Key, Layout, Name, PagedMap, Phase, Position,
    RevokedTokens, Secret, UploadId,
};
use shardwright_erasure::Shape;

use super::convert::{Upgrade, frozen};
use crate::model::catalog::{self, Address, BucketEntry};
use crate::model::ids::{
    BatchId, Generation, Incarnation, PackId, Serial, ServerId, SessionId, SetId,
};
use crate::model::labels::Labels;
use crate::model::lineage::Lineage;
use crate::model::membership::Membership;
use crate::model::meta::{self, Tokens};
use crate::model::numbering::Numbering;
use crate::model::record::{self, Cover, Expiry, Rejoin, Unschedule};
use crate::model::retained::{self, Caps};
use crate::model::session::{self, Decision, Digest, Outcome, Release};
use crate::model::set::{self, Size};
use crate::model::stored::{Format, Stored};
use crate::model::watermarks::{Floors, Watermarks};
use crate::model::{losses, rows};

// Rows.
frozen! {
    struct Value => rows::Value {
        [old] info: Info,
        [old] extents: Vec<Extent>,
        layout: Option<Box<Layout>>,
        gateway: ServerId,
    } with { contest: None, appender: None };

    struct Info => api::Info {
        position: Position,
        size: u64,
        modified: api::Date,
        [old] attributes: Attributes,
    } with { shares_second: false, version: None };

    struct Attributes => api::Attributes { etag: api::Etag, headers: Vec<u8> } with {
        lock: None,
        tags: api::Tags::new(),
    };

    struct Pending => api::Pending {
        upload: UploadId,
        begun_ms: u64,
        headers: Vec<u8>,
        parts: u32,
        replaced: u64,
    } with { counted_bytes: None };

    struct Usage => rows::Usage { objects: u64, bytes: u64 } with { versions: 0, version_bytes: 0 };

    struct Extent => rows::Extent {
        set: SetId,
        pack: PackId,
        pack_len: u32,
        offset: u32,
        len: u32,
        checksum: u32,
    } with { hash: None };

    enum Fallback => losses::Fallback {
        Object { key: Key, [old] written: Value, [old] previous: Option<Value> },
        Part { key: Key, upload: UploadId, number: u16, [old] written: Value, [old] previous: Value },
        Move { name: Name, [old] original: Extent, [old] copy: Extent },
        NewPart { key: Key, upload: UploadId, number: u16, [old] written: Value },
        Receipt { name: Name, [old] written: Value },
    };
}

// Records.
frozen! {
    enum Record => record::Record {
        Batch([old] batch: Batch),
        OpenSession { set: SetId, server: ServerId, nonce: u64, seen: u64 },
        CloseSession(set: SetId, session: SessionId),
        Release(set: SetId, session: SessionId, release: Release),
        Rejoin(rejoin: Rejoin),
        Watermarks(server: ServerId, incarnation: Incarnation, watermarks: Watermarks),
        Trim(caps: Caps),
        AddSet(set: SetId),
        RemoveSet(set: SetId),
        SetAddress(server: ServerId, incarnation: Incarnation, at: String, cert_version: u64),
        Expire(expiry: Expiry),
        Lead(nonce: u64),
        AddSetAndDrainFirst(set: SetId),
        Unschedule(unschedule: Unschedule),
        Retract { server: ServerId, incarnation: Incarnation, seen: u64 },
        Announce(server: ServerId, incarnation: Incarnation, at: String, cert_version: u64),
        Settle(settlements: Vec<losses::Settlement>),
        Locate(server: ServerId, incarnation: Incarnation, at: String, cert_version: u64),
        Label(server: ServerId, incarnation: Incarnation, number: u64),
        Claim(server: ServerId, incarnation: Incarnation, at: String, cert_version: u64),
    };

    struct Batch => record::Batch {
        id: BatchId,
        set: SetId,
        release: Release,
        time_ms: u64,
        [old] packs: Vec<NewPack>,
        [old] writes: Vec<Write>,
    } with { ordered: None, digest: Digest::default() };

    struct NewPack => record::NewPack { len: u32, checksum: u32, cover: Cover, is_volume: bool };

    struct Write => record::Write { [old] action: Action, [old] slices: Vec<Slice> };

    enum Action => record::Action {
        Client([old] command: Command),
        Move { name: Name, pack: PackId, offset: u32 },
        Change(author: Author, [old] change: Change),
        Administer(author: Author, [old] command: Box<Command>),
        NoRoom,
        Pin { reader: u64, from: u64, to: u64 },
    };

    enum Command => api::Command {
        CreateBucket { bucket: String, is_public: bool },
        DeleteBucket { bucket: String },
        Put { key: Key, [old] attributes: Attributes, condition: Condition },
        Delete { key: Key, condition: Condition },
        Append { [old] attributes: Attributes, idempotency_key: Option<String> },
        Trim { before: Position },
        Multipart { key: Key, [old] step: Box<Step> },
        Once { id: api::WriteId, [old] command: Box<Command> },
    };

    enum Step => api::Step {
        Begin { headers: Vec<u8> },
        Part { upload: UploadId, number: u16, [old] attributes: Attributes },
        Complete { layout: Layout, replaced: u64, [old] attributes: Attributes, condition: Condition },
        Abort { upload: UploadId },
    };

    enum Change => api::Change {
        Drain { set: u16 },
        Keep { set: u16 },
        Issue(key: Arc<Credential>),
        Revoke { id: String, founder: String },
        Configure { bucket: String, [old] setting: BucketSetting },
        IssueToken { token: Box<api::TokenRecord>, signing_key: Secret },
        RevokeToken(serial: api::TokenSerial),
        Reopen { set: u16 },
        GiveUpLostWrites,
        ReserveSet { set: u16 },
    };

    enum BucketSetting => api::BucketSetting {
        Cors(rules: Vec<api::CorsRule>),
        Lifecycle([old] rules: Vec<LifecycleRule>),
        Policy(policy: Option<api::Policy>),
        Public(is_public: bool),
        Wait(wait_s: u32),
    };

    struct LifecycleRule => api::LifecycleRule {
        id: String,
        prefix: String,
        has_bare_prefix: bool,
        is_enabled: bool,
        objects: Option<api::Lifetime>,
        uploads: Option<api::Lifetime>,
    } with { noncurrent: None, markers: None, tags: api::Tags::new() };

    struct Slice => record::Slice {
        number: u32,
        offset: u32,
        len: u32,
        checksum: u32,
    } with { hash: None };
}

impl Upgrade<Numbering> for Shape {
    fn upgrade(self) -> Numbering {
        Numbering::uniform(self)
    }
}

// The cluster metadata.
frozen! {
    struct ClusterMeta => meta::ClusterMeta {
        [old] numbering: Shape,
        applied: u64,
        term: u64,
        [old] lineage: Lineage,
        membership: Arc<Membership>,
        position: Position,
        last_upload: UploadId,
        [old] catalog: Box<Catalog>,
        [old] sets: BTreeMap<SetId, Box<Set>>,
        [old] retained: Retained,
        last_expiry: u64,
        changed_at: u64,
        tokens: Tokens,
        passed_ms: u64,
        tombstones: u64,
        tombstones_from_ms: u64,
        write_ids: Range<u64>,
        forgotten_ms: u64,
        [old] losses: Box<Losses>,
        labels: BTreeMap<SetId, Arc<Labels>>,
    } with {
        backups: Default::default(),
        format: Format::V10,
    };

    struct Retained => retained::Retained {
        trimmed_before: Position,
        appends_from: Position,
        history_from: Position,
        history_bytes: u64,
        idempotency_from: Position,
        idempotency_keys: u64,
        part_gc_from: u64,
        part_gc_cursor: u32,
        part_gc_to: u64,
    } with { skipped_before: Position(0), kept_from: 0, released_before: 0, kept_to: 0 };

    struct Losses => losses::Losses {
        reopened_at: BTreeMap<SetId, u64>,
        recovered_at: u64,
        fallbacks: u64,
        fallbacks_made: u64,
    } with {
        overruled: BTreeMap::new(),
        replays: 0,
        replays_made: 0,
    };

    struct Catalog => catalog::Catalog {
        changed_at: u64,
        [old] buckets: BTreeMap<String, Bucket>,
        [old] configs: BTreeMap<String, Box<BucketConfig>>,
        phases: BTreeMap<SetId, Phase>,
        addresses: PagedMap<ServerId, Address>,
        [old] keyring: Box<Keyring>,
        [old] recoveries: Vec<Recovery>,
    } with {
        damage: Default::default(),
        voting: Default::default(),
        config_bytes: None,
    };

    struct BucketConfig => api::BucketConfig {
        cors: Vec<api::CorsRule>,
        [old] lifecycle: Vec<LifecycleRule>,
        policy: Option<api::Policy>,
        acl: api::Acl,
        wait_s: u32,
    } with {
        varies_by_class: false,
        modes: api::Modes::default(),
        versioning: api::Versioning::Off,
        quota: api::Quota::default(),
        tags: api::Tags::new(),
        notifications: Vec::new(),
    };

    struct Bucket => BucketEntry { created_ms: u64 } with { created_at: Position(0) };

    struct Keyring => api::Keyring {
        revision: u64,
        credentials: PagedMap<String, Arc<Credential>>,
        retired: BTreeSet<String>,
        token_key: Option<Secret>,
        revoked_tokens: RevokedTokens,
    } with {
        former: PagedMap::default(),
        earlier_token_keys: Vec::new(),
        suspended: api::Suspended::default(),
    };

    struct Recovery => catalog::Recovery {
        generation: Generation,
        lost_from: Position,
        position: Position,
    };

    struct Set => set::Set {
        [old] members: Box<Vec<Member>>,
        last_serial: Serial,
        floors: Arc<Floors>,
        [old] sessions: BTreeMap<SessionId, Box<Session>>,
        size: Size,
    } with {
        interrupted: Arc::default(),
    };

    struct Member => set::Member {
        incarnation: Incarnation,
        nonce: u64,
        since: u64,
        watermarks: Watermarks,
    };

    struct Session => session::Session {
        server: ServerId,
        nonce: u64,
        released: Release,
        [old] outcomes: Vec<Decided>,
    };

    struct Decided => Decision { sequence: u64, outcome: Outcome } with { digest: Digest::default() };
}

impl Upgrade<Lineage> for Lineage {
    fn upgrade(mut self) -> Lineage {
        self.forget_as_before_format_11();
        self
    }
}

impl Stored for Record {
    /// It began with a version of its own.
    fn take(format: Format, body: &[u8]) -> Option<(Self, &[u8])> {
        let (Format::V10, [6, record @ ..]) = (format, body) else { return None };
        postcard::take_from_bytes(record).ok()
    }
}

impl Stored for ClusterMeta {
    /// It began with a version of its own. Version 7 left out `labels`, and 6 all from `passed_ms` on.
    /// Each of their fields was then zero or empty, which is encoded as one zero.
    fn take(format: Format, body: &[u8]) -> Option<(Self, &[u8])> {
        let (meta, zeros) = match (format, body) {
            (Format::V10, [6, meta @ ..]) => (meta, 11),
            (Format::V10, [7, meta @ ..]) => (meta, 1),
            (Format::V10, [8, meta @ ..]) => (meta, 0),
            _ => return None,
        };
        Some((postcard::from_bytes(&[meta, &vec![0; zeros]].concat()).ok()?, &[]))
    }
}
