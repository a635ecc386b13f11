//! What viewers of DASH are given. `tests/interop/join.rs` plays it.

use super::viewer::Viewer;
use super::{Encoder, TIMELESS, between, says, start, text, until_acted_on, until_has};
use crate::harness::{BUCKET, Cluster};

fn manifest(head: &str, template: &str) -> String {
    format!(
        "\u{feff}<?xml version='1.0'?>\r\n<MPD xmlns='urn:mpeg:dash:schema:mpd:2011' xmlns:x='urn:x' {head}>\
         <Location>stream.mpd</Location><Period id='0'><AdaptationSet x:own='a&amp;b'>\
         <SegmentTemplate timescale='10' initialization='$RepresentationID$.mp4' \
         media='$RepresentationID$-$Number%02d$.m4s?key=secret' {template}</SegmentTemplate>\
         <Representation id='v'/></AdaptationSet></Period></MPD>"
    )
}

fn running_since(minute: u64) -> String {
    format!("type='dynamic' availabilityStartTime='2020-01-01T00:{minute:02}:00Z'")
}

/// Writes a run's files, up to a count of segments of ten minutes.
async fn publish(
    cluster: &Cluster,
    (name, run): (&str, &str),
    head: &str,
    numbers: std::ops::RangeInclusive<u64>,
) {
    let client = cluster.client();
    let put = async |file: String, text: String| {
        drop(client.put(BUCKET, &format!("{name}/{file}"), text).await.unwrap())
    };
    if numbers.contains(&1) {
        put("v.mp4".into(), run.into()).await;
    }
    for number in numbers.clone() {
        put(format!("v-{number:02}.m4s"), format!("{run}:{number};")).await;
    }
    let timeline =
        format!("><SegmentTimeline><S d='6000' r='{}'/></SegmentTimeline>", numbers.end() - 1);
    put("stream.mpd".into(), manifest(head, &timeline)).await;
}

#[tokio::test]
async fn each_run_of_an_encoder_is_a_period_of_copies_with_every_input_as_a_base_url() {
    let cluster = Cluster::new(1).await;
    publish(&cluster, ("a", "a1"), &running_since(0), 1..=2).await;
    let _join = start(&cluster, "");
    let first = until_has(&cluster, "out/stream.mpd", "r=\"1\"").await;
    assert!(
        first.contains("x:own=\"a&amp;b\"")
            && !first.contains("secret")
            && !first.contains("<Location"),
        "{first}"
    );

    publish(&cluster, ("a", "a2"), &running_since(20), 1..=1).await;
    until_has(&cluster, "out/stream.mpd", "start=\"PT1200.000S\"").await;
    publish(&cluster, ("a", "a2"), "type='static'", 2..=2).await;
    publish(&cluster, ("b", "b1"), &running_since(40), 1..=1).await;
    until_has(&cluster, "out/stream.mpd", "start=\"PT2400.000S\"").await;
    publish(&cluster, ("b", "b1"), "type='static'", 2..=2).await;
    let last =
        until_has(&cluster, "out/stream.mpd", "mediaPresentationDuration=\"PT3600.000S\"").await;

    let periods = between(&last, "<Period", "</Period>");
    assert_eq!(periods.len(), 3, "{last}");
    for (period, (run, inputs)) in periods.iter().zip([
        ("a1", ["../a/", "../b/"]),
        ("a2", ["../a/", "../b/"]),
        ("b1", ["../b/", "../a/"]),
    ]) {
        let bases = Vec::from_iter(
            between(period, "<BaseURL", "<").iter().map(|it| it.split_once('>').unwrap().1),
        );
        assert_eq!(bases[1..], inputs, "{last}");
        for (file, bytes) in [
            ("v.mp4", run.into()),
            ("v-01.m4s", format!("{run}:1;")),
            ("v-02.m4s", format!("{run}:2;")),
        ] {
            assert_eq!(
                text(&cluster.client(), &format!("out/{}{file}", bases[0])).await.unwrap(),
                bytes
            );
        }
    }
}

