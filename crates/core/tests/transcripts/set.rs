//! Scripts about the shares of one set of 25 servers.
//!
//! The erasure code, [`Dispersal`], the replicated [`Machine`], each server's planner and the
//! choice of what to merge are all real, and so are the bytes. The script stands in for the network
//! and for Raft: it says which messages arrive, and a record commits as soon as it is proposed.
//!
//! After every command, each live pack must survive as many more failures as would make twelve.

use std::collections::BTreeMap;
use std::error::Error;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use shardwright_api::Name;
use shardwright_core::maintenance::candidates::partitions_of;
use shardwright_core::maintenance::merging::{self, Round};
use shardwright_core::model::contents::{self, LiveExtent};
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{Incarnation, PackId, Place, ServerId, SetId};
use shardwright_core::model::record::{Action, Cover, NewPack, Record, Slice, Write};
use shardwright_core::model::rows::{Extent, Pack};
use shardwright_core::model::session::Outcome;
use shardwright_core::policy::dispersal::Dispersal;
use shardwright_core::prune::planner::LocalShares;
use shardwright_core::state::machine::{Machine, PackChanges, Payload};
use shardwright_core::state::read::State;
use shardwright_erasure::{Code, Level, Shape};

use crate::records;
use crate::server::{Disk, Server};

// These are the server's default settings.
const SERVERS: usize = 25;
const SLACK: Level = 2;
const STRAGGLER_WAIT: Duration = Duration::from_millis(15);
const MERGE_AFTER_S: u32 = 3600;
const VOLUME_BYTES: u64 = 64 << 20;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// One server, or a range of them such as `0-22`.
pub struct Servers(Vec<Place>);

impl FromStr for Servers {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> std::result::Result<Servers, Self::Err> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Ok(Servers((first.parse()?..=last.parse()?).map(Place).collect()))
    }
}

#[derive(goldenscript::Command)]
pub enum Command {
    /// A gateway makes a pack of one value, and sends its shares.
    Put {
        key: String,
        #[arg(key)]
        bytes: usize,
    },
    /// The layers that were sent reach these servers, which sync them and answer.
    Store(Servers),
    /// The gateway waits for the servers that have not answered, and then gives up on them.
    GiveUp,
    /// The record of the pack that is being written commits.
    Commit,
    /// A whole write with no stragglers: `put`, `store`, `commit` and `announce`.
    Write {
        key: String,
        #[arg(key)]
        bytes: usize,
    },
    /// These servers' watermarks commit.
    Announce(Servers),
    /// These servers fetch whatever their planners say that they lack.
    Repair(Servers),
    /// The server whose turn it is merges the packs that are due, and sends the new pack's shares.
    Merge,
    /// These servers stop applying the log.
    Lag(Servers),
    /// These servers stop.
    Crash(Servers),
    /// These servers start again, with their disks.
    Restart(Servers),
    /// So many seconds pass.
    Wait(u64),
    /// Reads a value from the servers that are up, and checks its bytes.
    Get(String),
    /// Shows who holds what of each pack.
    Show,
}

/// A pack that is being written.
struct Upload {
    id: PackId,
    bytes: Bytes,
    /// Each write, and the key that it is for.
    writes: Vec<(String, Write)>,
    dispersal: Dispersal,
    /// The log's last index when the shares were sent.
    sent_at: u64,
    /// The level that is on its way to each server.
    in_flight: BTreeMap<Place, Level>,
}

pub struct Set {
    shape: Shape,
    code: Code,
    machine: Machine,
    /// The state and the changes to the pack table after each entry.
    log: Vec<(State, PackChanges)>,
    servers: Vec<Server>,
    /// Every pack that was ever begun, and its length.
    packs: BTreeMap<PackId, usize>,
    upload: Option<Upload>,
    /// What a client would expect each key to hold.
    acknowledged: BTreeMap<String, Bytes>,
    now: Duration,
    lines: Vec<String>,
}

