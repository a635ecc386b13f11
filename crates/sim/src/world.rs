//! The deterministic scheduler: one thread, one virtual clock and one seed, on which every process
//! of a run takes turns.
//!
//! In each *turn* the world either polls a ready task, chosen at random, or fires an event that is
//! due (a timer, a frame's arrival, some work on a disk). With nothing to do it skips to the next
//! event, so waiting costs no real time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Arc, Weak};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use slab::Slab;

use crate::rng::SimRng;
use crate::trace;

/// The virtual time that a turn takes. It lets events fall between polls, and moves time on under a
/// busy loop.
const TURN: Duration = Duration::from_nanos(200);

/// The probability that a ready task is delayed, as on a busy machine.
const PREEMPTION: f64 = 0.002;

/// The id of a simulated process. [`Pid::HARNESS`] holds the clients, the faults and the checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pid(usize);

impl Pid {
    pub const HARNESS: Pid = Pid(0);
}

type Action = Box<dyn FnOnce() + Send>;

struct Event {
    pid: Pid,
    action: Action,
}

struct Task {
    pid: Pid,
    /// Distinguishes this task from earlier ones that had its slot.
    serial: u64,
    queued: bool,
    /// Absent while it is being polled.
    body: Option<(BoxFuture<'static, ()>, Waker)>,
}

struct Process {
    /// The server that it runs, for the trace.
    server: Option<u16>,
    alive: bool,
    /// While the process is paused, the turns that it would have taken.
    held: Option<Vec<Turn>>,
    /// It takes no turn before this, whatever pauses begin or end meanwhile.
    stalled_until: Duration,
}

enum Turn {
    Poll { slot: usize, serial: u64 },
    Happen(Event),
}

struct State {
    now: Duration,
    rng: SimRng,
    serial: u64,
    turns: u64,
    fingerprint: u64,
    processes: Vec<Process>,
    tasks: Slab<Task>,
    ready: Vec<Turn>,
    /// When each event is due, its serial number, and its slot.
    timers: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    events: Slab<(Pid, Turn)>,
}

impl State {
    fn postpone(&mut self, pid: Pid, delay: Duration, turn: Turn) {
        self.serial += 1;
        let slot = self.events.insert((pid, turn));
        self.timers.push(Reverse((self.now + delay, self.serial, slot)));
    }

    fn mix(&mut self, value: u64) {
        self.fingerprint =
            (self.fingerprint ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    }

    fn next_turn(&mut self) -> Option<Turn> {
        self.now += TURN;
        while let Some(&Reverse((due, _, slot))) = self.timers.peek() {
            if due > self.now && !self.ready.is_empty() {
                break;
            }
            self.timers.pop();
            self.now = self.now.max(due);
            self.ready.push(self.events.remove(slot).1);
        }
        let choice = (!self.ready.is_empty()).then(|| self.rng.below(self.ready.len()))?;
        self.turns += 1;
        self.mix(self.now.as_nanos() as u64 ^ self.serial << 40);
        Some(self.ready.swap_remove(choice))
    }

    fn owner(&self, turn: &Turn) -> Option<Pid> {
        let pid = match turn {
            Turn::Happen(event) => event.pid,
            Turn::Poll { slot, serial } => {
                self.tasks.get(*slot).filter(|task| task.serial == *serial)?.pid
            }
        };
        self.processes[pid.0].alive.then_some(pid)
    }
}

struct Alarm {
    world: Weak<Mutex<State>>,
    slot: usize,
    serial: u64,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let Some(world) = self.world.upgrade() else { return };
        let state = &mut *world.lock();
        let task = state.tasks.get_mut(self.slot).filter(|task| task.serial == self.serial);
        if task.is_some_and(|task| !std::mem::replace(&mut task.queued, true)) {
            state.ready.push(Turn::Poll { slot: self.slot, serial: self.serial });
        }
    }
}

/// A handle on the world. No task or event is run or dropped under its lock: either may wake others.
#[derive(Clone)]
pub struct World(Arc<Mutex<State>>);

impl World {
    pub fn new(rng: SimRng) -> World {
        World(Arc::new(Mutex::new(State {
            now: Duration::ZERO,
            rng,
            serial: 0,
            turns: 0,
            fingerprint: 0,
            processes: vec![Process {
                server: None,
                alive: true,
                held: None,
                stalled_until: Duration::ZERO,
            }],
            tasks: Slab::new(),
            ready: Vec::new(),
            timers: BinaryHeap::new(),
            events: Slab::new(),
        })))
    }

