//! The replicated state machine: what applying a record does.
//!
//! The result depends only on the records and their order. A record that is a repeat, or has come
//! too late, does nothing.
//!
//! Every voter applies every record, so an assertion that a record could trip would stop them all,
//! and again at every restart. Assertions here therefore check only this code. Rows that contradict
//! each other give an error.
//!
//! To follow a client's write, start at [`Machine::apply`], and go on to `apply_batch` and
//! `writes.rs`.

mod administration;
mod attempts;
mod buckets;
mod buffer;
mod contests;
mod damage;
mod dates;
mod disaster;
mod end_of_contests;
mod expiry;
mod id_table;
mod known_uploads;
mod lane_fork;
mod lane_keys;
mod lane_ledgers;
mod lane_outline;
mod lane_run;
mod migration;
mod overruled;
mod pins;
mod quotas;
mod recent;
mod repeats;
mod replays;
mod restores;
mod round;
mod senders;
mod sessions;
mod sets;
mod snapshots;
mod succession;
mod suspension;
mod tail;
mod tokens;
mod trim;
mod upgrade;
mod uploads;
mod versions;
mod write_ids;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;

use shardwright_api::Op;
use shardwright_erasure::Shape;

use self::buckets::UsageChange;
use self::buffer::WriteBuffer;
use self::known_uploads::KnownUploads;
use self::lane_fork::Deferred;
pub use self::round::{Committed, RoundError};
use self::tail::{Note, Tail};
use self::write_ids::WriteIds;
use crate::flaws::Flaw;
use crate::lanes::Lanes;
use crate::model::catalog::Catalog;
use crate::model::catalog_pages::Inventory;
use crate::model::ids::{COUNTER_LIMIT, Incarnation, PackId, ServerId, SetId};
use crate::model::index::{Index, Result, View};
use crate::model::losses::Losses;
use crate::model::membership::Membership;
use crate::model::meta::ClusterMeta;
use crate::model::migration::Old;
use crate::model::record::{Batch, Record, Rejoin};
use crate::model::rows::Pack;
use crate::model::session::{Decision, Outcome};
use crate::model::set::{Member, Set};
use crate::model::stored::Format;
use crate::model::watermarks::Watermarks;
use crate::state::audit::Event;
use crate::state::read::State;

/// The rows of the pack table that have changed. `None` means that the pack is dead.
pub type PackChanges = BTreeMap<(SetId, PackId), Option<Pack>>;

/// What a committed Raft entry holds.
pub enum Payload {
    /// Nothing: a new leader's first entry.
    Empty,
    /// A record with a mark, which is the same at every level.
    Record(Record),
    /// A record of an earlier format, whose rules it is applied by.
    Earlier(Format, Record),
    /// Raft's new configuration.
    Membership(Membership),
}

impl Payload {
    /// What an entry with these bytes holds, unless they are malformed or of a later format.
    pub fn decode(bytes: &[u8]) -> Option<Payload> {
        Some(match Format::of(bytes).0 {
            _ if bytes.is_empty() => Payload::Empty,
            Format::OF_RECORDS => Payload::Record(Record::decode(bytes)?),
            earlier => Payload::Earlier(earlier, Record::decode(bytes)?),
        })
    }
}

/// Applies committed entries to the cluster metadata and the index.
pub struct Machine {
    index: Arc<dyn Index>,
    meta: ClusterMeta,
    /// The pages of the catalog that the index has.
    stored_pages: Inventory,
    buffer: WriteBuffer,
    /// The rows of the pack table that have changed since the last [`Machine::publish`].
    packs: PackChanges,
    /// How many extents the entry that is being applied has freed so far.
    freed_extents: usize,
    /// Whether that entry is a batch that has the leader's time. See `dates.rs`.
    is_batch_timed: bool,
    /// That entry's changes to each bucket's usage, which have not been written to the buffer yet.
    usage_changes: BTreeMap<String, UsageChange>,
    /// What the running hash is to cover of that entry. See `snapshots.rs`.
    absorbed: Vec<u8>,
    known_uploads: KnownUploads,
    write_ids: WriteIds,
    audit_events: Vec<Event>,
    /// The clients' writes that took effect in the entry that was applied last.
    last_writes: Vec<Op>,
    /// What `cluster recover` has rehearsed, once it is past the commit index.
    tail: Option<Box<Tail>>,
    /// Those of the round that is being applied. A small round has one.
    lanes: Lanes,
    steps_in_lanes: u64,
    /// It has this if it is itself the lane of some keys.
    deferred: Option<Deferred>,
}