// Writing.
impl Set {
    pub fn new() -> Set {
        let shape = Shape::new(SERVERS).unwrap();
        let mut set = Set {
            shape,
            code: Code::new(shape),
            machine: records::machine(shape),
            log: Vec::new(),
            servers: (0..SERVERS).map(|_| Server::start(shape, Disk::default())).collect(),
            packs: BTreeMap::new(),
            upload: None,
            acknowledged: BTreeMap::new(),
            now: Duration::from_secs(1_800_000_000),
            lines: Vec::new(),
        };
        records::preamble().into_iter().for_each(|record| set.apply(record));
        set
    }

    fn state(&self) -> &State {
        &self.log.last().expect("the log has its preamble").0
    }

    fn apply(&mut self, record: Record) {
        self.machine.apply(self.log.len() as u64 + 1, 1, Payload::Record(record)).unwrap();
        self.log.push(self.machine.publish());
        self.catch_up();
    }

    fn catch_up(&mut self) {
        self.servers.iter_mut().for_each(|server| server.catch_up(&self.log, self.now));
    }

    fn put(&mut self, key: &str, len: usize) {
        let mut value = vec![0; len];
        StdRng::seed_from_u64(self.packs.len() as u64).fill_bytes(&mut value);
        self.begin(vec![(key.into(), records::put(key), value.into())]);
    }

    /// Makes a pack of these values and their table of contents, and sends its shares.
    fn begin(&mut self, values: Vec<(String, Action, Bytes)>) {
        let mut bytes = Vec::new();
        let mut writes = Vec::new();
        for (key, action, value) in values {
            let (offset, len) = (bytes.len() as u32, value.len() as u32);
            let slices = vec![Slice { number: 0, offset, len, checksum: 0, hash: None }];
            writes.push((key, Write { action, slices }));
            bytes.extend(value);
        }
        bytes.extend(contents::encode(&writes.iter().map(|(_, it)| it.clone()).collect_vec(), &[]));
        let id = PackId { batch: records::batch_id(self.packs.len() as u64 + 1), number: 0 };
        self.packs.insert(id, bytes.len());
        let keys = writes.iter().map(|(key, _)| key).join(", ");
        self.lines.push(format!("{} has {} bytes: {keys}", name(id), bytes.len()));

        let away = self.servers.iter().map(|server| !server.is_up).collect();
        let mut upload = Upload {
            id,
            bytes: bytes.into(),
            writes,
            dispersal: Dispersal::new(self.shape, away, SLACK),
            sent_at: self.state().meta.applied,
            in_flight: BTreeMap::new(),
        };
        self.send(&mut upload);
        self.upload = Some(upload);
    }

    fn send(&mut self, upload: &mut Upload) {
        let sends = upload.dispersal.sends();
        upload.in_flight.extend(sends.iter().map(|(server, layers)| (*server, *layers.end())));
        for (layers, sends) in &sends.into_iter().chunk_by(|(_, layers)| layers.clone()) {
            let layer_len = |layer| self.code.layer_len(upload.bytes.len(), layer);
            self.lines.push(format!(
                "sends layers {}-{} to {}: {} bytes each",
                layers.start(),
                layers.end(),
                ranges(sends.map(|(server, _)| server)),
                layers.clone().map(layer_len).sum::<usize>(),
            ));
        }
    }

    fn store(&mut self, servers: &[Place]) -> Result<()> {
        let upload = self.upload.as_mut().ok_or("no pack is being written")?;
        for &server in servers {
            let level = upload.in_flight.remove(&server).ok_or("nothing is on its way there")?;
            let row = upload.id.row(self.shape, server);
            self.servers[server].store(upload.id, self.code.encode_row(&upload.bytes, row, level));
            upload.dispersal.acknowledged(server, Some(level));
        }
        let level = upload.dispersal.level();
        let answered = upload.dispersal.present().count() - upload.in_flight.len();
        let needed = SERVERS - usize::from(level);
        let verdict = match upload.dispersal.cover() {
            Some((cover, _)) => format!("covered at level {cover}"),
            None => format!("not covered, that takes {needed}"),
        };
        self.lines.push(format!("{answered} have acknowledged level {level}: {verdict}"));
        Ok(())
    }

