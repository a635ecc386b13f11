//! Steering on a clock that the tests move.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{Ask, Referral, Report};

use super::*;

const MIB: u64 = 1 << 20;
const USUAL_MS: u64 = 20;

struct Client {
    now: Arc<Mutex<Moment>>,
    steering: Steering,
    gauges: Vec<Arc<Gauge>>,
    /// Whether the servers give reports.
    are_new: bool,
}

impl Client {
    /// One that has heard from all of nine servers, and knows the usual waits.
    fn new(are_new: bool) -> Client {
        let now = Arc::<Mutex<Moment>>::default();
        let clock = now.clone();
        let gauges = (0..9).map(|id| Gauge::new(&format!("10.0.0.{id}:9000")).into()).collect();
        let client =
            Client { now, steering: Steering::new(move || *clock.lock()), gauges, are_new };
        for number in 0..300 {
            let kind = [Kind::Read, Kind::Put(Some(MIB)), Kind::Delete][number % 3];
            let (_, trip) = client.begin(&format!("/b/{number}"), kind);
            client.pass(USUAL_MS);
            client.hear(&trip, 200, 0);
        }
        client.pass(5000);
        client
    }

    fn pass(&self, ms: u64) {
        *self.now.lock() += Duration::from_millis(ms);
    }

    fn offers(&self) -> impl Iterator<Item = (usize, &Arc<Gauge>)> + Clone {
        self.gauges.iter().enumerate()
    }

    fn begin(&self, path: &str, kind: Kind) -> (Errand, Trip) {
        let mut errand = Errand::new(&self.steering, Job::new(path, kind));
        let trip = errand.begin(self.offers()).unwrap();
        errand.note_whole(MIB);
        (errand, trip)
    }

    fn server_for(&self, path: &str, kind: Kind) -> usize {
        self.begin(path, kind).1.server()
    }

    fn hear(&self, trip: &Trip, status: u16, backlog_ms: u64) {
        let [backlog, per_mib] = [backlog_ms, 1].map(Duration::from_millis);
        let report = Report {
            server: trip.server() as u16,
            backlog,
            per_mib,
            refers: true,
            ..Report::default()
        };
        trip.hear(status, self.are_new.then_some(report));
    }

    /// A write that is late, its first trip, and its hedge.
    fn hedged(&self) -> (Errand, Trip, Trip) {
        let (mut errand, first) = self.begin("/b/key", Kind::Put(Some(MIB)));
        assert!(errand.hedge(self.offers(), || true).is_none(), "it is not late yet");
        self.pass(2 * USUAL_MS);
        let second = errand.hedge(self.offers(), || true).unwrap();
        assert!(second.server() != first.server() && errand.hedge_at().is_none());
        (errand, first, second)
    }
}

#[test]
fn a_segment_leaves_a_busy_server_and_any_client_finds_it_but_a_playlist_stays() {
    let [writer, reader] = [(); 2].map(|()| Client::new(true));
    let home = |path| {
        let (_, trip) = writer.begin(path, Kind::Other);
        writer.hear(&trip, 200, 100);
        trip.server()
    };
    assert_eq!(home("/b/a.m3u8"), writer.server_for("/b/a.m3u8", Kind::Put(Some(MIB))));
    writer.pass(1000);
    let home = home("/b/1.ts");
    assert_eq!(home, writer.server_for("/b/1.ts", Kind::Put(Some(1000))));
    let (mut put, trip) = writer.begin("/b/1.ts", Kind::Put(Some(MIB)));
    let keeper = trip.server();
    assert_ne!(keeper, home);
    put.judge(&trip, Outcome::Final);
    assert_eq!(writer.server_for("/b/1.ts", Kind::Read), keeper);

    let (mut get, trip) = reader.begin("/b/1.ts", Kind::Read);
    assert_eq!((trip.server(), trip.ask()), (home, Ask::Nearest));
    let referred = Outcome::Referred(Referral::Keeper(keeper as u16));
    assert_eq!(get.judge(&trip, referred), Verdict::Follow);
    let trip = get.begin(reader.offers()).unwrap();
    assert_eq!((trip.server(), trip.ask()), (keeper, Ask::Prompt));
    assert_eq!(get.judge(&trip, referred), Verdict::Failed, "it must not go round in circles");
    assert_eq!(reader.server_for("/b/1.ts", Kind::Read), keeper);
}