impl Machine {
    /// Continues from the index's checkpoint, or from the beginning if the index is empty.
    pub fn open(index: Arc<dyn Index>, shape: Shape) -> Result<Machine> {
        let view = index.view();
        let genesis = || (ClusterMeta::genesis(shape), Inventory::new());
        let (meta, stored_pages) = ClusterMeta::load(&*view)?.unwrap_or_else(genesis);
        Ok(Machine { stored_pages, ..Machine::new(index, meta, view) })
    }

    fn new(index: Arc<dyn Index>, meta: ClusterMeta, view: Arc<dyn View>) -> Machine {
        Machine {
            index,
            meta,
            stored_pages: Inventory::new(),
            buffer: WriteBuffer::new(view),
            packs: PackChanges::new(),
            freed_extents: 0,
            is_batch_timed: false,
            usage_changes: BTreeMap::new(),
            absorbed: Vec::new(),
            known_uploads: KnownUploads::default(),
            write_ids: WriteIds::default(),
            audit_events: Vec::new(),
            last_writes: Vec::new(),
            tail: None,
            lanes: Lanes::ONE,
            steps_in_lanes: 0,
            deferred: None,
        }
    }

    /// Applies the next entry. Nobody sees its effect until [`Machine::publish`].
    pub fn apply(&mut self, index: u64, term: u64, payload: Payload) -> Result<()> {
        let (format, record) = match payload {
            Payload::Record(record) => (Format::OF_RECORDS, Some(record)),
            Payload::Earlier(format, record) => (format, Some(record)),
            Payload::Empty => (self.meta.format, None),
            Payload::Membership(membership) => {
                self.meta.membership = Arc::new(membership);
                (self.meta.format, None)
            }
        };
        self.begin_entry(index, term, format, record.as_ref())?;
        let keyring = self.meta.catalog.keyring.clone();
        record.map_or(Ok(()), |record| self.apply_record(record))?;
        self.remember_revoked(&keyring);
        self.take_skipped_positions();
        self.extend_running_hash()?;
        self.save_usage()
    }

    fn begin_entry(
        &mut self,
        index: u64,
        term: u64,
        format: Format,
        record: Option<&Record>,
    ) -> Result<()> {
        assert_eq!(index, self.meta.applied + 1, "entries are applied in order");
        assert!(term >= self.meta.term, "terms never fall along the log");
        self.meta.applied = index;
        self.meta.term = term;
        self.enter_format(format)?;
        let nonce = if let Some(&Record::Lead(nonce)) = record { Some(nonce) } else { None };
        let begins_era = term >= self.meta.lineage.next_era();
        self.meta.lineage.extend(term, nonce);
        if self.meta.follows(Old::LineageIsShort) {
            self.meta.lineage.forget_as_before_format_11();
        } else if begins_era {
            // An operator has abandoned another history.
            self.suspend_access(None);
            self.revoke_lost_tokens(1);
        }
        if !matches!(&record, Some(Record::Expire(expiry)) if expiry.keys.is_empty()) {
            self.meta.changed_at = index;
        }
        self.freed_extents = 0;
        self.is_batch_timed =
            matches!(&record, Some(Record::Batch(batch)) if batch.ordered.is_some());
        self.last_writes.clear();
        Ok(())
    }

    fn extend_running_hash(&mut self) -> Result<()> {
        if self.add_point() { self.trim_points(2) } else { Ok(()) }
    }

    /// The clients' writes that took effect in the entry that was applied last.
    pub fn last_writes(&self) -> &[Op] {
        &self.last_writes
    }

