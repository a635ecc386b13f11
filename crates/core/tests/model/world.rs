//! The servers, and the model's own record of what has been promised and of what it has broken.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::membership::raft_id;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::model::record::Rejoin;
use shardwright_core::recovery::Run;
use shardwright_core::recovery::restart::{self, Findings};
use shardwright_core::recovery::startup::{self, Event, Startup, should_retire};
use shardwright_erasure::Shape;

use crate::disk::{Disk, Entry, Payload, first_id};
use crate::server::{Envelope, Io, Leader, Message, Role, Server};

/// How long a directory may be out of sight without being given up. That is two attempts to load
/// it.
const PATIENCE: Duration = Duration::from_secs(1);

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    TwoLeadersInOneTerm,
    /// A leader lacks a committed entry, or a server has committed another in its place.
    CommittedEntryLost,
    StaleRead,
    /// A directory was replaced although it was never out of sight for as long as [`PATIENCE`].
    IntactDirectoryReplaced,
}

/// A server that is not running yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Boot {
    startup: Startup,
    pub next: startup::Action,
    has_retired: bool,
}

/// What the model has done to one server's disk. No server can see this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Damage {
    /// It has been rolled back, and has not caught up with the latest leader since.
    pub is_old: bool,
    /// It has been replaced by an empty one, whose incarnation is not yet a voter that has caught
    /// up.
    pub is_new: bool,
    /// Its files cannot be seen. If they are never seen again, it is a lost disk.
    pub is_hidden: bool,
    /// For how long they have been hidden, up to [`PATIENCE`].
    hidden_for: Duration,
}

/// One machine. While it boots, only the disk of its `server` means anything.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Machine {
    pub server: Server,
    pub boot: Option<Boot>,
    /// How much longer it must run before it may retire.
    retirement_delay: Duration,
    pub damage: Damage,
    /// It has gone back with its memory, unnoticed.
    pub has_been_resumed: bool,
    /// The last run that it has gone back from. Real runs are random, so no later one repeats it.
    pub undone_run: Option<Run>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    machines: Vec<Arc<Machine>>,
    /// Every entry that any server has ever taken to be committed.
    pub committed: Vec<Entry>,
    /// The run that won each term.
    winners: BTreeMap<u64, Run>,
    /// The terms that have been won with named quorums, by leaders that keep to them.
    named: BTreeMap<u64, Quorum>,
    pub violation: Option<Violation>,
}

impl World {
    /// A set in which server 0 has led term 1 since every server voted for it, and all have its
    /// first entry.
    pub fn new(servers: usize) -> World {
        let log = vec![Entry { term: 1, payload: Payload::Write }];
        let machine = |me: usize| {
            let vote = Some(first_id(0));
            let disk = Disk { id: first_id(me), term: 1, vote, log: log.clone(), commit: 1 };
            let mut server = Server::start(servers, Run(me as u64 * 1000), disk);
            let findings = Findings { term: 1, end: server.disk.end() };
            let told = restart::Message::FromLeader(server.run, findings);
            server.recovery.receive(server.state(), ServerId(0), told);
            if me == 0 {
                let matched = (1..servers).map(|peer| (first_id(peer), 1)).collect();
                server.role = Role::Leader(Leader { matched, ..Leader::default() });
            }
            Arc::new(Machine {
                server,
                boot: None,
                retirement_delay: Duration::ZERO,
                damage: Damage::default(),
                has_been_resumed: false,
                undone_run: None,
            })
        };
        let machines = (0..servers).map(machine).collect();
        let winners = BTreeMap::from([(1, Run(0))]);
        World { machines, committed: log, winners, named: BTreeMap::new(), violation: None }
    }

    /// Says whether leaders go on with any majority.
    pub fn set_lax(&mut self, is_lax: bool) {
        self.servers().for_each(|server| self.machine_mut(server).server.is_lax = is_lax);
    }

    pub fn servers(&self) -> std::ops::Range<usize> {
        0..self.machines.len()
    }

    /// The number of faulty servers that the set tolerates, F.
    pub fn tolerance(&self) -> usize {
        self.machines.len() / 2
    }

    pub fn machine(&self, server: usize) -> &Machine {
        &self.machines[server]
    }

    pub fn machine_mut(&mut self, server: usize) -> &mut Machine {
        Arc::make_mut(&mut self.machines[server])
    }

    /// Whether a machine may have changed since this world was cloned from `earlier`.
    pub fn has_touched(&self, earlier: &World, server: usize) -> bool {
        !Arc::ptr_eq(&self.machines[server], &earlier.machines[server])
    }

