use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Barrier, OnceLock, mpsc};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::sleep;

use super::*;

fn start(threads: usize) -> Loops {
    Loops::start(NonZero::new(threads).unwrap()).unwrap()
}

#[test]
fn tasks_that_never_yield_get_all_of_the_threads() {
    let (loops, together) = (start(4), Arc::new(Barrier::new(5)));
    for _ in 0..4 {
        let together = together.clone();
        loops.spawn(async move { _ = together.wait() });
    }
    together.wait();
}

#[test]
fn short_disk_work_moves_to_the_loop_and_stops_no_task_when_it_then_hangs() {
    let (loops, kind) = (start(1), TypeId::of::<()>());
    let (places, place) = mpsc::channel();
    let is_hung = Arc::new(AtomicBool::new(false));
    let has_ended = is_hung.clone();
    loops.spawn(async move {
        while !has_ended.load(SeqCst) {
            tokio::task::yield_now().await;
        }
    });
    let hang_on_a_loop = move || {
        let is_on_loop = Loops::current().is_some();
        _ = places.send(is_on_loop);
        if is_on_loop {
            Barrier::new(2).wait();
        }
    };
    while !is_hung.load(SeqCst) {
        loops.spawn_blocking(kind, hang_on_a_loop.clone());
        is_hung.store(place.recv().unwrap(), SeqCst);
    }
    for _ in 0..10 {
        loops.spawn_blocking(kind, hang_on_a_loop.clone());
        assert!(!place.recv().unwrap(), "a second loop waits for the disk");
        loops.block_on(async { hosted(sleep(Duration::from_millis(1))).await });
    }
}

#[test]
fn no_wake_up_from_another_thread_is_left_to_the_watchdog() {
    let loops = start(3);
    // Each that was would take up to 100 ms, and so this would not end.
    let call = || (0..20_000).for_each(|n| assert_eq!(loops.block_on(echo(n)), n));
    thread::scope(|scope| (0..2).for_each(|_| _ = scope.spawn(call)));
}

async fn echo(number: u32) -> u32 {
    hosted(async move { number }).await
}

#[test]
fn timers_fire_beside_a_task_that_is_always_ready() {
    let (loops, has_fired) = (start(1), Arc::new(AtomicBool::new(false)));
    let has_ended = has_fired.clone();
    loops.spawn(async move {
        while !has_ended.load(SeqCst) {
            tokio::task::consume_budget().await;
        }
    });
    loops.block_on(async { hosted(sleep(Duration::from_millis(5))).await });
    assert!(!has_fired.swap(true, SeqCst));
}

#[test]
fn thrifty_loops_fire_timers_beside_a_stream_of_wake_ups_and_still_use_all_threads() {
    let (loops, together) = (start(2), Arc::new(Barrier::new(2)));
    loops.set_thrift(1.0);
    let (done, ended) = mpsc::channel();
    for (together, done) in std::iter::repeat_n((together, done), 2) {
        loops.spawn(async move {
            sleep(Duration::from_millis(20)).await;
            _ = done.send(together.wait());
        });
    }
    while ended.try_recv().is_err() {
        assert_eq!(loops.block_on(echo(7)), 7);
    }
}

#[test]
fn an_urgent_task_passes_a_long_queue() {
    let loops = start(1);
    // If the loop is held up, another thread stands in. Such a round says nothing of the order.
    let ahead = (0..1000).find_map(|_| {
        let (loops, (seen, passed)) = (loops.clone(), mpsc::channel());
        loops.clone().spawn(async move {
            for seen in std::iter::repeat_n(seen.clone(), 1000) {
                loops.spawn(async move { seen.send((thread::current().id(), false)).unwrap() });
            }
            let urgent = seen.clone();
            loops.spawn_urgent(async move { urgent.send((thread::current().id(), true)).unwrap() });
            seen.send((thread::current().id(), false)).unwrap();
        });
        let ran = Vec::from_iter(passed);
        let is_one_thread = ran.iter().all(|it| it.0 == ran[0].0);
        ran[1..].iter().position(|&(_, is_urgent)| is_urgent).filter(|_| is_one_thread)
    });
    assert!(ahead.unwrap() <= 32, "{ahead:?} tasks ran first");
}

#[test]
fn an_urgent_task_gets_its_timers_and_disk_work_while_every_loop_is_stuck() {
    let (loops, kind) = (start(1), TypeId::of::<()>());
    while !loops.0.forecast.is_short(kind) {
        loops.0.forecast.time(kind, || ());
    }
    // The thread that stands in for disk work starts awake, and may take one of these too.
    for _ in 0..1000 {
        loops.spawn(async { _ = Barrier::new(2).wait() });
    }
    let (finish, finished) = mpsc::channel();
    loops.clone().spawn_urgent(async move {
        for _ in 0..3 {
            sleep(Duration::from_millis(1)).await;
            let (done, is_done) = oneshot::channel();
            loops.spawn_blocking(kind, move || done.send(()).unwrap());
            is_done.await.unwrap();
        }
        finish.send(()).unwrap();
    });
    finished.recv().unwrap();
}

#[test]
fn a_job_from_the_watchdog_wakes_a_loop_that_has_meanwhile_run_out_of_work() {
    let (loops, release) = (start(1), Arc::new(OnceLock::new()));
    for release in std::iter::repeat_n(release.clone(), 1000) {
        loops.spawn(async move { *release.wait() });
    }
    let (finish, finished) = mpsc::channel();
    loops.clone().spawn_urgent(async move {
        while thread::current().name() != Some("watchdog") {
            sleep(Duration::from_millis(1)).await;
        }
        release.set(()).unwrap();
        while loops.0.crew.state.lock().poller.is_none() {
            thread::sleep(Duration::from_millis(10));
        }
        // Now nothing will make up for a lost wake-up.
        loops.0.crew.state.lock().usual_patience = Duration::from_hours(1);
        loops.spawn(async move { finish.send(()).unwrap() });
    });
    finished.recv().unwrap();
}

#[test]
fn aborting_its_host_drops_a_hosted_future() {
    start(2).block_on(async {
        let (held, dropped) = oneshot::channel::<()>();
        let host = tokio::spawn(hosted(async move {
            let _held = held;
            std::future::pending::<()>().await
        }));
        host.abort();
        assert!(dropped.await.is_err());
    });
}