    fn give_up(&mut self) -> Result<()> {
        let mut upload = self.upload.take().ok_or("no pack is being written")?;
        let wait =
            upload.dispersal.straggler_timeout(STRAGGLER_WAIT).ok_or("giving up would not help")?;
        upload.dispersal.give_up_on_silent();
        let level = upload.dispersal.level();
        self.lines.push(format!("after {} ms, raises the level to {level}", wait.as_millis()));
        self.send(&mut upload);
        self.upload = Some(upload);
        Ok(())
    }

    fn commit(&mut self) -> Result<()> {
        let upload = self.upload.take().ok_or("no pack is being written")?;
        let (level, absent) = upload.dispersal.cover().ok_or("the pack is not covered")?;
        let cover = Cover { level, absent, as_of: upload.sent_at };
        let pack = NewPack { len: upload.bytes.len() as u32, checksum: 0, cover, is_volume: false };
        let writes = upload.writes.iter().map(|(_, write)| write.clone()).collect();
        let time_ms = self.now.as_millis() as u64;
        let batch = records::batch(upload.id.batch.sequence, time_ms, vec![pack], writes);
        let record = Record::Batch(batch);
        self.apply(record.clone());

        let Some(Effect::Decided(Outcome::Applied(results))) = record.effect(&self.state().meta)
        else {
            return Err("the batch was not applied".into());
        };
        for ((key, write), result) in upload.writes.iter().zip(results.iter()) {
            self.lines.push(match (&write.action, result) {
                (Action::Move { .. }, Ok(_)) => format!("{key} moves to {}", name(upload.id)),
                (Action::Move { .. }, Err(refusal)) => format!("{key} does not move: {refusal:?}"),
                (_, Ok(position)) => {
                    self.acknowledged.insert(key.clone(), upload.bytes.clone());
                    format!("{key} is acknowledged at position {position}")
                }
                (_, Err(refusal)) => format!("{key} is refused: {refusal:?}"),
            });
        }
        self.upload = Some(upload);
        Ok(())
    }

    /// Makes a whole write, beside any that is under way.
    fn write(&mut self, key: &str, len: usize) -> Result<()> {
        let under_way = self.upload.take();
        let first_line = self.lines.len();
        let up = self.up().collect_vec();
        self.put(key, len);
        self.store(&up)?;
        self.commit()?;
        let pack = name(std::mem::replace(&mut self.upload, under_way).ok_or("no pack")?.id);
        let outcome = format!("{}, in {pack}", self.lines.last().ok_or("no outcome")?);
        self.announce(&up);
        self.lines.splice(first_line.., [outcome]);
        Ok(())
    }
}

// Pruning, repairing and merging.
impl Set {
    fn announce(&mut self, servers: &[Place]) {
        let floors = |set: &Set| set.live_packs().map(|(_, pack)| set.floor(&pack)).collect_vec();
        let before = floors(self);
        for &server in servers {
            let watermarks = self.servers[server].planner.watermarks();
            self.apply(Record::Watermarks(
                ServerId(server.0.into()),
                Incarnation::FIRST,
                watermarks,
            ));
        }
        let changes = self.live_packs().zip(before).zip(floors(self));
        let mut fallen = changes.filter(|((_, was), is)| was != is).map(|(((id, _), was), is)| {
            format!("the floor of {} falls from {was} to {is}", name(id))
        });
        let fallen = fallen.join("\n");
        self.lines.push(if fallen.is_empty() { "no floor falls".into() } else { fallen });
    }

    fn repair(&mut self, servers: &[Place]) -> Result<()> {
        let is_up = self.servers.iter().map(|server| server.is_up).collect_vec();
        let down = (SERVERS - self.up().count()) as Level;
        for &server in servers {
            let newest = self.state().meta.sets[&SetId::FIRST].last_serial;
            for task in self.servers[server].planner.most_urgent(down, &is_up, newest, 100) {
                let row = task.id.row(self.shape, server);
                let share = self.code.encode_row(&self.rebuild(task.id)?, row, task.level);
                self.servers[server].store(task.id, share);
                let pack = name(task.id);
                self.lines
                    .push(format!("{server} repairs its share of {pack} to level {}", task.level));
            }
        }
        Ok(())
    }