#[test]
fn a_server_that_stalls_is_passed_by_for_a_while_unless_all_do() {
    let client = Client::new(true);
    let (_, stalled) = client.begin("/b/key", Kind::Read);
    client.pass(200);
    assert_ne!(client.server_for("/b/key", Kind::Read), stalled.server());
    client.hear(&stalled, 200, 0);
    client.pass(500);
    assert_ne!(client.server_for("/b/key", Kind::Delete), stalled.server());
    client.pass(2000);
    assert_eq!(client.server_for("/b/key", Kind::Read), stalled.server());

    let mut all = Vec::from_iter((0..90).map(|it| client.begin(&format!("/b/{it}"), Kind::Delete)));
    client.pass(200);
    assert_eq!(client.server_for("/b/key", Kind::Read), stalled.server());
    assert!(all.iter_mut().all(|(errand, _)| errand.hedge(client.offers(), || true).is_none()));
}

#[test]
fn a_hot_key_spreads_even_if_its_reads_never_overlap_and_then_returns() {
    let client = Client::new(true);
    let read = || client.server_for("/b/final.ts", Kind::Read);
    let home = read();
    assert!((0..4).all(|_| read() == home));
    assert_eq!(BTreeSet::from_iter((0..200).map(|_| read())).len(), 9);
    client.pass(10_000);
    assert_eq!(read(), home);
}

#[test]
fn only_a_final_answer_wins_while_another_copy_may_take_effect() {
    use Outcome::{Declined, Final, Refused, Unknown};
    use Verdict::{Failed, InDoubt, Stands, Wait};
    let client = Client::new(true);
    for (outcomes, verdicts) in [
        (&[Final][..], &[Stands][..]),
        (&[Refused, Final], &[Wait, Stands]),
        (&[Refused, Refused], &[Wait, Stands]),
        (&[Unknown, Refused], &[Wait, InDoubt]),
        (&[Refused, Unknown], &[Wait, Failed]),
        (&[Declined, Refused], &[Wait, Stands]),
    ] {
        let (mut errand, first, second) = client.hedged();
        let judged =
            [second, first].into_iter().zip(outcomes).map(|(it, &how)| errand.judge(&it, how));
        assert_eq!(Vec::from_iter(judged), verdicts);
        assert_eq!(errand.has_lost_copy(), outcomes.contains(&Unknown));
        drop(errand);
        client.pass(5000);
    }
}

#[test]
fn what_may_wait_or_be_streamed_is_never_hedged() {
    let is_hedged = |client: &Client, mut errand: Errand| {
        client.pass(300);
        let hedge = errand.hedge(client.offers(), || true);
        drop(errand);
        client.pass(5000);
        hedge.is_some()
    };
    let (new, old) = (Client::new(true), Client::new(false));
    for kind in [Kind::Read, Kind::Delete, Kind::Put(None), Kind::Other] {
        assert_eq!(is_hedged(&new, new.begin("/b/key", kind).0), kind != Kind::Other);
        assert!(!is_hedged(&old, old.begin("/b/key", kind).0));
    }
    let (mut waiting, trip) = new.begin("/b/key", Kind::Read);
    waiting.judge(&trip, Outcome::Referred(Referral::NotPrompt));
    drop(trip);
    assert_eq!(waiting.begin(new.offers()).unwrap().ask(), Ask::Plain);
    assert!(!is_hedged(&new, waiting));

    let mut streamed = Errand::new(&new.steering, Job::new("/b/key", Kind::Put(None)));
    streamed.begin(new.offers());
    new.pass(2000);
    assert!(streamed.hedge_at().is_none());
    streamed.note_whole(MIB);
    assert!(!is_hedged(&new, streamed));

    let (mut unpaid, _) = new.begin("/b/key", Kind::Delete);
    new.pass(300);
    assert!(unpaid.hedge(new.offers(), || false).is_none());
}

