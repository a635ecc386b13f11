//! The dates that clients are shown, while a wrong clock and the absent servers leave the time in doubt.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{
    Command, Condition, Date, Info, Key, ListRequest, LogRequest, Name, Position, Service, Time,
};
use shardwright_core::model::stored::Format;
use shardwright_node::{Node, Settings};

use super::lasting::play_from_level;
use super::seeds::each_seed;
use super::upgrades::raise;
use crate::check;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request, Value};
use crate::rng::SimRng;

const ORIGIN_MS: u64 = 1 << 40;
const KEYS: [&str; 3] = ["a", "b", "c"];
const PATIENCE: Duration = Duration::from_secs(10);

/// A client that knows the true time.
struct Witness {
    cluster: Arc<Cluster>,
    rng: SimRng,
    /// When each write was sent, and when it was acknowledged.
    writes: BTreeMap<Position, [u64; 2]>,
    /// Each date that it has been shown, with its key and its value's position.
    held: Vec<(String, Position, u64)>,
    /// The first date that it was shown for each value, and for each line. Those of level 12 may change.
    first: Option<BTreeMap<(Position, bool), u64>>,
}

impl Witness {
    fn new(cluster: &Arc<Cluster>, rng: SimRng) -> Witness {
        let is_old = cluster.meta().expect("a voter runs").format < Format::V13;
        let first = (!is_old).then(BTreeMap::new);
        Witness { cluster: cluster.clone(), rng, writes: [].into(), held: Vec::new(), first }
    }

    fn now_ms(&self) -> u64 {
        ORIGIN_MS + self.cluster.world.now().as_millis() as u64
    }

    /// Writes through these servers, and reads all dates after each write.
    async fn work(&mut self, servers: &[usize]) {
        let mut client = Client::prompt(&self.cluster);
        for _ in 0..12 {
            let key = Key { bucket: PERMANENT_BUCKET.into(), key: self.rng.pick(&KEYS).into() };
            let attributes = Value { seed: self.rng.bits(), size: 10 }.attributes();
            let command = match self.rng.chance(0.8) {
                true => Command::Put { key, attributes, condition: Condition::Always },
                false => Command::Delete { key, condition: Condition::Always },
            };
            let (sent_ms, server) = (self.now_ms(), self.rng.pick(servers));
            if let Answer::Written(at) = client.ask(server, Request::Write(command), PATIENCE).await
            {
                self.writes.insert(at, [sent_ms, self.now_ms()]);
            }
            let server = self.rng.pick(servers);
            self.read(server).await;
            self.cluster.sleep(self.rng.millis(1..=3000)).await;
        }
    }

    async fn read(&mut self, server: usize) {
        let (pid, node) = self.cluster.process(server).expect("it runs");
        let found = self.cluster.world.call(pid, dates_at(node)).await.expect("it keeps running");
        let Ok((values, lines)) = found else { return };
        lines.into_iter().for_each(|(position, date)| self.judge(position, date, true));
        for (key, info) in values {
            self.judge(info.position, info.modified, false);
            for (_, _, held_ms) in self.held.iter().filter(|it| it.0 == key && it.1 < info.position)
            {
                let (own_s, held_s) = (info.modified.later_ms() / 1000, held_ms / 1000);
                let matches = own_s < held_s || own_s == held_s && info.owns_its_second();
                assert!(!matches, "stale: {held_ms} matches {info:?}");
            }
            self.held.push((key, info.position, info.modified.earliest_ms()));
        }
    }

    fn judge(&mut self, position: Position, date: Date, is_line: bool) {
        if let Some(first) = &mut self.first {
            let first_ms = *first.entry((position, is_line)).or_insert(date.earliest_ms());
            assert_eq!(date.earliest_ms(), first_ms, "the date of position {position} has changed");
        }
        let Some(&[sent_ms, answered_ms]) = self.writes.get(&position) else { return };
        let late_ms = date.earliest_ms().saturating_sub(answered_ms);
        assert!(late_ms <= Time::TOLERANCE_MS, "position {position} is dated {late_ms} ms ahead");
        let early_ms = sent_ms.saturating_sub(date.latest_ms());
        assert!(
            early_ms <= Time::TOLERANCE_MS,
            "position {position} ages from {early_ms} ms early"
        );
    }
}

/// The values, as listed and as looked up, and the dates of the log's lines.
async fn dates_at(
    node: Arc<Node>,
) -> shardwright_api::Result<(Vec<(String, Info)>, Vec<(Position, Date)>)> {
    let bucket = String::from(PERMANENT_BUCKET);
    let all = ListRequest { bucket: bucket.clone(), limit: 1000, ..ListRequest::default() };
    let mut values = node.list(&all).await?.objects;
    for (key, _) in values.clone() {
        let name = Name::Key(Key { bucket: bucket.clone(), key: key.clone() });
        values.push((key, node.head(&name).await?));
    }
    let lines =
        node.log(LogRequest { from: Position(1), limit: 1000, appends_only: false }).await?;
    let dates = lines.into_iter().filter_map(|line| Some((line.position, line.stamp?.time)));
    Ok((values, dates.collect()))
}