    fn merge(&mut self) -> Result<()> {
        let workers = self.up().collect_vec();
        let now_s = self.now.as_secs() as u32;
        for &worker in &workers {
            let partitions = partitions_of(worker, &workers, SERVERS);
            let aged = self.servers[worker].planner.aged(&partitions, now_s, MERGE_AFTER_S);
            let due = aged.map(|(id, pack, _)| (id, pack)).collect();
            if let Round::Short(packs) | Round::Full(packs) =
                merging::round(due, VOLUME_BYTES, u64::MAX)
            {
                let names = packs.iter().map(|&(id, _)| name(id)).join(", ");
                self.lines.push(format!("{worker} merges {names}"));
                return self.copy_live_values(&packs);
            }
        }
        self.lines.push("nothing is worth merging".into());
        Ok(())
    }

    fn copy_live_values(&mut self, packs: &[(PackId, Pack)]) -> Result<()> {
        let mut live = Vec::new();
        for (id, pack) in packs {
            let table = contents::decode(&self.rebuild(*id)?[pack.value_bytes as usize..]);
            live.extend(self.state().live_extents(SetId::FIRST, *id, &table.entries)?.found);
        }
        let volumes = merging::merge(live, &self.state().meta.catalog, 0, VOLUME_BYTES);
        let [volume] = &volumes[..] else { return Err("a script merges into one pack".into()) };
        let mut moves = Vec::new();
        for LiveExtent { name, extent, .. } in volume {
            let Name::Key(key) = name else { return Err("a script has only keys".into()) };
            let action =
                Action::Move { name: name.clone(), pack: extent.pack, offset: extent.offset };
            moves.push((key.key.clone(), action, self.read(extent)?));
        }
        self.begin(moves);
        Ok(())
    }

    /// A server cannot know what a crash has cost it, so it retracts its acknowledgements.
    fn restart(&mut self, server: Place) {
        self.servers[server] = Server::start(self.shape, self.servers[server].disk.clone());
        self.servers[server].planner.doubt_acknowledgements();
        self.catch_up();
        self.servers[server].planner.caught_up();
        assert!(self.servers[server].planner.begin_retraction());
        let (incarnation, seen) = (Incarnation::FIRST, self.state().meta.applied);
        self.apply(Record::Retract { server: ServerId(server.0.into()), incarnation, seen });
        self.servers[server].planner.end_retraction();
    }
}

// Reading, and judging by what is on the disks.
impl Set {
    fn up(&self) -> impl Iterator<Item = Place> {
        Place::all(self.shape).filter(|&server| self.servers[server].is_up)
    }

    fn live_packs(&self) -> impl Iterator<Item = (PackId, Pack)> + use<> {
        self.state().packs(SetId::FIRST).unwrap().into_iter()
    }

    fn floor(&self, pack: &Pack) -> Level {
        self.state().meta.sets[&SetId::FIRST].floors.floor(pack.serial, pack.level)
    }

    /// The level that each server which is up holds of a pack.
    fn available(&self, pack: PackId) -> Vec<Option<Level>> {
        self.up().map(|server| self.servers[server].disk.level(pack)).collect()
    }

    fn rebuild(&self, pack: PackId) -> Result<Bytes> {
        let share = |server: Place| {
            Some((pack.row(self.shape, server), self.servers[server].disk.share(pack)?))
        };
        Ok(self.code.decode(self.packs[&pack], &self.up().filter_map(share).collect_vec())?)
    }

    fn read(&self, extent: &Extent) -> Result<Bytes> {
        let start = extent.offset as usize;
        Ok(self.rebuild(extent.pack)?.slice(start..start + extent.len as usize))
    }