#[tokio::test]
async fn bad_manifests_change_nothing() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    publish(&cluster, ("a", "a1"), &running_since(0), 1..=1).await;
    let good = text(&client, "a/stream.mpd").await.unwrap();
    let _join = start(&cluster, "--epoch-locked --public-url https://cdn.example/video");
    let joined = until_has(&cluster, "out/stream.mpd", "<BaseURL").await;
    assert_eq!(between(&joined, ">https://cdn.example/video/", "<"), ["a/", "b/"], "{joined}");

    for (bad, why) in [
        (good[..200].to_owned(), "stream.mpd cannot be used"),
        (good.replace("media='", "media='../b/"), "is not a file under"),
        (good.replace("SegmentTemplate", "SegmentList"), "only SegmentTemplate"),
        (good.replace("timescale='10'", "timescale='0'"), "its timescale is 0"),
        (good.replace("2020-01", "2020-13"), "is not a date"),
        (
            manifest("", "><SegmentTimeline><S d='1' r='999999999999'/></SegmentTimeline>"),
            "too long",
        ),
        (
            manifest("", "><SegmentTimeline><S d='1' r='199999'/></SegmentTimeline>")
                .replace("<Representation id='v'/>", &"<Representation id='v'/>".repeat(50)),
            "its tracks and segments come to over",
        ),
        (
            manifest("", &format!("x:long='{}'>", "x".repeat(20_000)))
                .replace("<Representation id='v'/>", &"<Representation id='v'/>".repeat(1000)),
            "times its own size",
        ),
    ] {
        client.put(BUCKET, "a/stream.mpd", bad).await.unwrap();
        says(&cluster, why).await;
    }
    let last = Encoder::new(&cluster, "a", TIMELESS).add(1).await;
    Viewer::new(&cluster, "index").until_shown(&cluster, &last).await;
    assert_eq!(text(&client, "out/stream.mpd").await.unwrap(), joined);
}

#[tokio::test]
async fn segments_by_the_clock_cannot_be_copied_so_nothing_is_published() {
    for options in ["", "--epoch-locked"] {
        let cluster = Cluster::new(1).await;
        let client = cluster.client();
        client.put(BUCKET, "a/v-01.m4s", "a1:1;").await.unwrap();
        let by_clock = manifest(&running_since(0), "duration='6000'>");
        client.put(BUCKET, "a/stream.mpd", by_clock).await.unwrap();
        let _join = start(&cluster, options);
        says(&cluster, "stream.mpd cannot be used: a SegmentTemplate: it has no SegmentTimeline")
            .await;
        assert!(client.get(BUCKET, "out/stream.mpd").await.unwrap().is_none());
    }
}

#[tokio::test]
async fn an_init_segment_that_comes_after_several_segments_begins_a_period() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    publish(&cluster, ("a", "a1"), &running_since(0), 1..=2).await;
    let _join = start(&cluster, "");
    until_has(&cluster, "out/stream.mpd", "r=\"1\"").await;
    client.put(BUCKET, "a/v.mp4", "late").await.unwrap();
    publish(&cluster, ("a", "a1"), &running_since(0), 3..=3).await;
    let joined = until_has(&cluster, "out/stream.mpd", "startNumber=\"3\"").await;
    let base = between(&joined, "\"copies\">", "<")[1];
    assert_eq!(text(&client, &format!("out/{base}v.mp4")).await.unwrap(), "late");
}

