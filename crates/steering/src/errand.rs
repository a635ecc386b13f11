//! One request, from its first attempt to its answer.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Ask, Referral};

use crate::Moment;
use crate::choice::{Choice, choose};
use crate::doubt::{Doubt, Outcome, Verdict};
use crate::gauge::{Gauge, Reading};
use crate::job::{Job, Kind};
use crate::keys::Slot;
use crate::shared::{Steering, count};
use crate::trip::Trip;

/// An upload that takes longer to arrive is being streamed by its sender, and is not timed or hedged.
const LONGEST_ARRIVAL: Duration = Duration::from_millis(500);
/// If this is no unusual wait, the cluster is overloaded, and a hedge would only add to that.
const LONGEST_USUAL_WAIT: Duration = Duration::from_millis(500);
/// A hedge that could not be sent is considered again after this long at least.
const LEAST_PAUSE: Duration = Duration::from_millis(5);
/// Such an error in a backlog does little harm, and nor does a segment that adds half as much.
const SLIGHT_BACKLOG: Duration = Duration::from_millis(20);

/// A request. Its owner sends each [`Trip`] that this gives, and reports how that ends.
///
/// Servers are offered with any index that the owner likes, and only those that it finds usable.
pub struct Errand {
    steering: Steering,
    job: Job,
    slot: Slot,
    began: Moment,
    running: Vec<Trip>,
    doubt: Doubt,
    /// Whether an attempt waits for nothing but its server.
    is_whole: bool,
    /// When to consider a hedge next.
    hedge_at: Option<Moment>,
    may_hedge: bool,
    /// It is itself another client's timed attempt.
    must_be_prompt: bool,
    referral: Option<Referral>,
    /// The hash of the address of the server that has been too busy for it.
    declined_by: Option<u64>,
}

impl Errand {
    /// A put is timed and hedged only after [`Errand::note_whole`].
    pub fn new(steering: &Steering, job: Job) -> Errand {
        let began = steering.now();
        let slot = match job.kind {
            Kind::Other => Slot::default(),
            _ => steering.0.keys.meet(job.key, began),
        };
        Errand {
            steering: steering.clone(),
            job,
            slot,
            began,
            running: Vec::new(),
            doubt: Doubt::default(),
            is_whole: !matches!(job.kind, Kind::Put(_) | Kind::Delete),
            hedge_at: None,
            may_hedge: true,
            must_be_prompt: false,
            referral: None,
            declined_by: None,
        }
    }

    /// For a proxy whose own client wants a prompt answer. A server's [`Referral::NotPrompt`] then stands.
    pub fn insist_on_prompt(&mut self) {
        self.must_be_prompt = true;
    }

    /// Whether it [insists on that](Errand::insist_on_prompt).
    pub fn must_be_prompt(&self) -> bool {
        self.must_be_prompt
    }

    /// Notes that a write has all of its body, of this size, and waits for no other.
    pub fn note_whole(&mut self, bytes: u64) {
        if std::mem::replace(&mut self.is_whole, true) {
            return;
        }
        if let Kind::Put(size) = &mut self.job.kind {
            *size = Some(bytes);
        }
        if self.steering.now() > self.began + LONGEST_ARRIVAL {
            self.job.kind = Kind::Other;
        }
        if let [only] = &self.running[..] {
            self.time(&only.clone());
        }
    }

    /// Begins an attempt: the first, one that follows a referral, or one for another that has failed.
    pub fn begin<'a>(
        &mut self,
        offers: impl Iterator<Item = (usize, &'a Arc<Gauge>)> + Clone,
    ) -> Option<Trip> {
        let keys = &self.steering.0.keys;
        if let Some(Referral::Keeper(id)) = self.referral
            && let Some((_, keeper)) = offers.clone().find(|(_, gauge)| gauge.id() == Some(id))
        {
            self.slot.keeper = Some(keeper.address_hash);
            keys.set_keeper(self.job.key, keeper.address_hash);
        }
        let others = offers.clone().filter(|(_, it)| Some(it.address_hash) != self.declined_by);
        let (steering, job) = (&self.steering, (&self.job, self.slot));
        let Choice { offer, reading, is_home, is_detour } =
            choose(steering, job, others).or_else(|| choose(steering, job, offers))?;
        if is_detour {
            count(&self.steering.counts().detours);
        }
        // One that passes the keeper by, or is spread, would only be sent back there.
        let seeks_keeper = is_home || is_detour && self.slot.keeper.is_none();
        let ask = match self.job.kind {
            _ if self.job.may_have_keeper() && seeks_keeper && self.referral.is_none() => {
                Ask::Nearest
            }
            Kind::Read => Ask::Prompt,
            _ if self.must_be_prompt => Ask::Prompt,
            _ => self.backlog_to_bear(&reading).map_or(Ask::Plain, Ask::Within),
        };
        Some(self.send(Trip::new(&self.steering, offer, ask, self.job.is_put(), false)))
    }

    /// Other clients may have placed segments at a server since its last report. So the first is asked to decline a costly
    /// one if its backlog has grown. That takes a round trip, which is at most what a read usually waits.
    fn backlog_to_bear(&self, reading: &Reading) -> Option<Duration> {
        let Kind::Put(Some(_)) = self.job.kind else { return None };
        let cost = reading.report?.cost_of(self.job.placed_bytes()?);
        let is_costly = cost >= (SLIGHT_BACKLOG / 2).max(self.steering.0.usual[0].median());
        (is_costly && self.referral.is_none()).then_some(reading.backlog + SLIGHT_BACKLOG)
    }

