//! `get` and `overwrite`: a preloaded set of keys, chosen by popularity.

use std::sync::Arc;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::Zipf;

use crate::history::Object;
use crate::options::{Get, Keys, Overwrite};
use crate::stage::{Bench, Plan};
use crate::tally::Class;
use crate::{Report, Target, pace, untimed};

struct KeySet {
    /// Most popular first.
    objects: Vec<Object>,
    rank: Zipf<f64>,
}

impl KeySet {
    /// Writes this shard's keys. Shards share none, because each must know its keys' histories.
    fn preload(bench: &Arc<Bench>, keys: &Keys) -> Result<Arc<KeySet>> {
        ensure!(keys.count >= bench.shard.count, "every shard needs a key");
        let object = |index| bench.object(format_args!("{index:010}"), keys.size.of(index));
        let mut objects: Vec<_> = bench.shard.select(0..keys.count).map(object).collect();
        untimed::preload(bench, &objects)?;
        // Otherwise the popular keys would be those that were written, and so stored, together.
        objects.shuffle(&mut rand::rng());
        let rank = Zipf::new(objects.len() as f64, if keys.uniform { 0.0 } else { keys.zipf })?;
        Ok(Arc::new(KeySet { objects, rank }))
    }

    fn choose(&self) -> &Object {
        let rank = rand::rng().sample(self.rank) as usize;
        &self.objects[rank.clamp(1, self.objects.len()) - 1]
    }
}

pub fn get(target: &Target, options: &Get) -> Result<Report> {
    let bench = Bench::new(target, &options.common)?;
    let keys = KeySet::preload(&bench, &options.keys)?;
    if options.common.start_at.is_none() {
        untimed::let_settle(&bench)?;
    }
    let plan = Plan::timed("get", &options.common, options.load.rate.is_some())?;
    let outcome = bench.stage(plan, async |worker| {
        let keys = keys.clone();
        pace::drive(&worker, &options.load, None, async move |worker, due| {
            worker.get(Class::Get, keys.choose(), due, None).await;
        })
        .await;
    })?;
    untimed::clean_up(&bench);
    Ok(Report::new("get", &bench, &outcome))
}

pub fn overwrite(target: &Target, options: &Overwrite) -> Result<Report> {
    let bench = Bench::new(target, &options.common)?;
    let keys = KeySet::preload(&bench, &options.keys)?;
    let writes = options.turnover.map(|times| (times * options.keys.count as f64) as usize);
    let mut plan = Plan::timed("overwrite", &options.common, options.load.rate.is_some())?;
    plan.window.take_if(|_| writes.is_some());
    let outcome = bench.stage(plan, async |worker| {
        let keys = keys.clone();
        let reads = options.reads;
        pace::drive(&worker, &options.load, writes, async move |worker, due| {
            if rand::random_bool(reads) {
                let keys = keys.clone();
                worker.spawn(async move |worker| {
                    worker.get(Class::Get, keys.choose(), due, None).await
                });
            }
            worker.put(Class::Put, keys.choose(), due).await;
        })
        .await;
    })?;

    let choose = |count| keys.objects.choose_multiple(&mut rand::rng(), count).collect::<Vec<_>>();
    let doomed = choose((options.delete * keys.objects.len() as f64).round() as usize);
    untimed::delete(&bench, &doomed)?;
    let mut report = Report::new("overwrite", &bench, &outcome);
    report.live_bytes = Some(total_bytes(&keys.objects) - total_bytes(doomed));
    untimed::read_back(&bench, &choose(bench.shard.of(options.sample)), &mut report)?;
    Ok(report)
}

fn total_bytes<'a>(objects: impl IntoIterator<Item = &'a Object>) -> u64 {
    objects.into_iter().map(|object| object.size as u64).sum()
}
