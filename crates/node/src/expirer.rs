//! The leader's search for expired objects. It only proposes: the state machine decides.
//!
//! The index is read on a thread apart, and one bounded record is in flight at a time. So however
//! much has expired, a client's write waits behind one such record at most.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Result;
use shardwright_core::expiry::{Duty, Schedule};
use shardwright_core::head::Head;
use shardwright_core::question::Reach;
use shardwright_core::record::Record;

use crate::context::Context;
use crate::voter::Voter;

const INTERVAL: Duration = Duration::from_millis(250);

pub(crate) async fn run(context: Arc<Context>, voter: Arc<Voter>) {
    let (host, mut schedules, mut known) = (&context.host, BTreeMap::new(), None);
    let mut last_ms = 0;
    loop {
        let (catalog, now_ms) = (voter.state().head.catalog.clone(), host.wall_ms());
        // What was put off by a clock that has since been set back would be put off for too long.
        if !voter.is_leader() || now_ms < last_ms {
            (schedules, known) = (BTreeMap::new(), None);
        } else if known.replace(catalog.changed_at) != Some(catalog.changed_at) {
            let kept = |duty: Duty| {
                (duty.clone(), schedules.remove(&duty).unwrap_or_else(|| Schedule::new(duty)))
            };
            schedules = Duty::all(&catalog).map(kept).collect();
        }
        last_ms = now_ms;
        let due = Vec::from_iter(schedules.extract_if(.., |_, schedule| schedule.is_due(now_ms)));
        if due.is_empty() {
            host.sleep(INTERVAL).await;
        }
        for (duty, schedule) in due {
            // A failure of the index is stopping the server.
            let Ok(schedule) = step(&context, &voter, schedule).await else { return };
            schedules.insert(duty, schedule);
        }
    }
}

async fn step(context: &Context, voter: &Voter, mut schedule: Schedule) -> Result<Schedule> {
    let now_ms = context.host.wall_ms();
    let state = voter.current().await;
    let search = move || Ok((schedule.step(&state, now_ms)?, schedule));
    let (expiry, schedule) = voter.read(Reach::Page, search).await?;
    if let Some(expiry) = expiry {
        let seen = expiry.seen;
        let is_applied = |head: &Head| (head.last_expiry == seen).then_some(());
        voter.propose(&Record::Expire(expiry), is_applied).await;
    }
    Ok(schedule)
}
