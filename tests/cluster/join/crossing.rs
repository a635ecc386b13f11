//! `join` among the other features, while it, its encoders and the servers fail at random.

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{DefaultRetention, Period, RetentionMode, Versioning};

use super::viewer::Viewer;
use super::{Encoder, TIMELESS, log, metric, says, start};
use crate::harness::{
    BUCKET, Cluster, Process, backup, eventually, mirror, random, shardwright, succeeds,
};

const STEPS: usize = 40;

async fn run(cluster: &Cluster, arguments: &str) {
    succeeds(shardwright(arguments).arg("--cluster").arg(cluster.site.dir())).await;
}

/// Each segment has its own run's map, and follows the one before unless a discontinuity parts them. None comes
/// twice, and no run goes back.
fn assert_playable(viewer: &Viewer) {
    let seen = viewer.seen();
    let number = |bytes: &str| {
        bytes.trim_end_matches(';').split_once(':').unwrap().1.parse::<u64>().unwrap()
    };
    for (index, (sequence, period, map, bytes)) in seen.iter().enumerate() {
        let is_own = bytes.starts_with(&format!("{map}:"));
        let is_new = seen[..index].iter().all(|it| it.2 != *map || number(&it.3) < number(bytes));
        let follows = seen[..index].last().is_none_or(|last| {
            last.1 < *period
                || last.2 == *map && number(bytes) - number(&last.3) == sequence - last.0
        });
        assert!(is_own && is_new && follows, "{bytes} in {}", viewer.shown());
    }
}

/// Has the encoders write until the viewer is shown something that is newer than this call.
async fn until_current(cluster: &Cluster, encoders: &mut [Encoder], viewer: &mut Viewer) {
    let mut labels = Vec::new();
    eventually("the stream to go on", async || {
        for encoder in &mut *encoders {
            labels.push(encoder.try_add().await?);
        }
        viewer.look().await?;
        let shown = viewer.shown();
        ensure!(labels.iter().any(|it| shown.contains(it)), "{shown}\n{}", log(cluster));
        Ok(())
    })
    .await;
    assert_playable(viewer);
}

#[tokio::test]
async fn nothing_published_changes_under_kills_with_versions_locks_quotas_expiry_trims_a_mirror_and_a_restore()
 {
    let mut cluster = Cluster::new(3).await;
    let (store, client) = (Cluster::new(1).await, cluster.client());
    let retention = DefaultRetention { mode: RetentionMode::Compliance, period: Period::Days(1) };
    let kinds = [Versioning::Off, Versioning::Enabled, Versioning::Locked(Some(retention))];
    for versioning in kinds.into_iter().take(random::within(1..=3)).skip(1) {
        client.set_versioning(BUCKET, versioning).await.unwrap();
    }
    run(&cluster, &format!("bucket expire {BUCKET} a/=2s b/=2s --suffix .m4s --suffix .m3u8"))
        .await;
    let there = (store.endpoint(0), &store.credentials());
    let _mirror = mirror::start(&cluster, &mut mirror::command(&cluster, there, BUCKET));
    let mut encoders = ["a", "b"]
        .map(|it| Encoder { window: random::within(2..8), ..Encoder::new(&cluster, it, 1) });
    let mut viewer = Viewer::new(&cluster, "index");
    let mut joins = [start(&cluster, "--window 8s"), start(&cluster, "--window 8s")];
    until_current(&cluster, &mut encoders, &mut viewer).await;

    let mut is_silent = [false; 2];
    for _ in 0..STEPS {
        let which = random::within(0..2);
        match random::within(0..12) {
            0 => joins[which] = start(&cluster, "--window 8s"),
            1 => {
                // The other takes over, and this one wakes believing that it still has the turn.
                joins[which].pause();
                until_current(&cluster, &mut encoders, &mut viewer).await;
                joins[which].signal(Signal::CONT);
            }
            2 | 3 => encoders[which].restart(),
            4 => is_silent[which] = !is_silent[which],
            5 => drop(client.trim(u64::MAX >> 1).await.unwrap()),
            6 => {
                // There is room for the encoders, but not for all the copies.
                let objects = client.usage(BUCKET).await.unwrap().objects + random::within(2..6);
                run(&cluster, &format!("bucket quota {BUCKET} --objects {objects}")).await;
                let _ = encoders[which].try_add().await;
                let _ = viewer.look().await;
                run(&cluster, &format!("bucket quota {BUCKET} --objects none")).await;
            }
            7 => {
                let server = [random::within(0..3)];
                cluster.kill(&server);
                cluster.start(&server);
            }
            _ => until_current(&cluster, &mut encoders[which..=which], &mut viewer).await,
        }
        for (encoder, _) in encoders.iter_mut().zip(is_silent).filter(|it| !it.1) {
            let _ = encoder.try_add().await;
        }
        let _ = viewer.look().await;
    }
    until_current(&cluster, &mut encoders, &mut viewer).await;
    for join in &mut joins {
        assert!(join.stop(Signal::TERM).await.success(), "{}", log(&cluster));
    }
    assert!(!log(&cluster).contains("would be wrong"), "{}", log(&cluster));
    viewer.look().await.unwrap();

    // The same viewer moves to the mirror, and to a restored cluster. In each, `join` goes on.
    mirror::caught_up(&cluster).await;
    succeeds(&mut backup::command(&cluster, there, "run")).await;
    let restored = backup::empty_cluster().await;
    succeeds(&mut backup::command(&restored, there, "restore")).await;
    for (site, mut viewer) in [(&store, viewer.clone()), (&restored, viewer)] {
        viewer.client = site.client();
        viewer.look().await.unwrap();
        for encoder in &mut encoders {
            encoder.client = site.client();
            encoder.restart();
        }
        let _join = start(site, "");
        until_current(site, &mut encoders, &mut viewer).await;
    }
}

#[tokio::test]
async fn a_standby_waits_its_turn_and_a_trim_under_a_paused_process_is_reported() {
    let cluster = Cluster::new(1).await;
    let (mut a, mut viewer) =
        (Encoder::new(&cluster, "a", TIMELESS), Viewer::new(&cluster, "index"));
    let last = a.add(1).await;
    let first = start(&cluster, "");
    viewer.until_shown(&cluster, &last).await;
    let second: Process = start(&cluster, "--metrics 127.0.0.1:0");
    says(&cluster, "standing by").await;
    drop(first);
    viewer.until_shown(&cluster, &a.add(1).await).await;
    assert_eq!(metric(&cluster, "active").await.unwrap(), 1.0);

    // A restart of the server ends the stream of lines that the paused process would otherwise find waiting.
    second.pause();
    let mut cluster = cluster;
    cluster.kill(&[0]);
    cluster.start(&[0]);
    cluster.serving().await;
    let last = a.add(2).await;
    cluster.client().trim(u64::MAX >> 1).await.unwrap();
    second.signal(Signal::CONT);
    says(&cluster, "ERROR the log was trimmed").await;
    viewer.until_shown(&cluster, &last).await;
    assert_eq!(viewer.shown(), "[a1]a1:0;a1:1;a1:2;a1:3;");
    assert_eq!(metric(&cluster, "log_gaps_total").await.unwrap(), 1.0);
}
