//! What one server should hold, set against what it does hold.
//!
//! The ledger follows its set's part of the pack table, and sorts every pack into one of four kinds:
//!
//! - held above its floor: prune it, asking no one;
//! - held at its floor: vouch for it;
//! - held below its floor (*short*): have it repaired;
//! - held but not in the table (*unclaimed*): keep it until its batch is decided, then drop it.
//!
//! It may lag the log by any amount. Floors only fall and dead packs stay dead, so whatever an old
//! state allows is allowed for ever. States reach it from other servers too, so it checks that each
//! can follow the last before it lets go of anything on that state's word.

mod rewrites;

use std::collections::BTreeMap;
use std::time::Duration;

use shardwright_code::Level;

use crate::candidates::Candidates;
use crate::dense::DenseMap;
use crate::flaws::{self, Flaw};
use crate::ids::{PackId, Serial};
use crate::marks::Marks;
use crate::rows::Pack;
use crate::set::Excerpt;

/// A server's shares, as far as the ledger needs them. No call waits for the disk.
pub trait Shelf {
    /// The level of a pack that is on disk.
    fn level(&self, pack: PackId) -> Option<Level>;
    /// The highest layer of a pack that is kept although it cannot be used at present.
    fn highest_set_aside(&self, pack: PackId) -> Option<Level>;
    /// Lets go of the layers above `level`.
    fn keep(&self, pack: PackId, level: Option<Level>);
}

/// Layers that a server lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Want {
    /// The pack.
    pub id: PackId,
    /// Its row in the pack table.
    pub pack: Pack,
    /// What the server holds.
    pub held: Option<Level>,
    /// What it should hold.
    pub level: Level,
}