#[test]
fn a_key_stays_at_a_late_server_that_gives_no_reports() {
    let (client, put) = (Client::new(false), Kind::Put(Some(MIB)));
    let (_, late) = client.begin("/b/key", put);
    client.pass(300);
    assert_eq!(client.server_for("/b/key", put), late.server());
    client.hear(&late, 200, 0);
    for kind in [put, Kind::Read, Kind::Delete] {
        assert_eq!(client.server_for("/b/key", kind), late.server());
    }
}

/// A report from behind a link on which a MiB costs 44 ms.
fn paced(server: usize, backlog_ms: u64) -> Option<Report> {
    let [backlog, per_mib] = [backlog_ms, 44].map(Duration::from_millis);
    Some(Report { server: server as u16, backlog, per_mib, refers: true, ..Report::default() })
}

#[test]
fn a_costly_segment_may_be_declined_once_by_a_server_that_is_busier_than_it_was() {
    let (client, put) = (Client::new(true), Kind::Put(Some(MIB)));
    assert_eq!(client.begin("/b/1.ts", put).1.ask(), Ask::Plain, "the link is fast");
    client.offers().for_each(|(id, it)| it.note_report(paced(id, 30), client.steering.now()));
    for (path, kind) in [("/b/a.m3u8", put), ("/b/2.ts", Kind::Put(Some(MIB / 4)))] {
        assert_eq!(client.begin(path, kind).1.ask(), Ask::Plain);
    }
    let (mut errand, first) = client.begin("/b/3.ts", put);
    assert_eq!(first.ask(), Ask::Within(Duration::from_millis(50)));
    first.hear(421, paced(first.server(), 200));
    let busy = Outcome::Referred(Referral::Busy);
    assert_eq!(errand.judge(&first, busy), Verdict::Follow);
    let second = errand.begin(client.offers()).unwrap();
    assert!(second.server() != first.server() && second.ask() == Ask::Plain);
    assert_eq!(errand.judge(&second, busy), Verdict::Failed, "it must not go round in circles");
}

#[test]
fn a_segments_read_is_not_hedged_while_its_servers_backlog_explains_the_wait() {
    for (path, waits) in [("/b/1.ts", true), ("/b/a.m3u8", false)] {
        let client = Client::new(true);
        let (mut errand, first) = client.begin(path, Kind::Read);
        client.gauges[first.server()]
            .note_report(paced(first.server(), 200), client.steering.now());
        client.pass(4 * USUAL_MS);
        assert_eq!(errand.hedge(client.offers(), || true).is_none(), waits);
        client.pass(4 * USUAL_MS);
        assert_eq!(errand.hedge(client.offers(), || true).is_some(), waits);
    }
}

#[test]
fn a_server_that_answers_others_gets_twice_as_long() {
    let client = Client::new(true);
    let (mut errand, first) = client.begin("/b/key", Kind::Delete);
    for is_hedged in [false, true] {
        client.pass(2 * USUAL_MS);
        client.gauges[first.server()].note_report(Some(Report::default()), client.steering.now());
        assert_eq!(errand.hedge(client.offers(), || true).is_some(), is_hedged);
    }
}

/// Servers of which nothing is known, such as another store's.
fn strangers(ids: impl Iterator<Item = usize>) -> (Steering, Vec<Arc<Gauge>>) {
    let gauges = ids.map(|id| Gauge::new(&format!("10.0.0.{id}:9000")).into());
    (Steering::new(Moment::default), gauges.collect())
}

fn route(
    (steering, gauges): &(Steering, Vec<Arc<Gauge>>),
    key: &str,
    is_usable: fn(usize) -> bool,
) -> Option<Trip> {
    let offers = gauges.iter().enumerate().filter(|&(index, _)| is_usable(index));
    Errand::new(steering, Job::new(key, Kind::Other)).begin(offers)
}

