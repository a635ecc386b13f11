//! One server's pruning and repair, as the log unfolds.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shardwright_api::Condition;
use shardwright_core::model::ids::{Incarnation, PackId, Serial, ServerId, SetId};
use shardwright_core::model::record::{Batch, Record, Rejoin};
use shardwright_core::model::rows::Pack;
use shardwright_core::model::set::SetView;
use shardwright_core::model::watermarks::Watermarks;
use shardwright_core::prune::planner::{LocalShares, PrunePlanner};
use shardwright_erasure::Level;

use crate::story::{Story, delete, put, put_if};

/// The level held of the one pack that these tests have.
#[derive(Clone)]
struct Held(Rc<Cell<Option<Level>>>, PackId);

impl LocalShares for Held {
    fn highest_set_aside(&self, _pack: PackId) -> Option<Level> {
        None
    }

    fn level(&self, _: PackId) -> Option<Level> {
        self.0.get()
    }

    fn packs_from(&self, _: PackId, _: usize) -> Vec<PackId> {
        self.0.get().map(|_| self.1).into_iter().collect()
    }

    fn prune_to(&self, _: PackId, level: Option<Level>) {
        self.0.set(self.0.get().min(level));
    }
}

struct Holder {
    story: Story,
    batch: Batch,
    held: Held,
    planner: PrunePlanner<Held>,
}

impl Holder {
    /// A pack has been covered at level 2 and not yet ordered.
    fn holding(level: Option<Level>) -> Holder {
        let mut story = Story::new();
        let batch = story.batch(2, [put("k")]);
        let held = Held(Rc::new(Cell::new(level)), PackId { batch: batch.id, number: 0 });
        let planner = PrunePlanner::new(held.clone(), story.set_view().span.shape, 100);
        Holder { story, batch, held, planner }
    }

    /// Applies a record, and returns the level held afterwards.
    fn apply(&mut self, record: Record) -> Option<Level> {
        self.story.apply(record);
        let changes = self.story.changes.iter().map(|(&(_, id), &pack)| (id, pack));
        self.planner.follow(self.story.set_view(), changes).unwrap();
        self.planner.step(Duration::ZERO, Duration::ZERO);
        self.held.0.get()
    }

    fn commit(&mut self) -> Option<Level> {
        self.apply(Record::Batch(self.batch.clone()))
    }

    fn vouch(&mut self, server: u16) -> Option<Level> {
        self.apply(Record::Watermarks(
            ServerId(server),
            Incarnation::FIRST,
            Watermarks::summarize(Serial(1), &[]),
        ))
    }
}

#[test]
fn layers_go_only_as_more_servers_vouch_and_the_share_goes_with_the_value() {
    let mut holder = Holder::holding(Some(2));
    assert_eq!(holder.commit(), Some(2));
    assert_eq!([0, 1, 2, 3, 4].map(|server| holder.vouch(server)), [2, 2, 2, 1, 0].map(Some));
    let batch = holder.story.batch(0, [delete("k")]);
    assert_eq!(holder.apply(Record::Batch(batch)), None);
}

#[test]
fn the_word_of_a_lost_disk_counts_for_nothing() {
    let mut holder = Holder::holding(Some(2));
    holder.commit();
    holder.vouch(4);
    holder.apply(Record::Rejoin(Rejoin {
        server: ServerId(4),
        nonce: 1,
        replaces: Incarnation::FIRST,
    }));
    assert_eq!([4, 0, 1, 2, 3].map(|server| holder.vouch(server)), [2, 2, 2, 2, 1].map(Some));
}

#[test]
fn the_pack_that_the_fewest_hold_is_repaired_first() {
    let mut holder = Holder::holding(None);
    holder.commit();
    let second = holder.story.batch(1, [put("other")]);
    holder.apply(Record::Batch(second));
    for server in 1..5 {
        let short = if server == 1 { &[(Serial(1), None)][..] } else { &[] };
        holder.apply(Record::Watermarks(
            ServerId(server),
            Incarnation::FIRST,
            Watermarks::summarize(Serial(2), short),
        ));
    }
    // The first pack has floor 2 and is held by servers 2 to 4. The second has floor 1 and is held
    // by 1 to 4.
    let wants = holder.planner.most_urgent(2, &[true, false, true, true, true], Serial(2), 9);
    assert_eq!(wants.iter().map(|want| want.pack.serial.0).collect::<Vec<_>>(), [2, 1]);
}

#[test]
fn an_orphan_stays_until_it_is_fenced() {
    let mut holder = Holder::holding(Some(2));
    assert_eq!(holder.vouch(0), Some(2));
    assert_eq!(holder.apply(Record::CloseSession(SetId::FIRST, holder.story.session)), None);
}

#[test]
fn a_returning_server_fetches_only_what_will_be_kept_and_recovers_when_that_is_the_floor() {
    let mut holder = Holder::holding(None);
    holder.commit();
    holder.planner.caught_up();
    let want = holder.planner.most_urgent(0, &[true; 5], Serial(1), 9)[0];
    assert_eq!(want.level, 0);

    holder.held.0.set(Some(0));
    holder.planner.review(want.id);
    assert!(holder.planner.backlog(0).next().is_none() && holder.planner.is_recovering());
    holder.apply(Record::Watermarks(ServerId(0), Incarnation::FIRST, holder.planner.watermarks()));
    (1..5).for_each(|server| assert_eq!(holder.vouch(server), Some(0)));
    assert!(!holder.planner.is_recovering() && holder.planner.is_balanced());
}

#[test]
fn a_state_that_cannot_follow_the_last_is_refused_and_frees_nothing() {
    let mut holder = Holder::holding(Some(2));
    holder.commit();
    let unpruned = holder.story.set_view();
    let (id, pack) = holder.planner.packs_from(Serial(0)).next().unwrap();
    assert_eq!([0, 1, 2, 3].map(|server| holder.vouch(server))[3], Some(1));
    let present = holder.story.set_view();
    let other = PackId { number: 1, ..id };
    let higher_floor = SetView { applied: present.applied, ..unpruned.clone() };
    for (set_view, change) in [
        (&unpruned, (id, None)),
        (&higher_floor, (id, None)),
        (&present, (id, Some(Pack { level: 0, ..pack }))),
        (&present, (id, Some(Pack { live_bytes: pack.len + 1, ..pack }))),
        (&present, (other, Some(pack))),
        (&present, (other, Some(Pack { serial: Serial(2), ..pack }))),
    ] {
        assert!(
            holder.planner.follow(set_view.clone(), [change].into_iter()).is_err(),
            "{change:?}"
        );
        holder.planner.step(Duration::ZERO, Duration::ZERO);
        assert_eq!(holder.held.0.get(), Some(1));
    }
}

#[test]
fn a_refused_writes_share_stays_until_the_voters_are_found_to_agree_on_that() {
    let mut holder = Holder::holding(Some(2));
    holder.batch.writes = holder.story.batch(2, [put_if("k", 0, Condition::Present)]).writes;
    holder.planner.agreed_index = holder.story.state.meta.applied;
    assert_eq!([holder.commit(), holder.vouch(0)], [Some(2); 2]);
    holder.planner.agreed_index += 1;
    assert_eq!(holder.vouch(1), None);
}
