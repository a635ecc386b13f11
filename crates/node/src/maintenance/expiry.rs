//! The leader's search for expired objects. It only proposes: the state machine decides.
//!
//! It goes by a time that a majority of the voters' clocks has passed, never by its own alone.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Present, Result};
use shardwright_consensus::voter::Voter;
use shardwright_core::maintenance::expiry_rounds::{Round, Rounds};
use shardwright_core::model::doubts::Doubts;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::{Expiry, Record, Unschedule};
use shardwright_core::policy::room::Room;
use shardwright_runtime::context::Context;

const INTERVAL: Duration = Duration::from_millis(250);
/// If a round's records take longer than this, one of them may have been lost.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// The voters have measured and reported their room this long after a write.
const ROOM_DELAY: Duration = Duration::from_secs(1);
/// While the voters are down to their reserve, each entry of the expiry schedule covers this many
/// times more keys. Otherwise the schedule for a new rule on a large bucket could fill the reserve.
const RESERVE_RUN_FACTOR: usize = 256;

/// Only the leader of a term changes the schedule in it, which is what a [`Search`] counts on. So
/// nothing is carried over to another term, not even a record that is under way.
pub(crate) async fn run(context: Arc<Context>, voter: Arc<Voter>) {
    loop {
        let (leader, deposed) = voter.await_leader().await;
        tokio::select! {
            biased;
            () = deposed => {}
            // The index has failed, and the server is stopping.
            _ = lead(&context, &voter), if leader == context.identity.me => return,
        }
    }
}

async fn lead(context: &Context, voter: &Voter) -> Result<()> {
    let mut rounds = Rounds::default();
    let (mut doubts, mut was_in_doubt) = (Doubts::default(), false);
    loop {
        context.env.tick(INTERVAL).await;
        let (state, Present::Known(now)) = (voter.state(), context.peers.time()) else { continue };
        let has_cleared = std::mem::replace(&mut was_in_doubt, now.is_in_doubt()) && !was_in_doubt;
        let is_ceiling_due = doubts.next_ceiling(&state.meta, now).is_some();
        drop(state);
        if has_cleared || is_ceiling_due {
            doubts = order_ceiling(voter).await?;
        }
        let mut is_current = false;
        while context.peers.passed_ms().is_some_and(|ms| {
            rounds.note_room(voter.disk_budget().room());
            let meta = &voter.state().meta;
            !rounds.note_restore(&meta.backups) && rounds.is_due(&meta.catalog, ms)
        }) {
            // Catch up first. Keys that a stale state lacks would be taken for newer ones, and
            // expire late.
            if !std::mem::replace(&mut is_current, true) {
                voter.current().await;
            }
            (rounds, doubts) = play_round(context, voter, rounds).await?;
        }
    }
}

/// Proposes a ceiling if one is due. Returns the doubts that it has gone by.
async fn order_ceiling(voter: &Voter) -> Result<Doubts> {
    let (state, now) = (voter.state(), voter.time_for_log());
    let read = move || {
        let doubts = Doubts::read(state.view());
        doubts.map(|it| (now.and_then(|now| it.next_ceiling(&state.meta, now)), it))
    };
    let (ceiling, doubts) = voter.read(read).await?;
    if let Some(ceiling) = ceiling {
        voter.propose_once(Record::Ceiling(ceiling));
    }
    Ok(doubts)
}

async fn play_round(
    context: &Context,
    voter: &Voter,
    mut rounds: Rounds,
) -> Result<(Rounds, Doubts)> {
    let factor = if voter.disk_budget().room() >= Room::Reserve { RESERVE_RUN_FACTOR } else { 1 };
    let run_keys = context.settings.expiry_run_keys as usize * factor;
    let state = voter.state();
    let limit = voter.disk_budget().record_limit();
    rounds.limit_markers(voter.disk_budget().marker_limit());
    let scan =
        move || Ok((rounds.next(&state, run_keys, limit)?, rounds, Doubts::read(state.view())?));
    let (Round { expiries, unschedule, read_rows, awaits_room }, rounds, doubts) =
        voter.read(scan).await?;
    context.counters.expiry_reads.inc_by(read_rows);
    if read_rows > 0 {
        tracing::debug!("read keys to see whether they have expired");
    }
    order_all(context, voter, expiries).await;
    if let Some(unschedule) = unschedule {
        tracing::debug!("removing the schedule of a rule that is gone");
        let nonce = context.env.random();
        voter.propose(&Record::Unschedule(Unschedule { nonce, ..unschedule }), shows(nonce)).await;
    }
    if awaits_room {
        context.env.sleep(ROOM_DELAY).await;
    }
    Ok((rounds, doubts))
}

/// Proposes the records together and, if that does not get all of them applied, one by one.
async fn order_all(context: &Context, voter: &Voter, mut expiries: Vec<Expiry>) {
    if expiries.len() < 2 {
        return order_each(context, voter, expiries).await;
    }
    Expiry::link(&mut expiries, context.env.random());
    expiries.iter().for_each(|expiry| voter.propose_once(Record::Expire(expiry.clone())));
    let last = expiries[expiries.len() - 1].nonce;
    let repeat = async {
        context.env.sleep(ROUND_TIMEOUT).await;
        order_each(context, voter, expiries).await;
    };
    tokio::select! {
        biased;
        () = voter.wait(shows(last)) => {}
        () = repeat => {}
    }
}

async fn order_each(context: &Context, voter: &Voter, expiries: Vec<Expiry>) {
    for mut expiry in expiries {
        Expiry::link(std::slice::from_mut(&mut expiry), context.env.random());
        let is_applied = shows(expiry.nonce);
        voter.propose(&Record::Expire(expiry), is_applied).await;
    }
}

fn shows(nonce: u64) -> impl FnMut(&ClusterMeta) -> Option<()> {
    move |meta| (meta.last_expiry == nonce).then_some(())
}
