//! `record` and `clip` among the other features, while they, the encoder and the servers fail at random.

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{DefaultRetention, Period, RetentionMode, Versioning};

use super::{
    CLIP, Encoder, PAGES, RECORD, SEGMENT_S, assert_empty, clip, shown, span, start, text, time,
    until_recorded, until_shown,
};
use crate::harness::{
    BUCKET, Cluster, backup, eventually, fails, mirror, random, shardwright, succeeds,
};

const STEPS: usize = 30;

async fn run(cluster: &Cluster, arguments: &str) {
    succeeds(shardwright(arguments).arg("--cluster").arg(cluster.site.dir())).await;
}

/// Each segment's second, and its run.
type Written = Vec<(u64, u64)>;

/// Waits until the record has the encoder's last segment, whichever copy writes it.
async fn add(cluster: &Cluster, encoder: &mut Encoder, written: &mut Written) {
    let count = random::within(1..=encoder.window);
    written.extend((0..count).map(|it| (encoder.edge_s() + it * SEGMENT_S, encoder.run)));
    encoder.add(count).await;
    let date = time(encoder.edge_s() - SEGMENT_S).replace('Z', "");
    eventually("the record", async || {
        let pages = encoder.client.list_all(BUCKET, PAGES).await?;
        let last = pages
            .last()
            .map(|it| format!("{BUCKET}/{}", it.key))
            .unwrap_or(format!("{BUCKET}/none"));
        ensure!(text(&encoder.client, &last).await?.contains(&date), "{}", RECORD.log(cluster));
        Ok(())
    })
    .await;
}

fn expected(segments: &[(u64, u64)]) -> String {
    let run = |run: &[(u64, u64)]| {
        format!("[{}]", run[0].1) + &String::from_iter(run.iter().map(|it| format!("{};", it.0)))
    };
    Vec::from_iter(segments.chunk_by(|one, other| one.1 == other.1).map(run)).join("|")
}

async fn check_a_clip(cluster: &Cluster, written: &Written, out: &str) {
    let first = random::within(0..written.len());
    let wanted = &written[first..=random::within(first..written.len())];
    let mut command =
        clip(cluster, out, wanted[0].0 + random::within(0..2), wanted[wanted.len() - 1].0 + 2);
    succeeds(command.args(random::chance(0.5).then_some("--copy"))).await;
    assert_eq!(
        shown(&cluster.client(), &format!("@/{out}/index.m3u8")).await.unwrap(),
        expected(wanted) + "."
    );
}

#[tokio::test]
async fn every_clip_is_whole_under_kills_with_versions_locks_quotas_expiry_trims_a_mirror_and_a_restore()
 {
    let mut cluster = Cluster::new(3).await;
    let (store, client) = (Cluster::new(1).await, cluster.client());
    let retention = DefaultRetention { mode: RetentionMode::Compliance, period: Period::Days(1) };
    let kinds = [Versioning::Off, Versioning::Enabled, Versioning::Locked(Some(retention))];
    for versioning in kinds.into_iter().take(random::within(1..=3)).skip(1) {
        client.set_versioning(BUCKET, versioning).await.unwrap();
    }
    client.create_bucket("films").await.unwrap();
    let there = (store.endpoint(0), &store.credentials());
    let _mirror = mirror::start(&cluster, &mut mirror::command(&cluster, there, BUCKET));
    let (mut encoder, mut written) = (Encoder::new(&cluster, random::within(2..12)), Vec::new());
    let mut records = [start(&cluster), start(&cluster)];
    add(&cluster, &mut encoder, &mut written).await;
    let again = span("again", 0, None) + " --copy";
    let mut clips = [CLIP.start(&cluster, &again), CLIP.start(&cluster, &again)];

    let mut seen = String::new();
    for step in 0..STEPS {
        let which = random::within(0..2);
        match random::within(0..10) {
            0 => records[which] = start(&cluster),
            1 => clips[which] = CLIP.start(&cluster, &again),
            2 => {
                // The other takes over, and this one wakes believing that it still has the turn.
                [&records[which], &clips[which]].iter().for_each(|it| it.pause());
                add(&cluster, &mut encoder, &mut written).await;
                [&records[which], &clips[which]].iter().for_each(|it| it.signal(Signal::CONT));
            }
            3 => encoder.restart(random::within(0..20)),
            4 => drop(client.trim(u64::MAX >> 1).await.unwrap()),
            5 => {
                // There is room for a copy, but not for the playlist too.
                let objects = client.usage("films").await.unwrap().objects + 1;
                run(&cluster, &format!("bucket quota films --objects {objects}")).await;
                let arguments =
                    span("", 0, Some(2)).replace(&format!("{BUCKET}//"), &format!("films/{step}/"));
                assert!(
                    fails(CLIP.command(&cluster, &arguments).arg("--copy"))
                        .await
                        .contains("QuotaExceeded")
                );
                assert!(
                    client.head("films", &format!("{step}/index.m3u8")).await.unwrap().is_none()
                );
            }
            6 => {
                let server = [random::within(0..3)];
                cluster.kill(&server);
                cluster.start(&server);
            }
            _ => check_a_clip(&cluster, &written, &format!("clip-{step}")).await,
        }
        add(&cluster, &mut encoder, &mut written).await;
        if let Ok(now) = text(&client, &format!("{BUCKET}/again/index.m3u8")).await {
            assert!(now.starts_with(&seen), "{seen}\n{now}");
            seen = now;
        }
    }
    encoder.end().await;
    assert_eq!(until_shown(&cluster, "@/again/index.m3u8", ".").await, expected(&written) + ".");
    for clip in &mut clips {
        assert!(clip.exit().await.success(), "{}", CLIP.log(&cluster));
    }
    drop(records);

    // A record holds no position, so it serves in the mirror and in a restored cluster.
    mirror::caught_up(&cluster).await;
    succeeds(&mut backup::command(&cluster, there, "run")).await;
    let restored = backup::empty_cluster().await;
    succeeds(&mut backup::command(&restored, there, "restore")).await;
    check_a_clip(&store, &written, "mirrored").await;
    let _record = start(&restored);
    // No clip crosses a restart that `record` has not watched.
    until_recorded(&restored).await;
    encoder.client = restored.client();
    encoder.restart(2);
    add(&restored, &mut encoder, &mut written).await;
    check_a_clip(&restored, &written, "restored").await;

    run(&cluster, &format!("bucket expire {BUCKET} live/=1s --suffix .m4s")).await;
    eventually("the first segment to expire", async || {
        ensure!(client.head(BUCKET, "live/index-1-0.m4s").await?.is_none());
        Ok(())
    })
    .await;
    assert!(fails(&mut clip(&cluster, "late", 0, 2)).await.contains("index-1-0.m4s is missing"));
    assert_empty(&client, "late/").await;
    assert!(shown(&client, "@/again/index.m3u8").await.unwrap().starts_with("[1]0;"));
}
