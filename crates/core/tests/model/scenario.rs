//! A bounded search, as a model for the `stateright` checker.

use std::fmt::Write;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use rand::SeedableRng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use shardwright_core::flaws::Flaw;
use stateright::{Checker, CheckerBuilder, Chooser, HasDiscoveries, Model, Property};

use crate::progress::{self, Ailment};
use crate::search::{Fate, Outcome, State, Step};
use crate::server::Message;

/// The most steps in one random run.
const LONGEST_SAMPLE: usize = 120;

/// The limits within which every run is tried.
#[derive(Clone, Debug)]
pub struct Bounds {
    pub servers: usize,
    /// The highest term. The search begins in term 1, and both elections and inquiries use terms
    /// up.
    pub term: u64,
    /// Clients' writes. Each new leader adds an entry too.
    pub writes: u8,
    pub crashes: u8,
    /// Times that a server restarts on an earlier state of its own disk, from any moment since its
    /// last roll-back.
    pub roll_backs: u8,
    /// Whether a roll-back takes the server's memory back too, and does not restart it.
    pub resumes: bool,
    /// Whether that shows no break, so that only the quorums can make up for it. The victims then count
    /// as faulty throughout.
    pub is_unnoticed: bool,
    /// Whether sound servers answer every canvass in time, however short. Several victims can then go
    /// back unnoticed, but no snapshot is of a leader.
    pub is_prompt: bool,
    /// Times that a server's files go out of sight, for any time or for good.
    pub hidings: u8,
    /// Times that a voter stops because a later incarnation has superseded it.
    pub retirements: u8,
    /// Messages that are late at one time.
    pub late: usize,
    /// Inquiries that are open at one time.
    pub inquiries: usize,
    /// The servers whose disks may be rolled back or hidden.
    pub victims: &'static [usize],
    /// The servers that may stand for election.
    pub candidates: &'static [usize],
    /// The servers that count as faulty throughout, so that no deadline need wait for them.
    pub unreliable: &'static [usize],
    /// Whether a voter may put off its answer to an inquiry while other things happen.
    pub defers: bool,
    /// Whether an append may stop short of the end of the leader's log, and a heartbeat may be sent
    /// only to pass on the commit index. Logs and their tails then differ in more ways.
    pub spreads_logs: bool,
    /// Whether a voter is sent only the rest of a tail whose start it has.
    pub shortens_tails: bool,
    /// Whether to do without the reduction by which servers forget their finished inquiries.
    pub keeps_findings: bool,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub bounds: Bounds,
    /// Steps that lead to the first state. They are not counted against the bounds.
    pub prelude: Vec<(Step, &'static [Fate])>,
    /// In every state, a write must commit although a minority has any one of these faults from
    /// then on.
    pub ailments: &'static [Ailment],
    /// Which of how many parts of the states that is checked in, from 1.
    part: (u64, u64),
    pub flaw: Option<Flaw>,
    has_failed: Arc<AtomicBool>,
}

impl Scenario {
    pub fn new(bounds: Bounds) -> Scenario {
        Scenario {
            bounds,
            prelude: Vec::new(),
            ailments: &[],
            part: (1, 1),
            flaw: None,
            has_failed: Arc::default(),
        }
    }

    /// Adds steps to the prelude, with all their messages delivered.
    pub fn after(mut self, steps: impl IntoIterator<Item = Step>) -> Scenario {
        self.prelude.extend(steps.into_iter().map(|step| (step, &[][..])));
        self
    }

    /// Has the search check progress too.
    pub fn despite(self, ailments: &'static [Ailment]) -> Scenario {
        Scenario { ailments, ..self }
    }

    /// Leaves the check of progress in the other states to other tests. It takes most of a search's time.
    pub fn in_part(self, part: u64, parts: u64) -> Scenario {
        Scenario { part: (part, parts), ..self }
    }

    fn stalls(&self, state: &State) -> bool {
        let (part, parts) = self.part;
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        (parts == 1 || hasher.hash_one(state) % parts == part - 1)
            && progress::find_stall(state, self.ailments).is_some()
    }

    /// Visits every state, or stops at the first that breaks a promise and tells how it came about.
    ///
    /// The search is breadth first. With `MODEL_THREADS=1`, the counterexample is a shortest one.
    pub fn check(&self) -> Result<(), String> {
        self.conclude(self.builder().spawn_bfs())
    }

    /// Follows random runs instead, for bounds that are too wide to exhaust.
    pub fn sample(&self, steps: usize) -> Result<(), String> {
        let builder = self.builder().target_max_depth(LONGEST_SAMPLE).target_state_count(steps);
        self.conclude(builder.spawn_simulation(0, MostlyCalm))
    }