    /// Writes what has been applied to the index. Returns the new state, and what changed in the
    /// pack table.
    pub fn publish(&mut self) -> (State, PackChanges) {
        let view = self.view();
        (State { meta: Arc::new(self.meta.clone()), view }, std::mem::take(&mut self.packs))
    }

    /// Marks a checkpoint at the last entry applied.
    pub fn checkpoint(&mut self) {
        for (key, row) in self.meta.rows(&self.stored_pages) {
            match row {
                Some(row) => self.buffer.put_bytes(key, row),
                None => self.buffer.remove(key),
            }
        }
        self.stored_pages = self.meta.catalog.inventory();
        self.view();
        self.index.seal();
    }

    fn apply_record(&mut self, record: Record) -> Result<()> {
        if let Record::AddSet(_) | Record::AddSetAndDrainFirst(_) | Record::AddLastSet { .. } =
            record
        {
            self.note(|| Note::Set(record.clone()));
        }
        match record {
            Record::Batch(batch) => self.apply_batch(batch)?,
            Record::OpenSession { set, server, nonce, seen } => {
                self.open_session(set, server, nonce, seen)
            }
            Record::CloseSession(set, id) => self.close_session(set, id),
            Record::Release(set, id, release) => {
                if let Some(session) = self.session(set, id) {
                    session.release(&release);
                }
            }
            Record::Rejoin(rejoin) => self.rejoin(rejoin),
            Record::Watermarks(server, incarnation, watermarks) => {
                self.apply_watermarks(server, incarnation, watermarks)
            }
            Record::Trim(caps) => self.trim(caps)?,
            Record::AddSet(set) => self.add_set(set),
            Record::AddSetAndDrainFirst(set) => self.add_set_and_drain_first(set),
            Record::AddLastSet { sizes, drains_first } => self.add_last_set(sizes, drains_first),
            Record::RemoveSet(set) => self.remove_set(set),
            Record::SetAddress(server, incarnation, at, cert_version) => {
                self.set_address(server, incarnation, at, cert_version)
            }
            Record::Announce(server, incarnation, at, cert_version) => {
                self.announce(server, incarnation, at, cert_version)
            }
            Record::Locate(server, incarnation, at, cert_version) => {
                self.locate(server, incarnation, at, cert_version)
            }
            Record::Claim(server, ..) if self.meta.catalog.addresses.contains_key(&server) => {}
            Record::Claim(server, incarnation, at, cert_version) => {
                self.locate(server, incarnation, at, cert_version)
            }
            Record::Expire(expiry) => self.expire(expiry)?,
            Record::Abandon(id, renewed_at) => self.abandon_snapshot(id, renewed_at),
            Record::Lead(_) => self.end_term_of_token_key()?,
            Record::Ceiling(ceiling) => self.change_doubts(|doubts| doubts.add(ceiling))?,
            Record::ForgetIds(before) => self.forget_ids_before(before)?,
            Record::MergeSenders { names, through_ms } => self.merge_senders(names, through_ms)?,
            Record::Found(level) => _ = self.raise(level)?,
            Record::HandOver(named_at) => self.hand_over(named_at),
            Record::Damaged(name, extent) => self.note_damage(&name, extent)?,
            Record::Mended(extent) => self.forget_damage(&extent),
            Record::Hashed(name, extents) => self.note_hashes(&name, &extents)?,
            Record::Overrule(voters) => self.overrule(voters),
            Record::Reconcile(voter, overruled_at) => self.reconcile(voter, overruled_at),
            Record::Unschedule(record) => self.unschedule(record)?,
            Record::Retract { server, incarnation, seen } => {
                self.retract(server, incarnation, seen)
            }
            Record::Settle(all) => all.into_iter().try_for_each(|one| self.settle(one))?,
            Record::Replay(decisions) => self.apply_decisions(decisions)?,
            Record::Label(server, incarnation, number) => self.label(server, incarnation, number),
        }
        Ok(())
    }