#[test]
fn keys_spread_evenly_and_only_those_of_a_failed_server_move() {
    let (router, reversed) = (strangers(0..25), strangers((0..25).rev()));
    let mut counts = [0; 25];
    for key in (0..25_000).map(|number| format!("live/{number}.ts")) {
        let server = route(&router, &key, |_| true).unwrap().server();
        counts[server] += 1;
        assert_eq!(route(&reversed, &key, |_| true).unwrap().server(), 24 - server);
        let without_7 = route(&router, &key, |server| server != 7).unwrap().server();
        assert_eq!(without_7 == server, server != 7);
    }
    assert!(counts.iter().all(|count| (850..1150).contains(count)), "{counts:?}");
    assert!(route(&router, "key", |_| false).is_none());
}

#[test]
fn the_leader_of_many_servers_gets_no_segment_but_keeps_its_other_requests() {
    for (servers, is_spared) in [(25, true), (9, false)] {
        let (steering, gauges) = strangers(0..servers);
        let chosen = |path, kind| {
            let mut errand = Errand::new(&steering, Job::new(path, kind));
            errand.begin(gauges.iter().enumerate()).unwrap().server()
        };
        let (home, put) = (chosen("/b/1.ts", Kind::Read), Kind::Put(Some(MIB)));
        for leads in [true, false] {
            let report = Report { refers: true, leads, ..Report::default() };
            gauges[home].note_report(Some(report), steering.now());
            assert_eq!(chosen("/b/1.ts", put) != home, leads && is_spared);
            assert_eq!(chosen("/b/1.ts", Kind::Put(Some(1000))), home);
            assert_eq!(chosen("/b/1.ts", Kind::Read), home);
        }
    }
}

#[test]
fn a_crowd_on_one_key_is_spread_and_the_key_returns_afterwards() {
    let router = strangers(0..25);
    let route = || route(&router, "final.m3u8", |_| true).unwrap();
    let usual = route().server();
    let crowd: Vec<_> = (0..1000).map(|_| route()).collect();
    let load = |server| crowd.iter().filter(|trip| trip.server() == server).count();
    assert_eq!((0..25).map(load).max(), Some(60));
    drop(crowd);
    assert_eq!(route().server(), usual);
}

#[test]
fn a_server_that_refuses_puts_loses_them_at_once_keeps_its_reads_and_is_no_overload() {
    let client = Client::new(true);
    let (put, is_overload) =
        (Kind::Put(Some(1000)), || are_overloaded(&client.steering, client.gauges.iter()));
    let (_, refused) = client.begin("/b/key", put);
    client.hear(&refused, 503, 0);
    assert_ne!(client.server_for("/b/key", put), refused.server());
    assert_eq!(client.server_for("/b/key", Kind::Read), refused.server());
    for _ in 0..4 {
        assert!(!is_overload());
        client.hear(&client.begin("/b/key", put).1, 503, 0);
    }
    assert!(is_overload());
    client.pass(1000);
    assert!(!is_overload() && client.server_for("/b/key", put) == refused.server());
}

#[test]
fn a_server_that_is_always_slow_loses_its_segments_for_longer_than_one_that_was_late_once() {
    for (times, is_left) in [(1, false), (20, true)] {
        let client = Client::new(true);
        let slow = [(0, &client.gauges[client.server_for("/b/key", Kind::Delete)])];
        for _ in 0..times {
            let mut errand = Errand::new(&client.steering, Job::new("/b/other", Kind::Read));
            let trip = errand.begin(slow.into_iter()).unwrap();
            client.pass(2 * USUAL_MS);
            client.hear(&trip, 200, 0);
        }
        client.pass(2000);
        let chosen = || &client.gauges[client.server_for("/b/key", Kind::Put(Some(MIB)))];
        assert_eq!(!Arc::ptr_eq(chosen(), slow[0].1), is_left);
        client.pass(20_000);
        assert!(Arc::ptr_eq(chosen(), slow[0].1));
    }
}