/// A state that no log could have led to from the one before it. The ledger has not taken it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the pack table contradicts itself: {0}")]
pub struct Contradiction(&'static str);

/// One server's account of its set's packs.
pub struct Ledger<S> {
    shelf: S,
    excerpt: Excerpt,
    packs: DenseMap<Serial, (PackId, Pack)>,
    serials: DenseMap<PackId, Serial>,
    short: BTreeMap<Serial, Option<Level>>,
    candidates: Candidates,
    /// With the time at which each was first seen to be decided.
    unclaimed: BTreeMap<PackId, Option<Duration>>,
    /// Up to here, others may have pruned on this server's word.
    owed_through: Serial,
}

impl<S: Shelf> Ledger<S> {
    /// The ledger of a server that holds or has set aside `held`, at a state whose pack table is `table`.
    pub fn new(
        shelf: S,
        held: Vec<PackId>,
        excerpt: Excerpt,
        table: impl IntoIterator<Item = (PackId, Pack)>,
    ) -> Result<Ledger<S>, Contradiction> {
        let mut ledger = Ledger {
            shelf,
            excerpt,
            packs: DenseMap::default(),
            serials: DenseMap::default(),
            short: BTreeMap::new(),
            candidates: Candidates::default(),
            unclaimed: BTreeMap::new(),
            owed_through: 0,
        };
        for (id, pack) in table {
            check_row(&ledger.excerpt, &pack)?;
            let is_new =
                ledger.packs.get(pack.serial).is_none() && ledger.serials.get(id).is_none();
            ensure(is_new, "two rows have one id or one serial")?;
            ledger.enter(id, pack);
        }
        let unclaimed = held.into_iter().filter(|&id| ledger.serials.get(id).is_none());
        ledger.unclaimed = unclaimed.map(|id| (id, None)).collect();
        Ok(ledger)
    }

    /// The state that the ledger has followed up to.
    pub fn excerpt(&self) -> &Excerpt {
        &self.excerpt
    }

    /// Moves on to a later state, given the rows of the pack table that changed on the way.
    pub fn follow(
        &mut self,
        excerpt: Excerpt,
        changes: impl Iterator<Item = (PackId, Option<Pack>)> + Clone,
    ) -> Result<(), Contradiction> {
        self.check(&excerpt, changes.clone())?;
        let earlier = self.excerpt.set.covers.clone();
        self.excerpt = excerpt;
        for (id, pack) in changes {
            match pack {
                Some(pack) => self.enter(id, pack),
                None => self.forget(id),
            }
        }
        if earlier != self.excerpt.set.covers {
            for run in self.excerpt.set.covers.changed_since(&earlier) {
                let lowered: Vec<PackId> = self.packs.range(run).map(|(_, (id, _))| id).collect();
                lowered.into_iter().for_each(|id| self.review(id));
            }
        }
        Ok(())
    }

    fn check(
        &self,
        later: &Excerpt,
        changes: impl Iterator<Item = (PackId, Option<Pack>)>,
    ) -> Result<(), Contradiction> {
        let (was, is) = (&self.excerpt.set, &later.set);
        let is_later = later.applied >= self.excerpt.applied && is.last_serial >= was.last_serial;
        ensure(is_later, "it is older than the last one")?;
        let has_fallen = is.covers == was.covers || is.covers.is_at_or_below(&was.covers);
        ensure(has_fallen, "a floor has risen")?;
        let (mut new_ids, mut new_serials) = (BTreeMap::new(), BTreeMap::new());
        for (id, pack) in changes.filter_map(|(id, pack)| Some((id, pack?))) {
            check_row(later, &pack)?;
            if let Some(serial) = self.serials.get(id) {
                let expected = Pack { live_bytes: pack.live_bytes, ..self.row(serial).1 };
                ensure(pack == expected, "more of a pack has changed than its live bytes")?;
            } else {
                ensure(pack.serial > was.last_serial, "a dead pack has come back")?;
                let is_unique = *new_ids.entry(pack.serial).or_insert(id) == id
                    && *new_serials.entry(id).or_insert(pack.serial) == pack.serial;
                ensure(is_unique, "two rows have one id or one serial")?;
            }
        }
        Ok(())
    }

    /// Jumps to a later state, given its whole pack table, sorted.
    pub fn reload(
        &mut self,
        excerpt: Excerpt,
        table: Vec<(PackId, Pack)>,
    ) -> Result<(), Contradiction> {
        let is_dead = |id: &PackId| table.binary_search_by_key(id, |&(id, _)| id).is_err();
        let dead: Vec<_> =
            self.serials.range(..).map(|(id, _)| id).filter(is_dead).map(|id| (id, None)).collect();
        self.follow(
            excerpt,
            dead.into_iter().chain(table.iter().map(|&(id, pack)| (id, Some(pack)))),
        )
    }

    /// Looks at a pack again, after its share or its floor has changed.
    pub fn review(&mut self, id: PackId) {
        let held = self.shelf.level(id);
        let stored = held.max(self.shelf.highest_set_aside(id));
        let Some(serial) = self.serials.get(id) else {
            if stored.is_some() {
                self.unclaimed.entry(id).or_default();
            }
            return;
        };
        let floor = Some(self.floor(&self.row(serial).1));
        if stored > floor {
            self.shelf.keep(id, floor);
        }
        if held < floor {
            self.short.insert(serial, held);
        } else {
            self.short.remove(&serial);
        }
    }

    /// Notes that a share was found damaged.
    pub fn damaged(&mut self, id: PackId) {
        self.review(id);
        self.owed_through = self.owed_through.max(self.serials.get(id).unwrap_or(0));
    }

    /// Notes that the ledger has caught up with the log after a start. The server cannot know what
    /// it vouched for before, so it owes everything so far.
    pub fn caught_up(&mut self) {
        self.owed_through = self.excerpt.set.last_serial;
    }

    /// Drops the shares of dead packs, and of packs that can no longer commit. They stay for
    /// `grace` first, for the readers who looked a value up just before it died.
    pub fn drop_unclaimed(&mut self, now: Duration, grace: Duration) {
        self.unclaimed.retain(|&id, decided| {
            let is_fenced = self.excerpt.is_decided(id.batch) || Flaw::DropUnfenced.is_planted();
            if decided.is_none() && is_fenced {
                *decided = Some(now);
            }
            let expired = decided.is_some_and(|since| now >= since + grace);
            if expired {
                assert!(
                    self.serials.get(id).is_none(),
                    "the share of a live pack is never dropped"
                );
                self.shelf.keep(id, None);
            }
            !expired
        });
    }

    /// What this server can vouch for.
    pub fn marks(&self) -> Marks {
        let short: Vec<_> = self.short.iter().map(|(&serial, &held)| (serial, held)).collect();
        let short = if Flaw::AnnounceBeforeSync.is_planted() { &[][..] } else { &short };
        let through = self.excerpt.set.last_serial;
        let is_known = short.last().is_none_or(|&(serial, _)| serial <= through);
        assert!(is_known, "a short pack is among those that the marks speak of");
        Marks::summarize(through, short)
    }

    /// What needs repair, oldest first, while `absent` servers can hold nothing.
    ///
    /// It is enough to reach level `absent`: once all the others have, that is a cover, and the
    /// floor falls to meet it. Servers that return together thus never fetch layers only to prune
    /// them.
    pub fn wants(&self, absent: Level) -> impl Iterator<Item = Want> {
        self.short.iter().filter_map(move |(serial, &held)| {
            let (id, pack) = self.row(*serial);
            let level = self.floor(&pack).min(absent);
            (held < Some(level)).then_some(Want { id, pack, held, level })
        })
    }

    /// Up to `limit` of the [`Ledger::wants`] that are `due`, first those whose packs would survive
    /// the fewest further failures. `serving` says, by place, which servers seem alive.
    pub fn most_urgent(
        &self,
        absent: Level,
        serving: &[bool],
        due: impl Fn(&Want) -> bool,
        limit: usize,
    ) -> Vec<Want> {
        let members = self.excerpt.set.members.iter().zip(serving);
        let marks: Vec<&Marks> =
            members.filter_map(|(member, &up)| up.then_some(&member.marks)).collect();
        let mut edges: Vec<Serial> = marks.iter().flat_map(|marks| marks.edges()).collect();
        edges.sort_unstable();
        // Between two edges all packs with the same floor are equally safe.
        let mut margins = BTreeMap::new();
        let mut margin = |pack: &Pack| {
            let (run, floor) =
                (edges.partition_point(|&edge| edge < pack.serial), self.floor(pack));
            *margins.entry((run, floor)).or_insert_with(|| {
                let holds =
                    |marks: &&&Marks| marks.at(self.excerpt.shape, pack.serial) >= Some(floor);
                marks.iter().filter(holds).count() + usize::from(floor)
            })
        };
        let mut wants: Vec<_> =
            self.wants(absent).filter(due).map(|want| (margin(&want.pack), want)).collect();
        wants.sort_by_key(|&(margin, _)| margin);
        wants.into_iter().take(limit).map(|(_, want)| want).collect()
    }

    /// Whether a pack is live, and held below its floor.
    pub fn is_short(&self, id: PackId) -> bool {
        self.serials.get(id).is_some_and(|serial| self.short.contains_key(&serial))
    }

    /// Whether this server still counts as one of the tolerated failures.
    pub fn is_recovering(&self) -> bool {
        let mut owed = self.short.range(..=self.owed_through);
        owed.any(|(&serial, &held)| !flaws::excuses(&self.excerpt, serial, held))
    }

    /// Whether it holds exactly the floor of every live pack, and nothing else.
    pub fn is_balanced(&self) -> bool {
        self.short.is_empty() && self.unclaimed.is_empty()
    }

    fn enter(&mut self, id: PackId, pack: Pack) {
        let was = self.packs.insert(pack.serial, (id, pack)).map(|(_, was)| was);
        self.candidates.update(was.as_ref(), Some(&pack));
        if was.is_none() {
            let earlier = self.serials.insert(id, pack.serial);
            assert_eq!(earlier, None, "a pack has one serial");
            self.unclaimed.remove(&id);
            self.review(id);
        }
    }

    fn forget(&mut self, id: PackId) {
        if let Some(serial) = self.serials.remove(id) {
            let (_, pack) = self.packs.remove(serial).expect("a live pack has a row");
            self.candidates.update(Some(&pack), None);
            self.short.remove(&serial);
        }
        self.review(id);
    }

    fn row(&self, serial: Serial) -> (PackId, Pack) {
        self.packs.get(serial).expect("only live packs are listed anywhere")
    }

    fn floor(&self, pack: &Pack) -> Level {
        self.excerpt.set.covers.floor(pack.serial, pack.level)
    }
}

fn check_row(excerpt: &Excerpt, pack: &Pack) -> Result<(), Contradiction> {
    let is_given_out = (1..=excerpt.set.last_serial).contains(&pack.serial);
    ensure(is_given_out && pack.is_sound(excerpt.shape), "a row is impossible")
}

fn ensure(holds: bool, otherwise: &'static str) -> Result<(), Contradiction> {
    holds.then_some(()).ok_or(Contradiction(otherwise))
}