    fn builder(&self) -> CheckerBuilder<Scenario> {
        let threads = std::env::var("MODEL_THREADS").map_or(4, |threads| threads.parse().unwrap());
        self.clone().checker().threads(threads).finish_when(HasDiscoveries::AnyFailures)
    }

    fn conclude(&self, checker: impl Checker<Scenario>) -> Result<(), String> {
        let began = Instant::now();
        let checker = checker.join();
        println!(
            "{}: {} states, to depth {}, in {:.1?}",
            std::thread::current().name().unwrap_or_default(),
            checker.unique_state_count(),
            checker.max_depth(),
            began.elapsed()
        );
        match checker.discoveries().into_values().next() {
            Some(path) => Err(self.tell(&path.into_actions())),
            None => Ok(()),
        }
    }

    fn tell(&self, outcomes: &[Outcome]) -> String {
        let prelude = self.prelude.iter().map(|(step, fates)| (step, *fates));
        let searched = outcomes.iter().map(|outcome| (&outcome.step, &outcome.fates[..]));
        let mut state = State::new(&self.bounds);
        let mut story = String::new();
        for (step, fates) in prelude.chain(searched) {
            let (next, messages) = state.take(step, fates, &self.bounds);
            writeln!(story, "{step:?}").unwrap();
            for (envelope, fate) in messages {
                let what = match envelope.message {
                    Message::Raft { term, body, .. } => format!("{body:?} in term {term}"),
                    Message::Recovery(message) => format!("{message:?}"),
                };
                writeln!(story, "    {} to {}, {fate:?}: {what}", envelope.from, envelope.to)
                    .unwrap();
            }
            state = next;
        }
        let verdict = match state.world.violation {
            Some(violation) => format!("{violation:?}"),
            None => format!("{:?}", progress::find_stall(&state, self.ailments).unwrap()),
        };
        story + &verdict
    }

    /// A flaw is planted in one thread, and the checker has threads of its own.
    fn plant_flaw(&self) {
        #[cfg(feature = "flaws")]
        shardwright_core::flaws::plant(self.flaw);
        assert!(self.flaw.is_none_or(Flaw::is_planted), "flaws need the `flaws` feature");
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Outcome;

    fn init_states(&self) -> Vec<State> {
        self.plant_flaw();
        let mut state = State::new(&self.bounds);
        for (step, fates) in &self.prelude {
            state = state.take(step, fates, &self.bounds).0;
        }
        state.writes = self.bounds.writes;
        state.crashes = self.bounds.crashes;
        state.roll_backs = self.bounds.roll_backs;
        state.hidings = self.bounds.hidings;
        state.retirements = self.bounds.retirements;
        vec![state]
    }

    fn actions(&self, state: &State, outcomes: &mut Vec<Outcome>) {
        self.plant_flaw();
        if state.world.violation.is_none() {
            state.outcomes(&self.bounds, outcomes);
        }
    }

    fn next_state(&self, _: &State, outcome: Outcome) -> Option<State> {
        Some(outcome.next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        // The checker keeps the last failure in each batch of states, and the first has the
        // shortest counterexample.
        vec![Property::always("safety and progress", |scenario: &Scenario, state: &State| {
            scenario.plant_flaw();
            let holds = state.world.violation.is_none() && !scenario.stalls(state);
            holds || scenario.has_failed.swap(true, Ordering::Relaxed)
        })]
    }
}

/// Chooses the steps of a random run. With even odds, it would spend its faults at once, and lose
/// so many messages that the faults would have no effect.
#[derive(Clone)]
struct MostlyCalm;

impl Chooser<Scenario> for MostlyCalm {
    type State = StdRng;

    fn new_state(&self, seed: u64) -> StdRng {
        StdRng::seed_from_u64(seed)
    }

    fn choose_initial_state(&self, _: &mut StdRng, _: &[State]) -> usize {
        0
    }

    fn choose_action(&self, random: &mut StdRng, _: &State, outcomes: &[Outcome]) -> usize {
        let weight = |Outcome { step, fates, .. }: &Outcome| {
            let mishaps = fates.iter().filter(|&&fate| fate != Fate::Delivered).count();
            let odds = match step {
                Step::Crash(_) | Step::Hide(_) | Step::Stand(_) => 0.05,
                Step::RollBack(_)
                | Step::Resume(_)
                | Step::Notice(_)
                | Step::Arrive(_)
                | Step::RecoverAtFormerLeader { .. } => 0.2,
                _ => 1.0,
            };
            odds * 0.15_f64.powi(mishaps as i32)
        };
        WeightedIndex::new(outcomes.iter().map(weight)).unwrap().sample(random)
    }
}