    pub fn running(&self, server: usize) -> Option<&Server> {
        let machine = self.machine(server);
        machine.boot.is_none().then_some(&machine.server)
    }

    pub fn has_old_disk(&self) -> bool {
        self.machines.iter().any(|machine| machine.damage.is_old)
    }

    /// The servers that their disks make faulty.
    pub fn damaged(&self) -> BTreeSet<usize> {
        let is_damaged = |Machine { damage, boot, .. }: &Machine| {
            // Files that turn up after the last look, or after the server has retired, come too
            // late.
            let is_given_up = boot.as_ref().is_some_and(|boot| {
                boot.has_retired || matches!(boot.next, startup::Action::Create(_))
            });
            damage.is_old || damage.is_new || damage.is_hidden || is_given_up
        };
        self.servers().filter(|&server| is_damaged(self.machine(server))).collect()
    }

    /// Has a server do something, if it is running, and checks the outcome against the record.
    pub fn act(&mut self, server: usize, io: &mut Io, action: impl FnOnce(&mut Server, &mut Io)) {
        if self.running(server).is_some() {
            action(&mut self.machine_mut(server).server, io);
            self.violation = self.violation.or(self.record(server).err());
            self.note_repair(server);
        }
    }

    pub fn deliver(&mut self, Envelope { from, to, message }: Envelope, io: &mut Io) {
        // A leader's pings reach a restarted voter before any of its messages pass.
        if let Message::Recovery(restart::Message::FromLeader(_, Findings { term, .. })) = message
            && let Some(&quorum) = self.named.get(&term)
        {
            self.machine_mut(to).server.warn(term, quorum);
        }
        if !self.machine(to).server.is_unaware {
            self.act(to, io, |server, io| server.receive(from, message, io));
        }
    }

    fn record(&mut self, server: usize) -> Result<(), Violation> {
        let server @ Server { disk, run, .. } = &self.machines[server].server;
        if server.is_unaware {
            return Ok(());
        }
        if server.leads() && self.winners.entry(disk.term).or_insert(*run) != run {
            return Err(Violation::TwoLeadersInOneTerm);
        }
        if let Role::Leader(Leader { quorum: quorum @ Quorum::Named(_), .. }) = server.role
            && !server.is_lax
        {
            self.named.insert(disk.term, quorum);
        }
        if disk.log[..disk.commit].iter().zip(&self.committed).any(|(own, first)| own != first) {
            return Err(Violation::CommittedEntryLost);
        }
        let news = disk.log[..disk.commit].iter().skip(self.committed.len());
        self.committed.extend(news);
        // A leader commits only by entries of its own term, so the last one tells when that was.
        let term = self.committed.last().map_or(0, |entry| entry.term);
        // A resumed leader may lack what its later self committed, as long as it gets nothing done.
        let is_later = |server: &Server| match self.machine(server.me()).has_been_resumed {
            true => server.disk.term > term,
            false => server.disk.term >= term,
        };
        let lacks_entries = |server: &Server| {
            server.leads()
                && !server.is_unaware
                && is_later(server)
                && !server.disk.log.starts_with(&self.committed)
        };
        match self.servers().filter_map(|server| self.running(server)).any(lacks_entries) {
            true => Err(Violation::CommittedEntryLost),
            false => Ok(()),
        }
    }

    /// A disk is repaired once its server has heard from the latest leader, and has that leader's
    /// log.
    fn note_repair(&mut self, me: usize) {
        let Machine { server, damage, .. } = self.machine(me);
        if (damage.is_old || damage.is_new)
            && let Some(leader) = server.leader().and_then(|leader| self.running(leader))
            && self.winners.last_key_value() == Some((&server.disk.term, &leader.run))
            && leader.disk.log == server.disk.log
            && server.is_current()
            && leader.is_current()
            && leader.membership() == server.membership()
        {
            let damage = &mut self.machine_mut(me).damage;
            damage.is_old = false;
            damage.is_new = false;
        }
    }

    /// Notes that a server has been resumed from before its runs up to `last`. Like any resumed
    /// candidate it may then win a term again, as long as that loses nothing.
    pub fn undo_runs(&mut self, me: usize, last: Run) {
        let machine = self.machine_mut(me);
        machine.undone_run = machine.undone_run.max(Some(last));
        let run = machine.server.run;
        self.winners.values_mut().filter(|it| (run..=last).contains(it)).for_each(|it| *it = run);
    }

