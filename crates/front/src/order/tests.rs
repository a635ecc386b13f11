use super::*;
use crate::tape::Recorder;

#[tokio::test(start_paused = true)]
async fn a_backlog_goes_oldest_first_and_each_playlist_follows_only_its_own_segments() {
    let order = Arc::<Order>::default();
    let enter = |path: String, number| {
        let mut recorder = Recorder::new(None);
        recorder.push("#EXTM3U\n".into(), true);
        recorder.tape().prove();
        let write = ObjectWrite { sender: [0; 32], path, is_delete: false, names_version: false };
        let turn = Turn { number, before: number };
        order.enter(write, true, None, recorder.tape(), turn, &mut Predecessors::default())
    };
    let (mut segments, mut playlists) = (Vec::new(), Vec::new());
    for number in 1..=5 {
        segments.push(enter(format!("b/{number}.ts"), 2 * number));
        playlists.push(enter("b/a.m3u8".into(), 2 * number + 1));
        tokio::time::advance(2 * TOGETHER).await;
    }
    for playlist in playlists {
        let going = Vec::from_iter(segments.iter().map(|it| it.ahead_in_backlog().is_none()));
        assert_eq!(going, [true, true, false, false, false][..going.len()]);
        assert!(timeout(TOGETHER, playlist.await_turn()).await.is_err());
        segments.remove(0);
        timeout(TOGETHER, playlist.await_turn()).await.unwrap();
    }
}

#[test]
fn a_playlist_waits_only_for_an_arriving_segment_that_it_may_name() {
    for (playlist, had_begun, waits) in [
        ("#EXTM3U\n#EXTINF:2,\n7 a.ts\n", false, true),
        ("#EXTM3U\r\n#EXTINF:2,\r\nhttp://cdn/v/7%20a.ts?k=1\r\n", true, true),
        ("#EXTM3U\n#EXT-X-MAP:URI=\"7 a.ts\"\n", true, true),
        ("#EXTM3U\n#EXTINF:2,\n17 a.ts\n", true, false),
        ("#EXTM3U\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"7 a.ts\"\n", true, false),
        ("#EXTM3U\n#EXT-X-PART:URI=\"7 a.ts\",BYTERANGE=\"9@0\"\n", true, false),
        ("#EXTM3U\n#EXT-X-PART:URI=\"7 a.ts\"\n", true, true),
        ("#EXTM3U\n#EXT-X-MAP:URI=\"7 a.ts\",BYTERANGE=\"9@0\"\n", true, false),
        ("#EXTM3U\n#EXT-X-BYTERANGE:9@0\n#EXTINF:2,\n7 a.ts\n", true, false),
        ("#EXTM3U\n#EXT-X-BYTERANGE:9@0\n6.ts\n7 a.ts\n", true, true),
        ("#EXTM3U\n#EXT-X-BYTERANGE:9@0\n7 a.ts\n#EXT-X-ENDLIST\n", true, true),
        ("<MPD availabilityStartTime=\"\">", true, true),
        ("<MPD availabilityStartTime=\"\">", false, false),
        ("<MPD><SegmentTemplate availabilityTimeComplete=\"false\">", true, false),
    ] {
        let tape = Recorder::new(None).tape().clone();
        let file = "7 a.ts".into();
        let segment =
            Neighbour { file, count: 0, is_earlier: true, had_begun, was_whole: false, tape };
        assert_eq!(named_in(playlist, vec![segment]).len(), usize::from(waits), "{playlist}");
    }
}

/// Whole writes of one encoder, which have come so many ms apart.
async fn spooled(order: &Arc<Order>, writes: &[(&str, &str, u64)]) -> Vec<Place> {
    let mut places = Vec::new();
    for (number, &(path, body, pause_ms)) in (1..).zip(writes) {
        tokio::time::advance(Duration::from_millis(pause_ms)).await;
        let mut recorder = Recorder::new(None);
        recorder.push(format!("#EXTM3U\n{body}\n").into(), true);
        let write = ObjectWrite {
            sender: [0; 32],
            path: path.into(),
            is_delete: body == "delete",
            names_version: false,
        };
        let (turn, last) = (Turn { number, before: number }, &mut Predecessors::default());
        places.push(order.enter(write, true, None, recorder.tape(), turn, last));
    }
    places
}

#[tokio::test(start_paused = true)]
async fn a_restarted_encoders_files_follow_the_waiting_playlists_that_name_those_which_they_replace()
 {
    let writes = [
        ("/b/v/0.ts", "", 0),
        ("/b/a.m3u8", "#EXT-X-MAP:URI=\"init.mp4\"\nv/0.ts", 0),
        ("/b/v/1.ts", "", 2000),
        ("/b/a.m3u8", "#EXT-X-MAP:URI=\"init.mp4\"\nv/1.ts", 0),
        ("/b/init.mp4", "", 100),
        ("/b/v/0.ts", "", 2000),
        ("/b/v/new.ts", "", 0),
        ("/b/a.m3u8", "#EXT-X-MAP:URI=\"init.mp4\"\nv/0.ts\nv/new.ts", 0),
        ("/b/v/1.ts", "delete", 0),
    ];
    let (order, stored) = (Arc::default(), Mutex::new(Vec::new()));
    let store = async |(at, place): (usize, Place)| {
        place.await_turn().await;
        sleep(Duration::from_millis(if is_playlist(place.path()) { 30 } else { 1 })).await;
        stored.lock().push(at);
    };
    let all = spooled(&order, &writes).await.into_iter().enumerate().map(store);
    timeout(TOGETHER, futures::future::join_all(all)).await.expect("none waits in vain");
    let rank = |write| stored.lock().iter().position(|&it| it == write);
    for (earlier, later) in [(0, 1), (2, 3), (3, 4), (1, 5), (4, 7), (5, 7), (6, 1), (5, 3), (3, 8)]
    {
        assert!(rank(earlier) < rank(later), "{earlier} and {later} in {:?}", stored.lock());
    }
}
