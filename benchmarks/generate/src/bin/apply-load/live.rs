//! The records that 1,000 gateways would propose under live video. No share exists.
//!
//! Each turn of a stream puts a segment, overwrites a playlist, and deletes an old segment. One channel
//! in ten leaves its old segments to expiry instead.

use std::collections::VecDeque;

use shardwright_api::{
    Attributes, Author, BucketSetting, Change, Command, Condition, Etag, Grant, Grantee, Key,
    LifecycleRule, Lifetime, Right, Secret, Sent, Terms, Time, TokenRecord, WriteId,
};
use shardwright_core::model::ids::{
    BatchId, Incarnation, Place, Serial, ServerId, SessionId, SetId,
};
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::record::{
    Action, Batch, Cover, Expiry, NewPack, Record, Slice, Write,
};
use shardwright_core::model::rows::Hash;
use shardwright_core::model::schedule::{ExpiryRule, ExpiryTarget};
use shardwright_core::model::session::{Digest, Release};
use shardwright_core::model::watermarks::{Gap, Watermarks};
use shardwright_erasure::Shape;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

const SETS: u16 = 40;
const BUCKET: &str = "origin";
const RENDITIONS: [&str; 5] = ["1080p60", "720p60", "480p30", "360p30", "audio"];
const LIFETIME: Lifetime = Lifetime::Seconds(1);
const EXPIRED_IN_RECORD: usize = 512;
/// A playlist is written this many turns of other streams after its segment.
const PLAYLIST_LAG: u64 = 1500;

#[derive(Clone, Copy, clap::Args)]
pub struct Load {
    /// How many streams write. Five make a channel, which has one token.
    #[arg(long, default_value_t = 60_000)]
    pub streams: u64,
    /// How many segments each keeps.
    #[arg(long, default_value_t = 30)]
    pub window: u64,
    /// The mean number of writes in a record.
    #[arg(long, default_value_t = 3)]
    writes: u64,
    /// The mutations in a second, which sets how many lie between two watermarks.
    #[arg(long, default_value_t = 300_000)]
    rate: u64,
    /// How many times too fast the records' clock runs, so that write ids are forgotten in a short run.
    #[arg(long, default_value_t = 1)]
    hurry: u64,
    /// Leave out the balancers' write ids.
    #[arg(long)]
    no_ids: bool,
}

pub fn mix(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes())
}

fn wide(number: u64) -> [u8; 16] {
    xxh3_128(&number.to_le_bytes()).to_le_bytes()
}

impl Load {
    pub fn prefix(&self, turn: u64) -> String {
        let stream = turn % self.streams;
        let channel = u128::from_le_bytes(wide(stream / 5));
        format!("live/{channel:032x}/{}/", RENDITIONS[(stream % 5) as usize])
    }

    pub fn segment(&self, prefix: &str, turn: u64) -> Key {
        let name = format!("segment_{:09}.m4s", turn / self.streams);
        Key { bucket: BUCKET.into(), key: [prefix, &name].concat() }
    }
}

/// What a segment or a playlist with this number is stored with.
pub fn attributes(number: u64, is_playlist: bool) -> Attributes {
    let cache = if is_playlist { "max-age=1" } else { "public, max-age=31536000, immutable" };
    let (start, crc) = ([1, 0, 3, 1, 1, cache.len() as u8], mix(number).to_le_bytes());
    let headers = [&start, cache.as_bytes(), &[3, 0, 4], &crc[..4]].concat();
    Attributes { etag: Etag::of(wide(number)), headers, ..Attributes::default() }
}

pub struct Live {
    load: Load,
    numbering: Numbering,
    prefixes: Vec<String>,
    gateways: Vec<(ServerId, BatchId)>,
    /// Three for each turn.
    step: u64,
    batches: u64,
    watermarks: u64,
    /// The last position that these records take, since none of their writes is refused.
    pub position: u64,
    /// The positions of the segments that are left to expiry.
    expiring: VecDeque<u64>,
    expired: Vec<(String, u64)>,
}

impl Live {
    /// Also returns the records that set the cluster up.
    pub fn new(load: Load, shape: Shape) -> (Live, Vec<Record>) {
        let mut records = Vec::from_iter((1..=SETS).map(|set| Record::AddSet(SetId(set))));
        let mut gateways = Vec::new();
        let numbering = Numbering::uniform(shape);
        for server in (1..=SETS).flat_map(|set| numbering.span(SetId(set)).servers()) {
            records.push(Record::OpenSession {
                set: numbering.set_of(server),
                server,
                nonce: 1,
                seen: 0,
            });
            let (session, sequence) = (SessionId(records.len() as u64), mix(server.0.into()) >> 32);
            gateways.push((server, BatchId { session, sequence }));
        }
        let mut live = Live {
            load,
            numbering,
            prefixes: (0..load.streams).map(|stream| load.prefix(stream)).collect(),
            gateways,
            step: 0,
            batches: 0,
            watermarks: 0,
            position: 1,
            expiring: VecDeque::new(),
            expired: Vec::new(),
        };
        let rule = LifecycleRule { is_enabled: true, objects: Some(LIFETIME), ..<_>::default() };
        let setting = BucketSetting::Lifecycle(vec![rule]);
        let terms = Terms { grant: Grant::everywhere(Right::Watch), class: None, expires_ms: None };
        let token =
            TokenRecord { label: "channel".into(), created_ms: 0, issuer: "f".into(), terms };
        let issue = Change::IssueToken { token: token.into(), signing_key: Secret("key".into()) };
        let changes = [Change::Configure { bucket: BUCKET.into(), setting }].into_iter();
        let changes = changes.chain((0..load.streams.div_ceil(5)).map(|_| issue.clone()));
        let create = Command::CreateBucket { bucket: BUCKET.into(), is_public: false };
        let changes = changes.map(|it| Action::Change(Author::FoundingKey("f".into()), it));
        for action in [Action::Client(create)].into_iter().chain(changes) {
            records.push(live.batch(vec![Write { action, slices: Vec::new() }], 0));
        }
        (live, records)
    }

