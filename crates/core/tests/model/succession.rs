//! Every order of events in a move of the voters, between two sets of three.
//!
//! The other scenarios check Raft and its recovery within one set, so here those are single steps: a
//! majority commits an entry, and a voter on an old disk learns what its sound peers tell it. The
//! [`Seat`] is the real one. One server of each set is faulty. It may go back to its first state any
//! number of times, and progress must never need it.

use std::collections::HashSet;

use shardwright_core::model::ids::{Generation, SetId};
use shardwright_core::model::seat::{Seat, Voting};

const OLD: SetId = SetId(0);
const NEW: SetId = SetId(1);
const HAND_OVER: u64 = 7;
const SERVERS: [usize; 6] = [0, 1, 2, 3, 4, 5];
const SOUND: [usize; 4] = [1, 2, 4, 5];

/// A rule that is left out, to show that it is needed.
#[derive(Clone, Copy, PartialEq)]
enum Mistake {
    /// The old voters apply the hand-over, and go on until they hear of the new ones.
    ApplyHandOver,
    /// A former voter ignores its old peers' questions.
    RetireInSilence,
    /// The old voters leave once the hand-over is committed.
    RetireEarly,
    /// An heir stops pulling entries once it hears of the hand-over.
    FoundEarly,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Server {
    seat: Seat,
    has_log: bool,
    /// The last entry that it has.
    end: u64,
    /// It has restarted, and has yet to hear from its sound peers.
    is_restarted: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct World {
    servers: [Server; 6],
    /// Whether the new voters have acknowledged anything.
    has_gone_on: bool,
}

struct Rules(Option<Mistake>);

fn set_of(server: usize) -> SetId {
    if server < 3 { OLD } else { NEW }
}

fn seat_at(applied: u64) -> Seat {
    let before = Voting { heir: Some(NEW), ..Voting::default() };
    let voting = if applied < HAND_OVER { before } else { before.handed_over(HAND_OVER) };
    voting.seat(Generation(0), applied)
}

fn first_state(server: usize) -> Server {
    let end = HAND_OVER - 1;
    Server { seat: seat_at(end), has_log: set_of(server) == OLD, end, is_restarted: false }
}

impl Rules {
    fn votes(&self, world: &World, server: usize) -> bool {
        let Server { seat, has_log, .. } = world.servers[server];
        let has_left = self.0 == Some(Mistake::RetireEarly) && seat.set != set_of(server);
        has_log && seat.lets_vote(set_of(server)) && !has_left
    }

    /// Whether `leader` can lead with the vote of `follower`.
    fn leads(&self, world: &World, leader: usize, follower: usize) -> bool {
        let takes_part = |it: usize| self.votes(world, it) && !world.servers[it].is_restarted;
        let end = world.servers[leader].end;
        leader != follower
            && set_of(leader) == set_of(follower)
            && [leader, follower].into_iter().all(takes_part)
            && end >= world.servers[follower].end
            && (set_of(leader) == OLD || end >= HAND_OVER)
    }

    fn recovered(&self, world: &World, server: usize) -> Server {
        let mut me = Server { is_restarted: false, ..world.servers[server] };
        for peer in SOUND.into_iter().filter(|&peer| set_of(peer) == set_of(server)) {
            if self.votes(world, peer) {
                me.end = me.end.max(world.servers[peer].end);
            } else if self.0 != Some(Mistake::RetireInSilence) {
                me.seat = me.seat.max(world.servers[peer].seat);
            }
        }
        me
    }

    /// The worlds that one step of these servers leads to.
    fn steps(&self, world: &World, running: &[usize]) -> Vec<World> {
        let mut next = Vec::new();
        for &id in running {
            let me = world.servers[id];
            let mut turn_into = |me: Server| {
                let mut world = *world;
                world.servers[id] = me;
                world.has_gone_on |= me.seat == seat_at(HAND_OVER + 1);
                next.push(world);
            };
            if me.is_restarted {
                turn_into(self.recovered(world, id));
            }
            let is_heir = set_of(id) == NEW && !me.has_log;
            let gives_up = me.seat.in_charge() == NEW
                || me.seat.set == NEW && self.0 == Some(Mistake::FoundEarly);
            if is_heir && (me.end == HAND_OVER || gives_up) {
                let seat = me.seat.max(seat_at(me.end));
                turn_into(Server { seat, has_log: true, is_restarted: true, ..me });
            }
            for &other in running {
                let peer = world.servers[other];
                turn_into(Server { seat: me.seat.max(peer.seat), ..me });
                let is_frozen = set_of(other) == OLD && self.votes(world, other);
                if is_heir && is_frozen && peer.seat.set == NEW && peer.end == HAND_OVER {
                    turn_into(Server { end: HAND_OVER, ..me });
                }
                if self.leads(world, other, id) {
                    turn_into(Server { end: peer.end, ..me });
                }
                if self.leads(world, id, other) {
                    turn_into(Server { end: HAND_OVER + u64::from(set_of(id) == NEW), ..me });
                    turn_into(Server { seat: me.seat.max(seat_at(peer.end)), ..me });
                }
            }
        }
        next
    }

    /// A leader's read index is the end of its log, and it answers if it can apply that far.
    fn old_voters_answer(&self, world: &World) -> bool {
        let applies = |end| end < HAND_OVER || self.0 == Some(Mistake::ApplyHandOver);
        let leads = |leader| (0..3).any(|follower| self.leads(world, leader, follower));
        (0..3).any(|leader| leads(leader) && applies(world.servers[leader].end))
    }

    fn is_finished(&self, world: &World) -> bool {
        SOUND.iter().all(|&server| world.servers[server].seat.in_charge() == NEW)
            && self.leads(world, 4, 5)
    }

    /// Returns the number of worlds, or what is wrong with one. No step of a sound server is ever
    /// undone, so they always finish if they only ever come to rest there.
    fn search(&self) -> Result<usize, &'static str> {
        let first = World { servers: SERVERS.map(first_state), has_gone_on: false };
        let (mut seen, mut unexplored) = (HashSet::from([first]), vec![first]);
        while let Some(world) = unexplored.pop() {
            if world.has_gone_on && self.old_voters_answer(&world) {
                return Err("both sets answer");
            }
            let is_at_rest = self.steps(&world, &SOUND).iter().all(|next| *next == world);
            if is_at_rest && !self.is_finished(&world) {
                return Err("the sound servers are stuck");
            }
            let restored = [0, 3].map(|faulty| {
                let (mut world, old) = (world, first_state(faulty));
                world.servers[faulty] = Server { is_restarted: old.has_log, ..old };
                world
            });
            let next = self.steps(&world, &SERVERS).into_iter().chain(restored);
            unexplored.extend(next.filter(|&next| seen.insert(next)));
        }
        Ok(seen.len())
    }
}

#[test]
fn the_two_sets_never_both_answer_and_the_sound_servers_always_finish_the_move() {
    let worlds = Rules(None).search().unwrap();
    println!("{worlds} worlds");
    assert!(worlds > 10_000, "only {worlds} worlds");
}

#[test]
fn each_rule_of_the_move_is_needed() {
    let search = |mistake| Rules(Some(mistake)).search();
    assert_eq!(search(Mistake::ApplyHandOver), Err("both sets answer"));
    assert_eq!(search(Mistake::RetireInSilence), Err("both sets answer"));
    assert_eq!(search(Mistake::RetireEarly), Err("the sound servers are stuck"));
    assert_eq!(search(Mistake::FoundEarly), Err("the sound servers are stuck"));
}