#[test]
fn a_body_is_late_by_the_waits_of_its_own_size() {
    let client = Client::new(true);
    let download = |key: &str, bytes| {
        let (errand, trip) = client.begin(key, Kind::Read);
        client.pass(USUAL_MS);
        client.hear(&trip, 200, 0);
        trip.expect_body(bytes);
        (errand, trip)
    };
    for number in 0..8 {
        let (_, trip) = download(&format!("/b/{number}"), 4 * MIB);
        client.pass(100);
        trip.hear_body();
    }
    for (bytes, is_timed) in [(4 * MIB, true), (100 * MIB, false)] {
        let (mut errand, _trip) = download("/b/key", bytes);
        client.pass(100);
        assert!(errand.hedge(client.offers(), || true).is_none());
        client.pass(100);
        assert_eq!(errand.hedge(client.offers(), || true).is_some(), is_timed);
    }
}

#[test]
fn small_values_leave_a_server_that_says_it_is_slow_or_far_behind() {
    let sound = Report { refers: true, ..Report::default() };
    let behind = |ms| Report { backlog: Duration::from_millis(ms), ..sound };
    for (report, is_left) in
        [(behind(10), false), (behind(500), true), (Report { is_slow: true, ..sound }, true)]
    {
        let client = Client::new(true);
        let chosen = || client.server_for("/b/key", Kind::Put(Some(1000)));
        let home = chosen();
        client.gauges[home].note_report(Some(report), client.steering.now());
        assert_eq!(chosen() != home, is_left);
        client.pass(5000);
        assert_eq!(chosen(), home);
    }
}

#[test]
fn a_server_whose_puts_keep_losing_gets_few_and_those_are_hedged_early_until_it_recovers() {
    let (client, put) = (Client::new(true), Kind::Put(Some(MIB)));
    let starved = client.server_for("/b/key", put);
    // The waits of the puts that reach it, of one each 0.2 s.
    let offer = |is_starved: bool| {
        let mut waits = Vec::new();
        for _ in 0..150 {
            let (mut errand, first) = client.begin("/b/key", put);
            let (began, mut winner) = (client.steering.now(), first.clone());
            while is_starved && winner.server() == starved {
                client.pass(1);
                client.gauges[starved].note_report(Some(Report::default()), client.steering.now());
                winner = errand.hedge(client.offers(), || true).unwrap_or(winner);
            }
            client.pass(USUAL_MS);
            client.hear(&winner, 200, 0);
            errand.judge(&winner, Outcome::Final);
            waits.extend((first.server() == starved).then(|| client.steering.now() - began));
            drop((errand, first, winner));
            client.pass(200);
        }
        waits
    };
    let waits = offer(true);
    assert!(waits.len() <= 8, "{waits:?}");
    assert!(waits[1..].iter().all(|wait| wait.as_millis() < (3 * USUAL_MS).into()), "{waits:?}");
    assert!(offer(false).len() > 75);
}

#[test]
fn the_largest_segments_keep_away_from_slow_servers_even_if_a_third_are() {
    let client = Client::new(true);
    for gauge in &client.gauges[..3] {
        gauge.note_excess(Duration::from_millis(80), client.steering.now());
    }
    for key in (0..2000).map(|number| format!("/b/{number}.ts")) {
        let before = client.steering.now();
        assert!(client.server_for(&key, Kind::Put(Some(4 * MIB))) >= 3, "{key}");
        client.pass(5);
        client.gauges[..3].iter().for_each(|it| it.note_excess(Duration::from_millis(20), before));
    }
}

#[test]
fn a_declined_segment_goes_to_another_server_though_that_looks_busier() {
    let client = Client::new(true);
    let report = |ms| {
        client.offers().for_each(|(id, it)| it.note_report(paced(id, ms), client.steering.now()))
    };
    report(0);
    let (mut errand, first) = client.begin("/b/1.ts", Kind::Put(Some(MIB)));
    report(300);
    errand.judge(&first, Outcome::Referred(Referral::Busy));
    assert_ne!(errand.begin(client.offers()).unwrap().server(), first.server());
    let alone = client.offers().filter(|it| it.0 == first.server());
    assert!(errand.begin(alone).is_some());
}