    /// How many turns have been taken.
    pub fn turns(&self) -> u64 {
        self.step / 3
    }

    pub fn next_record(&mut self) -> Record {
        let servers = self.gateways.len() as u64;
        if self.watermarks < self.position * 2 * servers / self.load.rate {
            self.watermarks += 1;
            let through = self.batches * 8 / 10 / u64::from(SETS) + 100;
            let gap = |back| Gap {
                serials: Serial(through - back)..=Serial(through - back),
                level: None,
            };
            let back = mix(self.watermarks) % 40;
            let held =
                Watermarks { through: Serial(through), gaps: vec![gap(50 + back), gap(back)] };
            let (server, _) = self.gateways[(self.watermarks * 7 % servers) as usize];
            return Record::Watermarks(server, Incarnation::FIRST, held);
        }
        if self.expired.len() >= EXPIRED_IN_RECORD {
            let (bucket, target) = (BUCKET.into(), ExpiryTarget::Object);
            let rule = ExpiryRule { bucket, prefix: String::new(), target, lifetime: LIFETIME };
            let (keys, time_ms) = (std::mem::take(&mut self.expired), self.now_ms() + 2000);
            self.position += keys.len() as u64;
            return Record::Expire(Expiry {
                ordered: None,
                nonce: 1,
                time_ms,
                rule,
                keys,
                scanned: Vec::new(),
            });
        }
        let (mut writes, mut pack_bytes) = (Vec::new(), 0);
        while writes.len() as u64 <= mix(!self.batches) % (2 * self.load.writes - 1) {
            let Some((command, len)) = self.next_command() else { continue };
            let (checksum, hash) = (mix(self.step) as u32, Some(Hash(wide(self.step << 8))));
            let slice = Slice { number: 0, offset: pack_bytes, len, checksum, hash };
            let slices = Vec::from_iter((len > 0).then_some(slice));
            writes.push(Write { action: Action::Client(command), slices });
            pack_bytes += len;
            self.position += 1;
        }
        self.batch(writes, pack_bytes)
    }

    fn now_ms(&self) -> u64 {
        1_800_000_000_000 + self.position * 1000 * self.load.hurry / self.load.rate
    }

    /// The write of the next step, if it has one, and the size of its value.
    fn next_command(&mut self) -> Option<(Command, u32)> {
        let Load { streams, window, no_ids, .. } = self.load;
        let (kind, noise) = (self.step % 3, mix(self.step) as u32);
        let turn = self.turns().checked_sub([0, PLAYLIST_LAG, window * streams][kind as usize]);
        self.step += 1;
        let (turn, condition) = (turn?, Condition::Always);
        let (prefix, token) = (&self.prefixes[(turn % streams) as usize], turn % streams / 5 + 1);
        let expires = token.is_multiple_of(10);
        let (command, len) = match kind {
            0 => {
                self.expiring.extend(expires.then_some(self.position + 1));
                let (key, attributes) = (self.load.segment(prefix, turn), attributes(turn, false));
                (Command::Put { key, attributes, condition }, 100_000 + noise % 200_000)
            }
            1 => {
                let key = Key { bucket: BUCKET.into(), key: [prefix, "index.m3u8"].concat() };
                let attributes = attributes(!turn, true);
                (Command::Put { key, attributes, condition }, 900 + noise % 400)
            }
            _ if expires => {
                let key = self.load.segment(prefix, turn).key;
                self.expired.push((key, self.expiring.pop_front()?));
                return None;
            }
            _ => (Command::Delete { key: self.load.segment(prefix, turn), condition }, 0),
        };
        let sent = Sent { ms: self.now_ms(), sender: mix((noise % 2).into()), count: self.step };
        let series = (kind == 1).then(|| wide(turn % streams));
        let id = WriteId { token, sent, digest: wide(!self.step << 1), series };
        Some((command.once((!no_ids).then_some(id)).by(Some(Grantee::Token(token))), len))
    }

    fn batch(&mut self, writes: Vec<Write>, value_bytes: u32) -> Record {
        self.batches += 1;
        let (noise, time_ms, count) = (mix(self.batches), self.now_ms(), self.gateways.len());
        let (server, id) = &mut self.gateways[noise as usize % count];
        let last = id.sequence;
        id.sequence += 1 + (noise >> 20) % BatchId::MAX_GAP;
        let cover = Cover { level: 2, absent: vec![Place(3), Place(17)], as_of: 1 << 30 };
        let len = value_bytes + 80 * writes.len() as u32;
        let pack = NewPack { len, checksum: noise as u32, cover, is_volume: false };
        Record::Batch(Batch {
            id: *id,
            digest: Digest::default(),
            set: self.numbering.set_of(*server),
            release: Release { below: id.sequence + 1, except: vec![last, id.sequence] },
            time_ms,
            ordered: Some(Time { earliest_ms: time_ms - 2, latest_ms: time_ms + 2 }),
            packs: Vec::from_iter((value_bytes > 0).then_some(pack)),
            writes,
        })
    }
}
