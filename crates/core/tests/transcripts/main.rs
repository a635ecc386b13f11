//! Annotated runs of the rules in `shardwright_core::recovery`.
//!
//! Each `.txt` file is a script: commands, a line of `---`, and what the rules answered. All are told
//! from the view of server 0 in a set of five, which tolerates two failures. After changing a rule,
//! run with `UPDATE_GOLDENFILES=1` and review the difference.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Duration;

use shardwright_code::Shape;
use shardwright_core::effect::Effect;
use shardwright_core::head::Head;
use shardwright_core::ids::{Incarnation, ServerId};
use shardwright_core::membership::raft_id;
use shardwright_core::recovery::attendance::{Attendance, Stage};
use shardwright_core::recovery::election::{Tally, Verdict, Vote};
use shardwright_core::recovery::startup::{Action, Event, Ping, Startup, should_retire};

const ME: ServerId = ServerId(0);
const SILENCE_LIMIT: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(100);

#[derive(goldenscript::Command)]
enum Command {
    /// The process starts.
    Start {
        #[arg(key, optional)]
        suspect: bool,
    },
    /// The directory is sound.
    Loaded,
    /// The directory cannot be used.
    Unusable,
    /// The sponsor says nothing for this many milliseconds.
    NoAnswer(u64),
    /// The sponsor says which incarnation has the seat.
    Seated {
        incarnation: u32,
        #[arg(key)]
        ours: bool,
    },
    /// The sponsor says that the set has been removed.
    Removed,
    Created,
    /// From now on a peer's pings say this. With `answer=false` it has not heard this run yet.
    Hear {
        peer: u16,
        stage: String,
        #[arg(key, optional)]
        term: u64,
        #[arg(key)]
        answer: Option<bool>,
    },
    /// A peer falls silent.
    Lose(u16),
    /// Up to this many milliseconds pass. The wait ends early if start-up does.
    Wait(u64),
    /// This server begins a round of voting, and votes for itself.
    Stand {
        #[arg(key)]
        caught_up: bool,
    },
    /// A voter grants its vote. It may have heard from a new run of the server `restarted`.
    Grant {
        voter: u16,
        #[arg(key)]
        caught_up: bool,
        #[arg(key)]
        restarted: Option<u16>,
    },
    Refuse(u16),
    /// This server's process is paused for so many milliseconds, and so does not tick.
    Pause(u64),
    /// Its seat has passed on, and so many other voters have theirs.
    Superseded {
        #[arg(key)]
        seated_peers: usize,
    },
}

#[derive(Default)]
struct Server {
    startup: Option<Startup>,
    /// There is one once start-up is over.
    attendance: Option<Attendance>,
    pings: BTreeMap<ServerId, Ping>,
    /// The round of voting, and its age.
    round: Option<(Tally, Duration)>,
}

fn shape() -> Shape {
    Shape::new(5).unwrap()
}

impl Server {
    fn step(&mut self, elapsed: Duration, event: Event) -> Action {
        let action = self.startup.as_mut().expect("a start").step(elapsed, event);
        if let Action::Serve { .. } = action {
            self.attendance = self.startup.take().map(Startup::into_attendance);
        }
        action
    }

    fn answer(&mut self, event: Event) -> String {
        describe(self.step(Duration::ZERO, event))
    }

    fn wait(&mut self, ms: u64) -> String {
        for tick in 1..=ms / TICK.as_millis() as u64 {
            if let Some(attendance) = &mut self.attendance {
                attendance.tick(TICK, |peer| self.pings.get(&peer).map(|ping| ping.stage));
                self.round.iter_mut().for_each(|(_, age)| *age += TICK);
            } else if let action @ Action::Serve { .. } =
                self.step(TICK, Event::Heard(self.pings.clone()))
            {
                return format!("after {:?}: {}", TICK * tick as u32, describe(action));
            }
        }
        match &self.startup {
            Some(startup) => {
                let awaited: Vec<_> = startup.awaited().map(|peer| peer.0).collect();
                format!("still listens, and has no answer from {awaited:?}")
            }
            None => self.verdict(),
        }
    }