    pub fn now(&self) -> Duration {
        self.0.lock().now
    }

    /// How many turns have been taken. It orders events that have the same virtual time.
    pub fn turns(&self) -> u64 {
        self.0.lock().turns
    }

    /// A digest of all that has happened. Two runs of one seed must agree on it.
    pub fn fingerprint(&self) -> u64 {
        self.0.lock().fingerprint
    }

    /// Adds something that happened to the fingerprint.
    pub fn add_to_fingerprint(&self, value: u64) {
        self.0.lock().mix(value);
    }

    pub fn with_rng<T>(&self, choose: impl FnOnce(&mut SimRng) -> T) -> T {
        choose(&mut self.0.lock().rng)
    }

    pub fn start_process(&self, server: u16) -> Pid {
        let processes = &mut self.0.lock().processes;
        processes.push(Process {
            server: Some(server),
            alive: true,
            held: None,
            stalled_until: Duration::ZERO,
        });
        Pid(processes.len() - 1)
    }

    pub fn spawn(&self, pid: Pid, future: impl Future<Output = ()> + Send + 'static) {
        self.spawn_boxed(pid, future.boxed());
    }

    /// Starts a task of the harness, and returns a way to wait for its end.
    pub fn launch<F: Future<Output = ()> + Send + 'static>(
        &self,
        future: F,
    ) -> impl Future<Output = ()> + Send + use<F> {
        self.call(Pid::HARNESS, future).map(drop)
    }