/// All servers restart, and F voters stay away. So nothing outvotes the clock of server 0.
async fn write_in_doubt(cluster: Arc<Cluster>) {
    let set_clock = |id, origin_ms| cluster.server(id).timing.lock().wall_origin_ms = origin_ms;
    cluster.ids().for_each(|id| set_clock(id, ORIGIN_MS));
    cluster.sleep(Duration::from_secs(5)).await;
    check::recovers(&cluster).await;
    let (mut rng, all) = (cluster.world.with_rng(SimRng::fork), Vec::from_iter(cluster.ids()));
    // Level 12 takes note only of a doubt of over a minute, and a subscriber only of a date that is ahead.
    let is_old = cluster.meta().expect("a voter runs").format < Format::V13;
    let least_ms = if !is_old {
        1
    } else if all.len() == 6 {
        1_000_000
    } else {
        70_000
    };
    // A date that is only a little ahead passes during the run, and nothing shows afterwards that it was.
    let error_ms = match !is_old && rng.chance(0.5) {
        true => rng.within(3000..=30_000),
        false => rng.spread(least_ms..=1 << 36),
    };
    let wrong_ms = if rng.chance(0.7) { ORIGIN_MS + error_ms } else { ORIGIN_MS - error_ms };
    let absent = cluster.shape.threshold()..cluster.shape.servers();
    let present = Vec::from_iter(cluster.ids().filter(|id| !absent.contains(id)));
    let mut witness = Witness::new(&cluster, rng);
    witness.work(&all).await;

    all.iter().for_each(|&id| cluster.stop(id, End::Kill));
    set_clock(0, wrong_ms);
    present.iter().for_each(|&id| cluster.start(id));
    check::serves(&cluster, &present).await;
    witness.work(&present).await;

    set_clock(0, ORIGIN_MS);
    absent.for_each(|id| cluster.start(id));
    check::recovers(&cluster).await;
    witness.work(&all).await;
    if is_old {
        for id in cluster.ids() {
            cluster.stop(id, End::Kill);
            cluster.server(id).highest_level = Format::CURRENT;
            cluster.start(id);
        }
        check::recovers(&cluster).await;
        while !raise(&cluster, 0, false).await {
            cluster.sleep(Duration::from_millis(100)).await;
        }
    }
    cluster.sleep(Duration::from_secs(60)).await;
    witness.read(0).await;
    witness.work(&all).await;
    assert!(witness.held.len() > 50, "only {} dates were read", witness.held.len());
}

/// The log shows that server 0's clock is slow. Then it and server 1's take turns at being wrong.
async fn write_beside_a_slow_clock(cluster: Arc<Cluster>) {
    const DAY_MS: u64 = 86_400_000;
    let set_clock = |id, origin_ms| cluster.server(id).timing.lock().wall_origin_ms = origin_ms;
    cluster.ids().for_each(|id| set_clock(id, ORIGIN_MS));
    cluster.sleep(Duration::from_secs(5)).await;
    check::recovers(&cluster).await;
    let (rng, all) = (cluster.world.with_rng(SimRng::fork), Vec::from_iter(cluster.ids()));
    let mut witness = Witness::new(&cluster, rng);
    witness.work(&all).await;

    all.iter().for_each(|&id| cluster.stop(id, End::Kill));
    set_clock(0, ORIGIN_MS - DAY_MS);
    let present = &all[..cluster.shape.threshold()];
    present.iter().for_each(|&id| cluster.start(id));
    check::serves(&cluster, present).await;
    let (first, since_ms) = (witness.held.len(), witness.now_ms());
    witness.work(present).await;
    let mut judged = 0;
    for (_, position, shown_ms) in &witness.held[first..] {
        let Some(&[sent_ms, _]) = witness.writes.get(position) else { continue };
        let early_ms = sent_ms.saturating_sub(*shown_ms);
        assert!(early_ms <= Time::TOLERANCE_MS, "position {position} shows {early_ms} ms early");
        judged += usize::from(sent_ms >= since_ms);
    }
    assert!(judged > 0, "no new date was read");

    let [slow, right, fast] = [ORIGIN_MS - DAY_MS, ORIGIN_MS, ORIGIN_MS + DAY_MS];
    for origins_ms in [[right, fast], [slow, right], [fast, right], [right, slow]] {
        origins_ms.into_iter().enumerate().for_each(|(id, origin_ms)| set_clock(id, origin_ms));
        witness.work(present).await;
    }
}

fn play_beside_a_slow_clock() {
    each_seed(12, |seed| {
        let size = [3, 3, 5][seed as usize % 3];
        play_from_level(Format::V13, seed, &[size], Settings::default(), write_beside_a_slow_clock);
    });
}

#[test]
fn a_clock_that_is_behind_the_log_holds_no_date_back() {
    play_beside_a_slow_clock();
}

#[cfg(feature = "flaws")]
#[test]
fn believing_a_clock_because_another_was_slow_before_is_caught() {
    super::fails_with(crate::Flaw::JoinClocksOfTwoMoments, "ms ahead", play_beside_a_slow_clock);
}

fn play_at(level: Format) {
    each_seed(12, |seed| {
        let sizes: &[u8] = [&[3][..], &[5], &[3, 3]][seed as usize % 3];
        play_from_level(level, seed, sizes, Settings::default(), write_in_doubt);
    });
}

#[test]
fn no_date_is_later_than_its_write_or_matches_a_later_value_while_the_time_is_in_doubt() {
    play_at(Format::V13);
}

#[test]
fn nor_is_one_that_level_12_has_stored_ahead() {
    play_at(Format::BASE);
}

#[cfg(feature = "flaws")]
#[test]
fn storing_only_the_latest_time_is_caught() {
    super::fails_with(crate::Flaw::StoreLatestDate, "ms ahead", || play_at(Format::V13));
}

#[cfg(feature = "flaws")]
#[test]
fn showing_dates_as_level_12_stored_them_is_caught() {
    super::fails_with(crate::Flaw::ShowStoredDates, "ms ahead", || play_at(Format::BASE));
}