    /// Applies a batch exactly once, provided that its session is open and its covers still stand.
    fn apply_batch(&mut self, mut batch: Batch) -> Result<()> {
        let Some(gateway) = self.admit(&batch) else { return Ok(()) };
        let outcome = if batch.is_valid() {
            let writes = batch.writes.len();
            let results = self.apply_writes(&mut batch, gateway)?;
            assert_eq!(results.len(), writes, "each write of a batch gets one result");
            Outcome::of(results.iter().copied())
        } else {
            Outcome::Uncovered
        };
        self.give_outcome(&batch, outcome);
        Ok(())
    }

    /// Applies a batch's release. Returns its gateway, if the batch is to be applied too.
    fn admit(&mut self, batch: &Batch) -> Option<ServerId> {
        let session = self.session(batch.set, batch.id.session)?;
        session.release(&batch.release);
        let is_new = !session.is_decided(batch.id.sequence) || Flaw::ApplyTwice.is_planted();
        Some(session.server).filter(|_| is_new && self.meta.is_covered(batch))
    }

    fn give_outcome(&mut self, &Batch { id, set, digest, .. }: &Batch, outcome: Outcome) {
        let session = self.session(set, id.session).expect("it has admitted the batch");
        session.decide(Decision { sequence: id.sequence, digest, outcome });
    }

    /// Stops counting a server's earlier acknowledgements, unless it has retracted since `seen`.
    fn retract(&mut self, server: ServerId, incarnation: Incarnation, seen: u64) {
        let applied = self.meta.applied;
        if let Some(member) = self.member(server, incarnation).filter(|it| it.since <= seen) {
            member.since = applied;
        }
    }

    /// Outdates a server's earlier labels.
    fn label(&mut self, server: ServerId, incarnation: Incarnation, number: u64) {
        if self.member(server, incarnation).is_some() && number < COUNTER_LIMIT {
            let labels = self.meta.labels.entry(self.meta.numbering.set_of(server)).or_default();
            Arc::make_mut(labels).raise(server, number);
        }
    }

    /// Replaces a server with its next incarnation, which has announced nothing yet.
    fn rejoin(&mut self, Rejoin { server, nonce, replaces }: Rejoin) {
        let since = self.meta.applied;
        if let Some(member) = self.member(server, replaces) {
            let incarnation = Incarnation(replaces.0 + 1);
            *member = Member { incarnation, nonce, since, watermarks: Watermarks::default() };
        }
    }

    /// Step 2 of [pruning](crate::prune): stores a server's watermarks, and lowers its set's
    /// floors.
    fn apply_watermarks(
        &mut self,
        server: ServerId,
        incarnation: Incarnation,
        watermarks: Watermarks,
    ) {
        let Some(member) = self.member(server, incarnation) else { return };
        member.watermarks = watermarks;
        let span = self.meta.numbering.span_of(server);
        let set = self.set(span.set).expect("it has a member");
        let watermarks: Vec<_> = set.members.iter().map(|member| &member.watermarks).collect();
        Arc::make_mut(&mut set.floors).lower(span.shape, &watermarks);
    }

    /// The rows as they are now, for a range scan. Scans are rare, so this writes the buffer to the
    /// index instead of merging it into the scan.
    fn view(&mut self) -> Arc<dyn View> {
        if self.deferred.is_some() {
            return self.buffer.unchanged();
        }
        self.write_ids.save(&mut self.buffer);
        self.buffer.write_to(&*self.index)
    }

    fn set(&mut self, id: SetId) -> Option<&mut Set> {
        self.meta.sets.get_mut(&id).map(Arc::make_mut)
    }

    /// The catalog, for changing. It is marked as changed, so that subscribers ask what differs.
    fn catalog(&mut self) -> &mut Catalog {
        let catalog = Arc::make_mut(&mut self.meta.catalog);
        catalog.changed_at = self.meta.applied;
        catalog
    }

    fn losses(&mut self) -> &mut Losses {
        Arc::make_mut(&mut self.meta.losses)
    }

    /// A server's state, if `incarnation` is its current one.
    fn member(&mut self, server: ServerId, incarnation: Incarnation) -> Option<&mut Member> {
        let span = self.meta.numbering.span_of(server);
        let set = self.set(span.set)?;
        let member = &mut Arc::make_mut(&mut set.members)[span.place(server)];
        (member.incarnation == incarnation).then_some(member)
    }
}