    /// Starts a task in a process. Its outcome is `None` if the process ends first.
    pub fn call<F>(
        &self,
        pid: Pid,
        future: F,
    ) -> impl Future<Output = Option<F::Output>> + Send + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (reply, outcome) = oneshot::channel();
        self.spawn(pid, future.map(move |outcome| _ = reply.send(outcome)));
        outcome.map(Result::ok)
    }

    pub fn spawn_boxed(&self, pid: Pid, future: BoxFuture<'static, ()>) {
        let mut state = self.0.lock();
        if !state.processes[pid.0].alive {
            drop(state);
            return;
        }
        state.serial += 1;
        let (slot, serial) = (state.tasks.vacant_key(), state.serial);
        let waker = Arc::new(Alarm { world: Arc::downgrade(&self.0), slot, serial }).into();
        state.tasks.insert(Task { pid, serial, queued: true, body: Some((future, waker)) });
        state.ready.push(Turn::Poll { slot, serial });
    }

    /// Runs an action in a process after a delay. A pause puts it off, and the end of the process
    /// cancels it.
    pub fn after(&self, pid: Pid, delay: Duration, action: impl FnOnce() + Send + 'static) {
        let event = Event { pid, action: Box::new(action) };
        self.0.lock().postpone(pid, delay, Turn::Happen(event));
    }

    pub fn sleep(&self, pid: Pid, duration: Duration) -> impl Future<Output = ()> + Send + use<> {
        let (ring, rung) = oneshot::channel();
        self.after(pid, duration, move || _ = ring.send(()));
        rung.map(drop)
    }

    /// Brings forward everything that a process is waiting for, as a jump of its clock does.
    pub fn advance_timers(&self, pid: Pid, by: Duration) {
        let state = &mut *self.0.lock();
        let mut timers = std::mem::take(&mut state.timers).into_vec();
        for Reverse((due, _, slot)) in &mut timers {
            if state.events[*slot].0 == pid {
                *due = due.saturating_sub(by);
            }
        }
        state.timers = timers.into();
    }

    pub fn pause(&self, pid: Pid) {
        self.0.lock().processes[pid.0].held.get_or_insert_default();
    }

    pub fn stall(&self, pid: Pid, time: Duration) {
        let state = &mut *self.0.lock();
        let until = &mut state.processes[pid.0].stalled_until;
        *until = (state.now + time).max(*until);
    }

    pub fn is_paused(&self, pid: Pid) -> bool {
        self.0.lock().processes[pid.0].held.is_some()
    }

    pub fn resume(&self, pid: Pid) {
        let state = &mut *self.0.lock();
        state.ready.extend(state.processes[pid.0].held.take().into_iter().flatten());
    }

    /// Ends a process. Its tasks are dropped where they stand, and its events never happen.
    pub fn kill(&self, pid: Pid) {
        let mut state = self.0.lock();
        state.processes[pid.0].alive = false;
        let held = state.processes[pid.0].held.take();
        let slots = state.tasks.iter().filter(|(_, task)| task.pid == pid).map(|(slot, _)| slot);
        let slots: Vec<usize> = slots.collect();
        let tasks: Vec<Task> = slots.into_iter().map(|slot| state.tasks.remove(slot)).collect();
        drop(state);
        drop((held, tasks));
    }

    /// Takes one turn. Returns `false` if nothing will ever happen again.
    pub fn turn(&self) -> bool {
        let mut state = self.0.lock();
        let Some(turn) = state.next_turn() else { return false };
        let Some(pid) = state.owner(&turn) else {
            drop(state);
            return true;
        };
        if let Some(held) = &mut state.processes[pid.0].held {
            held.push(turn);
            return true;
        }
        let stall = state.processes[pid.0].stalled_until.saturating_sub(state.now);
        if !stall.is_zero() {
            state.postpone(pid, stall, turn);
            return true;
        }
        if pid != Pid::HARNESS && state.rng.chance(PREEMPTION) {
            let delay = state.rng.micros(10..=20_000);
            state.postpone(pid, delay, turn);
            return true;
        }
        trace::locate(state.now, state.processes[pid.0].server);
        match turn {
            Turn::Happen(event) => {
                drop(state);
                (event.action)();
            }
            Turn::Poll { slot, serial } => {
                state.tasks[slot].queued = false;
                let body = state.tasks[slot].body.take().expect("one task is polled at a time");
                drop(state);
                self.poll(slot, serial, body);
            }
        }
        true
    }

    fn poll(&self, slot: usize, serial: u64, mut body: (BoxFuture<'static, ()>, Waker)) {
        let done = body.0.as_mut().poll(&mut Context::from_waker(&body.1)).is_ready();
        let mut state = self.0.lock();
        match state.tasks.get_mut(slot).filter(|task| task.serial == serial) {
            Some(_) if done => drop(state.tasks.remove(slot)),
            Some(task) => task.body = Some(body),
            None => {}
        }
    }

    /// Ends every process, and so frees what their tasks and events hold, this world included.
    pub fn end(&self) {
        let processes = self.0.lock().processes.len();
        (0..processes).for_each(|pid| self.kill(Pid(pid)));
        while self.turn() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_paused_process_catches_up_and_a_killed_one_never_does() {
        let world = World::new(SimRng::new(1));
        let woken = Arc::new(Mutex::new(Vec::new()));
        let second = Duration::from_secs(1);
        let [paused, killed, hastened] = [0, 1, 2].map(|server| {
            let (pid, world, woken) = (world.start_process(server), world.clone(), woken.clone());
            let sleep = world.sleep(pid, 3 * second);
            world.clone().spawn(
                pid,
                sleep.map(move |()| woken.lock().push((server, world.now().as_secs()))),
            );
            pid
        });
        world.pause(paused);
        world.kill(killed);
        world.advance_timers(hastened, 2 * second);
        let handle = world.clone();
        world.after(Pid::HARNESS, 5 * second, move || handle.resume(paused));
        while world.turn() {}
        assert_eq!(*woken.lock(), [(2, 1), (0, 5)]);
    }
}