    fn get(&mut self, key: &str) -> Result<()> {
        let value =
            self.state().value(&Name::Key(records::key(key)))?.map_err(|_| "no such key")?;
        let extent = value.extents[0];
        assert!(
            self.read(&extent)? == self.acknowledged[key],
            "{key} has the bytes of its last put"
        );
        let level = self.shape.rebuild_level(&self.available(extent.pack)).ok_or("it is lost")?;
        self.lines.push(format!(
            "{key} is intact: position {}, from {} shares of level {level} of {}",
            value.info.position,
            self.shape.threshold() - usize::from(level),
            name(extent.pack),
        ));
        Ok(())
    }

    /// How many more servers may fail, even if they are those with the largest shares, before the
    /// pack is lost. It is `None` if the pack is lost already.
    fn margin(&self, pack: PackId) -> Option<usize> {
        let held = self.available(pack).into_iter().sorted().rev().collect_vec();
        (0..held.len()).rfind(|&failed| self.shape.rebuild_level(&held[failed..]).is_some())
    }

    fn check_durability(&self) {
        let down = SERVERS - self.up().count();
        for (id, _) in self.live_packs() {
            let tolerated = self.margin(id).map(|margin| down + margin);
            assert!(tolerated >= Some(self.shape.faults().into()), "{} is at risk", name(id));
        }
    }

    fn show(&mut self) {
        let live: BTreeMap<_, _> = self.live_packs().collect();
        for (&id, &len) in &self.packs {
            let shares = self.servers.iter().filter_map(|server| server.disk.share(id));
            let stored: usize = shares.flatten().map(|layer| layer.len()).sum();
            let status = match live.get(&id) {
                Some(pack) => {
                    let margin = self.margin(id).expect("it was checked");
                    format!("floor {}; failures to spare: {margin}", self.floor(pack))
                }
                None if stored == 0 => continue,
                None => "not in the pack table".into(),
            };
            let ratio = stored as f64 / len as f64;
            let held = |&at: &Place| (self.servers[at].disk.level(id), self.servers[at].is_up);
            let groups = Place::all(self.shape).chunk_by(held);
            let describe = |((level, is_up), group): ((Option<Level>, bool), _)| {
                let level = level.map_or("nothing".into(), |level| format!("level {level}"));
                format!("{level} on {}{}", ranges(group), if is_up { "" } else { " (down)" })
            };
            let holders = groups.into_iter().map(describe).join(", ");
            self.lines.push(format!("{}: {holders}; {ratio:.2}x on disk; {status}", name(id)));
        }
    }
}

fn name(pack: PackId) -> String {
    format!("pack {}", pack.batch.sequence)
}

/// Writes ascending numbers as ranges, such as `0-11 24`.
fn ranges(servers: impl Iterator<Item = Place>) -> String {
    let join = |a: (u8, u8), b: (u8, u8)| {
        if a.1 + 1 == b.0 { Ok((a.0, b.1)) } else { Err((a, b)) }
    };
    let text =
        |(first, last)| if first == last { format!("{first}") } else { format!("{first}-{last}") };
    servers.map(|Place(server)| (server, server)).coalesce(join).map(text).join(" ")
}

impl goldenscript::Runner for Set {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &goldenscript::Context) -> Result<String> {
        match command {
            Command::Put { key, bytes } => self.put(key, *bytes),
            Command::Store(Servers(servers)) => self.store(servers)?,
            Command::GiveUp => self.give_up()?,
            Command::Commit => self.commit()?,
            Command::Write { key, bytes } => self.write(key, *bytes)?,
            Command::Announce(Servers(servers)) => self.announce(servers),
            Command::Repair(Servers(servers)) => self.repair(servers)?,
            Command::Merge => self.merge()?,
            Command::Lag(Servers(servers)) => {
                servers.iter().for_each(|&server| self.servers[server].is_lagging = true)
            }
            Command::Crash(Servers(servers)) => {
                servers.iter().for_each(|&server| self.servers[server].is_up = false)
            }
            Command::Restart(Servers(servers)) => servers.iter().for_each(|&it| self.restart(it)),
            Command::Wait(seconds) => self.now += Duration::from_secs(*seconds),
            Command::Get(key) => self.get(key)?,
            Command::Show => self.show(),
        }
        self.catch_up();
        self.check_durability();
        Ok(std::mem::take(&mut self.lines).join("\n"))
    }
}