    fn vote(&mut self, voter: u16, vote: Vote) -> String {
        let (tally, _) = self.round.as_mut().expect("a round of voting");
        tally.record(raft_id(ServerId(voter), Incarnation::FIRST), vote);
        self.verdict()
    }

    fn verdict(&mut self) -> String {
        let Some((tally, age)) = &self.round else { return String::new() };
        let peers = self.attendance.as_ref().expect("a server that has started");
        let verdict = tally.verdict(&Head::genesis(shape()).membership, peers, *age);
        self.round.take_if(|_| matches!(verdict, Verdict::Won | Verdict::Expired));
        format!("{verdict:?}")
    }
}

fn describe(action: Action) -> String {
    match action {
        Action::AskToRejoin(rejoin) => {
            format!("asks to replace incarnation {}, with nonce {}", rejoin.replaces, rejoin.nonce)
        }
        other => format!("{other:?}"),
    }
}

fn granted(has_caught_up: bool, restarted: Option<u16>) -> Vote {
    let runs = (0..5).map(|server| (ServerId(server), u64::from(restarted == Some(server))));
    if has_caught_up { Vote::Granted(runs.collect()) } else { Vote::GrantedAfterRestart }
}

impl goldenscript::Runner for Server {
    type Command = Command;

    fn run(
        &mut self,
        command: &Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn Error>> {
        Ok(match *command {
            Command::Start { suspect } => {
                let (startup, action) = Startup::new(shape(), ME, SILENCE_LIMIT, 7, suspect);
                *self = Server { startup: Some(startup), ..Server::default() };
                describe(action)
            }
            Command::Loaded => self.answer(Event::Loaded),
            Command::Unusable => self.answer(Event::Unusable),
            Command::Created => self.answer(Event::Created),
            Command::Removed => self.answer(Event::Sponsored(Some(Effect::Overtaken))),
            Command::NoAnswer(ms) => {
                describe(self.step(Duration::from_millis(ms), Event::Sponsored(None)))
            }
            Command::Seated { incarnation, ours } => {
                let seated =
                    Effect::Seated { incarnation: Incarnation(incarnation), is_ours: ours };
                self.answer(Event::Sponsored(Some(seated)))
            }
            Command::Hear { peer, ref stage, term, answer } => {
                let stage = match stage.as_str() {
                    "loading" => Stage::Loading,
                    "diskless" => Stage::Diskless,
                    "checking" => Stage::Checking,
                    "following" => Stage::Following,
                    "voting" => Stage::Voting,
                    other => return Err(format!("there is no stage {other}").into()),
                };
                let is_answer = answer.unwrap_or(true);
                self.pings.insert(ServerId(peer), Ping { stage, term, is_answer });
                String::new()
            }
            Command::Lose(peer) => {
                self.pings.remove(&ServerId(peer));
                String::new()
            }
            Command::Wait(ms) => self.wait(ms),
            Command::Stand { caught_up } => {
                self.round = Some(Default::default());
                self.vote(ME.0, granted(caught_up, None))
            }
            Command::Grant { voter, caught_up, restarted } => {
                self.vote(voter, granted(caught_up, restarted))
            }
            Command::Refuse(voter) => self.vote(voter, Vote::Refused),
            Command::Pause(ms) => {
                self.round.iter_mut().for_each(|(_, age)| *age += Duration::from_millis(ms));
                self.verdict()
            }
            Command::Superseded { seated_peers } => {
                let retires = should_retire(shape(), seated_peers);
                if retires { "stops, to rejoin" } else { "goes on voting" }.into()
            }
        })
    }
}

fn replay(name: &str) {
    goldenscript::run(&mut Server::default(), format!("tests/transcripts/{name}.txt")).unwrap();
}

#[test]
fn a_restarted_server_learns_the_latest_term_first() {
    replay("restart");
}

#[test]
fn an_old_disk_cannot_elect_a_leader_that_lacks_committed_entries() {
    replay("old_disk");
}

#[test]
fn elections_wait_for_nobody_for_ever() {
    replay("elections");
}

#[test]
fn a_directory_is_kept_until_its_successor_is_committed() {
    replay("rejoin");
}