#[tokio::test]
async fn a_period_begins_with_the_audio_that_covers_its_first_frame() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let put = async |key: &str| drop(client.put(BUCKET, key, key.to_owned()).await.unwrap());
    // The audio is cut 240 s after the video.
    let both = |head: &str, more: u64| {
        let set = |id: &str, kind: &str, time: u64| {
            format!(
                "<AdaptationSet><SegmentTemplate media='{id}$Number$'><SegmentTimeline>\
                 <S t='{time}' d='600' r='{more}'/></SegmentTimeline></SegmentTemplate>\
                 <Representation id='{id}' {kind}='1'/></AdaptationSet>"
            )
        };
        let sets = set("v", "height", 0) + &set("s", "audioSamplingRate", 240);
        format!("<MPD {head}><Period id='0'>{sets}</Period></MPD>")
    };
    for key in ["b/v1", "b/s1", "a/v1", "a/s1"] {
        put(key).await;
    }
    client.put(BUCKET, "a/stream.mpd", both("type='static'", 0)).await.unwrap();
    let _join = start(&cluster, "");
    until_has(&cluster, "out/stream.mpd", "<Period").await;
    for key in ["b/v2", "b/s2"] {
        put(key).await;
    }
    client.put(BUCKET, "b/stream.mpd", both("type='dynamic'", 1)).await.unwrap();
    let joined = until_has(&cluster, "out/stream.mpd", "presentationTimeOffset=\"600\"").await;
    let second = between(&joined, "<Period", "</Period>")[1];
    assert_eq!(between(second, "<S t=\"", "\""), ["600", "240"], "{joined}");
}

#[tokio::test]
async fn a_locked_encoders_next_period_keeps_its_own_init_segment() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let _join = start(&cluster, "--epoch-locked");
    let (mut periods, mut joined) = (String::new(), String::new());
    for number in 0..2 {
        let time = 600 * number;
        periods += &format!(
            "<Period id='{number}' start='PT{time}S'><AdaptationSet><SegmentTemplate startNumber='{number}' \
             presentationTimeOffset='{time}' initialization='init{number}' media='$Number$'><SegmentTimeline>\
             <S t='{time}' d='600'/></SegmentTimeline></SegmentTemplate><Representation id='v'/>\
             </AdaptationSet></Period>"
        );
        for key in [format!("a/init{number}"), format!("a/{number}")] {
            client.put(BUCKET, &key, key.clone()).await.unwrap();
        }
        let manifest = format!("<MPD {}>{periods}</MPD>", running_since(0));
        client.put(BUCKET, "a/stream.mpd", manifest).await.unwrap();
        let wanted = format!("startNumber=\"{number}\"");
        joined = until_has(&cluster, "out/stream.mpd", &wanted).await;
    }
    assert_eq!(between(&joined, "initialization=\"", "\""), ["init0", "init1"]);
}

#[tokio::test]
async fn small_manifests_with_long_timelines_take_little_memory() {
    let cluster = Cluster::new(1).await;
    let join = start(&cluster, "--metrics 127.0.0.1:0");
    let long =
        manifest(&running_since(0), "><SegmentTimeline><S d='1' r='199999'/></SegmentTimeline>")
            .replace("<Representation id='v'/>", &"<Representation id='v'/>".repeat(10));
    for number in 0..10 {
        cluster.client().put(BUCKET, &format!("a/{number}.mpd"), long.clone()).await.unwrap();
    }
    until_acted_on(&cluster).await;
    let status = std::fs::read_to_string(format!("/proc/{}/status", join.pid())).unwrap();
    let most_kb: u64 = between(&status, "VmHWM:", "kB")[0].trim().parse().unwrap();
    assert!(most_kb < 250_000, "it has taken {most_kb} kB");
}

#[tokio::test]
async fn a_segment_whose_upload_has_failed_is_not_taken_from_the_run_before() {
    let cluster = Cluster::new(1).await;
    publish(&cluster, ("a", "a1"), &running_since(0), 1..=3).await;
    let _join = start(&cluster, "--metrics 127.0.0.1:0");
    until_has(&cluster, "out/stream.mpd", "r=\"2\"").await;
    publish(&cluster, ("a", "a2"), &running_since(30), 1..=1).await;
    let joined = until_has(&cluster, "out/stream.mpd", "start=\"PT1800.000S\"").await;
    publish(&cluster, ("a", "a2"), &running_since(30), 3..=3).await;
    until_acted_on(&cluster).await;
    let copy = format!("out/{}v-02.m4s", between(&joined, "\"copies\">", "<")[1]);
    assert_eq!(text(&cluster.client(), &copy).await.ok(), None);
    publish(&cluster, ("a", "a2"), &running_since(30), 2..=3).await;
    until_has(&cluster, &copy, "a2:2;").await;
}