    /// When to call [`Errand::hedge`], if at all.
    pub fn hedge_at(&self) -> Option<Moment> {
        self.hedge_at.filter(|_| self.may_hedge && self.running.len() == 1)
    }

    /// Begins a second attempt beside one that is late, if a server looks better and `pay` agrees.
    pub fn hedge<'a>(
        &mut self,
        offers: impl Iterator<Item = (usize, &'a Arc<Gauge>)>,
        pay: impl FnOnce() -> bool,
    ) -> Option<Trip> {
        let now = self.steering.now();
        self.hedge_at().filter(|&at| at <= now)?;
        // It may have gone on from its head to its body.
        let doubted_at = self.running[0].doubted_at();
        let due = self.running[0].due().map(|(due, wait)| (doubted_at.unwrap_or(due), wait));
        self.hedge_at = due.map(|(due, _)| due);
        let (due, wait) = due.filter(|&(due, _)| due <= now)?;
        self.hedge_at = Some(now + LEAST_PAUSE.max((now - due) / 2));
        let late = self.running[0].gauge();
        // A server that answers others is only busy. A hedge would seldom win, unless it waits twice as long.
        if doubted_at.is_none() && now < due + wait && now < late.heard_at() + wait / 2 {
            return None;
        }
        // Nor would that of a read whose server is behind with its link, since the value would still come from there.
        let reading = late.read(now);
        if self.job.may_have_keeper() && now < due + reading.backlog.min(reading.relaying()) {
            return None;
        }
        // Only a server that has given a report declines to stream a second copy to readers.
        let others = offers.filter(|(_, it)| !Arc::ptr_eq(it, late) && it.id().is_some());
        let choice = choose(&self.steering, (&self.job, Slot::default()), others)?;
        // If that one keeps its clients waiting too, the cause is common to all.
        if !choice.offer.1.read(now).lag.is_zero() || !pay() {
            return None;
        }
        self.may_hedge = false;
        count(&self.steering.counts().hedges);
        Some(self.send(Trip::new(
            &self.steering,
            choice.offer,
            Ask::Prompt,
            self.job.is_put(),
            true,
        )))
    }

    /// From now on it sends no hedge.
    pub fn stop_hedging(&mut self) {
        self.may_hedge = false;
    }

    /// Judges how an attempt has ended.
    pub fn judge(&mut self, trip: &Trip, outcome: Outcome) -> Verdict {
        self.running.retain(|it| !it.is(trip));
        let counts = self.steering.counts();
        match outcome {
            Outcome::Final if trip.is_hedge() => {
                count(&counts.won_hedges);
                self.running.iter().for_each(Trip::note_overtaken);
            }
            Outcome::Referred(referral) if !trip.is_hedge() => {
                self.referral = Some(referral);
                self.declined_by = (referral == Referral::Busy).then(|| trip.gauge().address_hash);
                match referral {
                    Referral::Keeper(_) | Referral::Busy => _ = count(&counts.referrals),
                    Referral::NotPrompt => self.job.kind = Kind::Other,
                }
            }
            _ => {}
        }
        if outcome == Outcome::Final && self.job.makes_keeper() {
            self.steering.0.keys.set_keeper(self.job.key, trip.gauge().address_hash);
        }
        // A server that is asked plainly refers nobody, so something else has answered.
        let is_senseless =
            matches!(outcome, Outcome::Referred(referral) if !fits(referral, trip.ask()));
        let outcome = match outcome {
            _ if is_senseless => Outcome::Unknown,
            Outcome::Referred(Referral::NotPrompt) if self.must_be_prompt => Outcome::Refused,
            _ => outcome,
        };
        self.doubt.judge(outcome, !self.running.is_empty())
    }

    /// Gives an attempt up, and says whether it `may_take_effect`.
    pub fn abandon(&mut self, trip: &Trip, may_take_effect: bool) {
        self.running.retain(|it| !it.is(trip));
        self.doubt.has_lost_copy |= may_take_effect;
    }

    /// Whether an attempt that has ended may have taken effect, or may yet.
    pub fn has_lost_copy(&self) -> bool {
        self.doubt.has_lost_copy
    }

    /// Whether an attempt that has lost should be heard out, to learn how late its server is. A write is
    /// not, since that would keep a slow server at work.
    pub fn hears_losers_out(&self) -> bool {
        self.job.kind == Kind::Read
    }

    fn send(&mut self, trip: Trip) -> Trip {
        if let Some(bytes) = self.job.placed_bytes() {
            trip.gauge().place(bytes, self.steering.now());
        }
        self.running.push(trip.clone());
        if self.is_whole {
            self.time(&trip);
        }
        trip
    }

    fn time(&mut self, trip: &Trip) {
        // A server that gives no report may be holding a read until its key is put. Nor would it refer the
        // readers of a value that had passed it by. So only writes are timed there, and only until it has answered.
        let has_report = trip.gauge().id().is_some();
        let is_timed = has_report || self.job.kind != Kind::Read && !trip.gauge().has_answered();
        let class = self.job.class().filter(|_| is_timed);
        class.inspect(|&class| trip.start_clock(class));
        let due = trip.due().filter(|&(_, wait)| has_report && wait <= LONGEST_USUAL_WAIT);
        self.hedge_at = due.map(|(due, _)| trip.doubted_at().unwrap_or(due));
    }
}

fn fits(referral: Referral, ask: Ask) -> bool {
    match referral {
        Referral::Keeper(_) => ask == Ask::Nearest,
        Referral::NotPrompt => ask.is_prompt(),
        Referral::Busy => matches!(ask, Ask::Within(_)),
    }
}
