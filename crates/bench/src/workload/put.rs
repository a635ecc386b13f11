//! `put`: fresh keys, optionally deleted again, oldest first, so that a long run fits a small disk.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use anyhow::Result;
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use crate::history::Object;
use crate::options::{Put, Sizes};
use crate::stage::{Bench, Plan};
use crate::tally::Class;
use crate::worker::Worker;
use crate::{Report, Target, pace, untimed};

/// The objects that one thread remembers, to delete them or to read them back.
#[derive(Default)]
pub struct Retained {
    pub objects: VecDeque<Object>,
    bytes: usize,
    begun: usize,
    ended: usize,
}

impl Retained {
    /// A key that no thread has used yet.
    pub fn next_object(&mut self, worker: &Worker, sizes: Sizes) -> Object {
        let index = self.begun * worker.thread.count + worker.thread.index;
        self.begun += 1;
        worker.bench.object(format_args!("{index:010}"), sizes.of(index))
    }

    /// Keeps the newest `limit_bytes`, and begins to delete the objects that this pushes out.
    pub fn retain(&mut self, worker: &Rc<Worker>, object: Object, limit_bytes: usize) {
        self.bytes += object.size;
        self.objects.push_back(object);
        while let Some(oldest) = self.objects.pop_front_if(|_| self.bytes > limit_bytes) {
            self.bytes -= oldest.size;
            let due = Instant::now();
            worker.spawn(async move |worker| worker.delete(&oldest, due).await);
        }
    }

    /// Keeps a uniform sample of `count` of the objects that it is given (reservoir sampling).
    fn sample(&mut self, object: Object, count: usize) {
        self.ended += 1;
        if self.objects.len() < count {
            self.objects.push_back(object);
        } else if let Some(slot) = self.objects.get_mut(rand::random_range(0..self.ended)) {
            *slot = object;
        }
    }
}

pub fn run(target: &Target, options: &Put) -> Result<Report> {
    let bench = Bench::new(target, &options.common)?;
    let &Put { size, retain, sample, .. } = options;
    let plan = Plan::timed("put", &options.common, options.load.rate.is_some())?;
    let outcome = bench.stage(plan, async |worker| {
        let retained = Rc::new(RefCell::new(Retained::default()));
        let retain_bytes = retain.map(|bytes| pace::share_of(&worker, &options.load, bytes));
        let shared = retained.clone();
        pace::drive(&worker, &options.load, None, async move |worker, due| {
            let object = shared.borrow_mut().next_object(&worker, size);
            if worker.put(Class::Put, &object, due).await.is_none() {
                return;
            }
            match retain_bytes {
                Some(limit_bytes) => shared.borrow_mut().retain(&worker, object, limit_bytes),
                None => shared.borrow_mut().sample(object, sample),
            }
        })
        .await;
        retained.take().objects
    })?;

    let mut report = Report::new("put", &bench, &outcome);
    let kept: Vec<_> = outcome.results.into_iter().flatten().collect();
    let chosen: Vec<_> = kept.choose_multiple(&mut rand::rng(), bench.shard.of(sample)).collect();
    untimed::read_back(&bench, &chosen, &mut report)?;
    untimed::clean_up(&bench);
    Ok(report)
}