    /// Kills a server and starts it again. Being down for a while is the same as not being heard.
    pub fn restart(&mut self, server: usize) {
        self.reboot(server, false);
    }

    /// Restarts a superseded server, if it may stop now that `elapsed` has passed.
    pub fn retire_if_due(
        &mut self,
        me: usize,
        elapsed: Duration,
        is_heard: impl Fn(usize) -> bool,
    ) {
        if self.running(me).is_some_and(Server::is_superseded) {
            let delay = &mut self.machine_mut(me).retirement_delay;
            *delay = delay.saturating_sub(elapsed);
            let is_due = delay.is_zero();
            let peers = self.servers().filter(|&peer| peer != me && is_heard(peer));
            let id_of_server =
                peers.filter(|&peer| self.running(peer).is_some_and(Server::is_current));
            if is_due
                && should_retire(Shape::new(self.machines.len()).unwrap(), id_of_server.count())
            {
                self.reboot(me, true);
            }
        }
    }

    fn reboot(&mut self, me: usize, is_superseded: bool) {
        let Machine { server, boot, undone_run, .. } = self.machine_mut(me);
        let Run(last_run) = undone_run.take().map_or(server.run, |run| run.max(server.run));
        let Server { is_lax, shortens_tails, .. } = *server;
        *server = Server::start(server.servers, Run(last_run + 1), server.disk.clone());
        server.is_lax = is_lax;
        server.shortens_tails = shortens_tails;
        let (startup, next) =
            Startup::new(ServerId(me as u16), PATIENCE, server.run.0, is_superseded);
        *boot = Some(Boot { startup, next, has_retired: is_superseded });
        if next == startup::Action::Load {
            self.boot(me, None, Duration::ZERO);
        }
    }

    /// Carries out the next action of a server that is starting. If that is a request to rejoin, it
    /// reaches `sponsor` and takes `request_time`.
    pub fn boot(&mut self, me: usize, sponsor: Option<usize>, request_time: Duration) {
        let Some(mut boot) = self.machine_mut(me).boot.take() else { return };
        let mut elapsed = Duration::ZERO;
        let event = match boot.next {
            startup::Action::Load if self.machine(me).damage.is_hidden => Event::Unusable,
            startup::Action::Load => Event::Loaded,
            startup::Action::Wait(time) => {
                elapsed = time;
                Event::Waited
            }
            startup::Action::AskToRejoin(rejoin) => {
                elapsed = request_time;
                let sponsor = sponsor.filter(|&sponsor| sponsor != me);
                Event::Sponsored(sponsor.and_then(|sponsor| self.sponsor(sponsor, rejoin)))
            }
            startup::Action::Create(incarnation) => {
                self.create(me, incarnation);
                Event::Created
            }
            startup::Action::Serve | startup::Action::Leave => unreachable!(),
        };
        let machine = self.machine_mut(me);
        if machine.damage.is_hidden {
            machine.damage.hidden_for = PATIENCE.min(machine.damage.hidden_for + elapsed);
        }
        boot.next = boot.startup.step(elapsed, event);
        machine.retirement_delay = boot.startup.retirement_delay();
        machine.boot = (boot.next != startup::Action::Serve).then_some(boot);
    }

    fn create(&mut self, me: usize, incarnation: Incarnation) {
        let Machine { server, damage, .. } = self.machine_mut(me);
        let was_intact = damage.hidden_for < PATIENCE && !damage.is_old;
        server.disk = Disk::empty(raft_id(ServerId(me as u16), incarnation));
        *damage = Damage { is_new: true, ..Damage::default() };
        if was_intact {
            self.violation = Some(Violation::IntactDirectoryReplaced);
        }
    }

    /// Says what came of a rejoin record if the sponsor has committed it, or else has a leader
    /// propose it.
    fn sponsor(&mut self, sponsor: usize, rejoin: Rejoin) -> Option<Effect> {
        let server = self.running(sponsor)?;
        let record = Payload::Rejoin(rejoin);
        match server.disk.log.iter().position(|entry| entry.payload == record) {
            Some(at) if at < server.disk.commit => {
                let incarnations = server.disk.incarnations(server.servers);
                let admitted_by = incarnations.admitted_by[usize::from(rejoin.server.0)]?;
                let incarnation = Incarnation(admitted_by.replaces.0 + 1);
                return Some(Effect::Rejoined {
                    incarnation,
                    is_ours: admitted_by.nonce == rejoin.nonce,
                });
            }
            None if server.leads() => self.machine_mut(sponsor).server.propose(record),
            _ => {}
        }
        None
    }
}
