//! `order`: puts of empty objects and their deletes. These store no pack, so they load only the
//! gateways, Raft and the index. Each request is one mutation.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use anyhow::Result;
use rand::seq::IndexedRandom;

use crate::history::Object;
use crate::options::Order;
use crate::stage::{Bench, Plan};
use crate::tally::Class;
use crate::worker::Worker;
use crate::{Report, Target, pace, untimed};

/// One thread's keys.
#[derive(Default)]
struct Keys {
    begun: usize,
    /// The keys whose put has begun, minus those whose put failed or that were picked for deletion.
    count: usize,
    /// Oldest first.
    written: VecDeque<Object>,
    /// The most recently deleted keys, which are read afterwards to check that they are gone.
    deleted: VecDeque<Object>,
}

impl Keys {
    fn next_object(&mut self, worker: &Worker) -> Object {
        let index = self.begun * worker.thread.count + worker.thread.index;
        self.begun += 1;
        self.count += 1;
        worker.bench.object(format_args!("{index:010}"), 0)
    }

    /// The oldest, if there are as many as are to be kept.
    fn take_excess(&mut self, kept: usize) -> Option<Object> {
        let oldest = self.written.pop_front_if(|_| self.count >= kept)?;
        self.count -= 1;
        Some(oldest)
    }
}

pub fn run(target: &Target, options: &Order) -> Result<Report> {
    let bench = Bench::new(target, &options.common)?;
    let sample = bench.shard.of(options.sample);
    let plan = Plan::timed("order", &options.common, options.load.rate.is_some())?;
    let outcome = bench.stage(plan, async |worker| {
        let keys = Rc::new(RefCell::new(Keys::default()));
        let shared = keys.clone();
        let kept = pace::share_of(&worker, &options.load, options.keys);
        pace::drive(&worker, &options.load, None, async move |worker, due| {
            let excess = shared.borrow_mut().take_excess(kept);
            if let Some(oldest) = excess {
                worker.delete(&oldest, due).await;
                let deleted = &mut shared.borrow_mut().deleted;
                deleted.push_front(oldest);
                return deleted.truncate(sample);
            }
            let object = shared.borrow_mut().next_object(&worker);
            match worker.put(Class::Put, &object, due).await {
                Some(_) => shared.borrow_mut().written.push_back(object),
                None => shared.borrow_mut().count -= 1,
            }
        })
        .await;
        keys.take()
    })?;

    let mut report = Report::new("order", &bench, &outcome);
    let choose = |keys: fn(&Keys) -> &VecDeque<Object>| {
        let all: Vec<_> = outcome.results.iter().flat_map(keys).collect();
        Vec::from_iter(all.choose_multiple(&mut rand::rng(), sample).copied())
    };
    let chosen = [choose(|keys| &keys.written), choose(|keys| &keys.deleted)].concat();
    untimed::read_back(&bench, &chosen, &mut report)?;
    untimed::clean_up(&bench);
    Ok(report)
}
