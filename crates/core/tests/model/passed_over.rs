//! A canvass that goes on without its last voter, which takes a set of nine.
//!
//! That has too many states to search. So these are all the ways to deal out the parts in one story: a write
//! commits with the fewest holders, some of them go back unnoticed, and server 8 stands. No time passes, so
//! whoever has not answered yet may still be prompt.

use std::time::Duration;

use itertools::{Itertools, iproduct};
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::restart::Message::Tail;

use crate::disk::first_id;
use crate::scenario::Bounds;
use crate::scenarios::THREE;
use crate::search::State;
use crate::search::Step::{self, *};
use crate::server::{Envelope, Io, Message, Raft};
use crate::world::World;

const NINE: Bounds = Bounds { servers: 9, resumes: true, is_unnoticed: true, ..THREE };
const FAULTS: usize = 4;
const CANDIDATE: usize = 8;
/// An election takes fewer messages than this, one after the other.
const HOPS: usize = 12;

/// Servers 0 to 4 have the write on disk. This is what makes them a quorum.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Commit {
    Named,
    /// Server 5 has it on disk too.
    Wide,
    /// Server 5 had it only in memory, and has restarted.
    WideUntilACrash,
}

#[derive(Clone, Debug)]
struct Parts {
    /// So many go back, from server 1 on, and so many of the next are down.
    resumed: usize,
    absent: usize,
    /// These have not answered yet.
    late: Vec<usize>,
    are_tails_late: bool,
}

fn after_the_write(commit: Commit, resumed: usize) -> World {
    let take = |state: State, step: Step| state.take(&step, &[], &NINE).0;
    let mut steps = Vec::from_iter((1..=resumed).map(Snapshot));
    if commit == Commit::Named {
        let votes = (1..=FAULTS).map(|voter| RequestVote { candidate: 0, voter });
        steps.extend([Stand(0)].into_iter().chain(votes).chain([EndCanvass(0)]));
        steps.extend((0..=FAULTS).map(GiveNotice));
    } else {
        steps.push(Write(0));
    }
    let followers = 1..=FAULTS + usize::from(commit == Commit::Wide);
    steps.extend(followers.map(|follower| Replicate { leader: 0, follower, last: 2 }));
    let mut state = steps.into_iter().fold(State::new(&NINE), take);
    if commit == Commit::WideUntilACrash {
        let (from, to, body) = (first_id(5), first_id(0), Raft::Received(2));
        let message = Message::Raft { from, to, term: 1, body };
        state.world.deliver(Envelope { from: 5, to: 0, message }, &mut Io::default());
        state.world.restart(5);
    }
    assert_eq!(state.world.committed.len(), 2, "the write is not committed");
    (1..=resumed).rev().map(Resume).fold(state, take).world
}

fn hold_election(mut world: World, parts: &Parts) -> World {
    let is_absent = |server| (parts.resumed + 1..=parts.resumed + parts.absent).contains(&server);
    let mut io = Io::default();
    world.act(CANDIDATE, &mut io, |server, io| server.campaign(Quorum::Wide, io));
    for _ in 0..HOPS {
        for envelope in std::mem::take(&mut io.sent) {
            let is_tail = matches!(envelope.message, Message::Recovery(Tail(_)));
            let is_late = parts.late.contains(&envelope.to) || is_tail && parts.are_tails_late;
            if !is_late && !is_absent(envelope.to) {
                world.deliver(envelope, &mut io);
            }
        }
        for me in world.servers() {
            world.act(me, &mut io, |server, io| server.tick_canvass(Duration::ZERO, is_absent, io));
        }
    }
    world
}

/// The first parts with which a promise is broken.
pub fn first_mishap() -> Option<String> {
    let commits = [Commit::Named, Commit::Wide, Commit::WideUntilACrash];
    iproduct!(commits, 0..=FAULTS).find_map(|(commit, resumed)| {
        let world = after_the_write(commit, resumed);
        // Servers 6 and 7 are alike, and so are those that have gone back.
        let lates = [0, 1, 4, 5, 6].into_iter().powerset().filter(|late| late.len() <= 3);
        iproduct!(0..=FAULTS - resumed, lates, [false, true])
            .map(|(absent, late, are_tails_late)| Parts { resumed, absent, late, are_tails_late })
            .find(|parts| hold_election(world.clone(), parts).violation.is_some())
            .map(|parts| format!("{commit:?}, {parts:?}"))
    })
}

#[test]
fn no_write_is_lost_by_passing_over_a_voter() {
    assert_eq!(first_mishap(), None);
}

#[test]
fn one_silent_voter_is_passed_over_and_two_are_not() {
    let wins = |late: &[usize]| {
        let parts = Parts { resumed: 0, absent: 0, late: late.to_vec(), are_tails_late: false };
        hold_election(State::new(&NINE).world, &parts).machine(CANDIDATE).server.leads()
    };
    assert!(wins(&[0]) && !wins(&[0, 1]));
}
