//! A server whose time of day is wrong must change no date, and make nothing expire early or late.

mod starting;

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::ensure;
use http_body_util::BodyExt;
use shardwright_client::{
    Config, CredentialKind, Grant, IssuedCredential, NewCredential, Right, Versioning,
};
use tokio::time::sleep;

use crate::harness::{
    BUCKET, Clocks, Cluster, Request, eventually, expect_failure, run, shardwright, succeeds,
};

const DAY_S: i64 = 86_400;

async fn start(sets: usize) -> (Cluster, Clocks) {
    let mut cluster = Cluster::formatted_sets(sets, 3).await;
    let clocks = Clocks::open(&mut cluster).await;
    (cluster, clocks)
}

/// Setting server 0's time moves its monotonic clock too.
async fn start_with_both_clocks_settable() -> (Cluster, Clocks) {
    let (mut cluster, clocks) = start(1).await;
    cluster.kill(&[0]);
    let mut command = cluster.command("node", 0);
    clocks.give(0, &mut command);
    cluster.start_with(0, command.env("SHIM_STEADY", "1"));
    cluster.recovered().await;
    (cluster, clocks)
}

fn new_token(expires_in_s: Option<u32>) -> NewCredential {
    let grant = Grant {
        right: Right::Write,
        buckets: Some([BUCKET.into()].into()),
        prefix: Some("live/".into()),
    };
    NewCredential { expires_in_s, ..NewCredential::new(CredentialKind::Token, grant) }
}

async fn issue_token(
    cluster: &Cluster,
    through: usize,
    expires_in_s: impl Into<Option<u32>>,
) -> IssuedCredential {
    let wanted = new_token(expires_in_s.into());
    eventually("a token", async || Ok(cluster.at(through).create_credential(&wanted).await?)).await
}

/// Sends a request with a token until it gets a definite answer, and returns the status of that.
async fn send(at: &str, token: &IssuedCredential, method: &str, key: &str, lines: &[&str]) -> u16 {
    eventually("an answer", async || {
        let mut request = Request::new(method, &format!("http://{at}/{BUCKET}/live/{key}"))
            .header(&format!("Authorization: Bearer {}", token.secret.0));
        if method == "PUT" {
            request = request.chunked("frames");
        }
        let (status, answer) = lines.iter().fold(request, |it, line| it.header(line)).send().await;
        ensure!(status < 500, "{answer}");
        Ok(status)
    })
    .await
}

#[tokio::test]
async fn one_wrong_clock_in_each_set_makes_nothing_expire_early_and_expiry_goes_on() {
    let (mut cluster, clocks) = start(2).await;
    let mut expire =
        shardwright(&format!("bucket expire {BUCKET} live/kept/=600s live/brief/=2s --cluster"));
    succeeds(expire.arg(cluster.site.dir())).await;
    let token = issue_token(&cluster, 0, 3600).await;
    let (client, mut kept) = (cluster.client_of(&[4]), 0);
    for (is_leader, shift_s) in [(false, -40 * DAY_S), (true, -40 * DAY_S), (true, 40 * DAY_S)] {
        let wrong = [(cluster.leader().await + usize::from(!is_leader)) % 3, 3];
        wrong.iter().for_each(|&id| clocks.set(id, shift_s));
        for id in wrong {
            kept += 1;
            let at = cluster.endpoint(id);
            assert_eq!(send(at, &token, "PUT", &format!("kept/{kept}"), &[]).await, 200);
            let began = Instant::now();
            assert_eq!(send(at, &token, "PUT", "brief/1", &[]).await, 200);
            eventually("an expiry", async || {
                ensure!(client.head(BUCKET, "live/brief/1").await?.is_none());
                Ok(())
            })
            .await;
            assert!(began.elapsed() >= Duration::from_millis(1990), "{:?}", began.elapsed());
        }
        wrong.iter().for_each(|&id| clocks.set(id, 0));
        assert_eq!(client.list_all(BUCKET, "live/kept/").await.unwrap().len(), kept);
        // Until its next ping the others take that clock for wrong, and only one may be.
        sleep(Duration::from_secs(2)).await;
    }

    // Each key is looked at again under a new rule, by the date that it was given.
    let mut expire =
        shardwright(&format!("bucket expire {BUCKET} live/kept/=500s live/brief/=1s --cluster"));
    succeeds(expire.arg(cluster.site.dir())).await;
    client.put(BUCKET, "live/brief/2", "frames").await.unwrap();
    eventually("an expiry", async || {
        ensure!(client.head(BUCKET, "live/brief/2").await?.is_none());
        Ok(())
    })
    .await;
    assert_eq!(client.list_all(BUCKET, "live/kept/").await.unwrap().len(), kept);
}

#[tokio::test]
async fn a_wrong_clock_ends_no_token_early_and_keeps_none_alive() {
    let (cluster, clocks) = start(1).await;
    let lasting = issue_token(&cluster, 0, 500).await;
    // Signatures have always been allowed the first two errors, but not the others.
    for shift_s in [720, -720, 40 * DAY_S, -40 * DAY_S] {
        clocks.set(1, shift_s);
        let (new, brief) = (issue_token(&cluster, 1, 500).await, issue_token(&cluster, 1, 1).await);
        let listed = cluster.client().credentials().await.unwrap();
        assert!(listed.iter().any(|one| one.id == lasting.id), "a live token is not listed");
        for at in cluster.all().into_iter().map(|id| cluster.endpoint(id)) {
            assert_eq!(send(at, &lasting, "PUT", "key", &[]).await, 200);
            assert_eq!(send(at, &new, "PUT", "key", &[]).await, 200);
            eventually("the token to expire", async || {
                ensure!(send(at, &brief, "GET", "key", &[]).await == 403);
                Ok(())
            })
            .await;
        }
    }
}

/// The status of a read, once it is definite or only the time is in doubt.
async fn verdict(request: impl Fn() -> Request) -> u16 {
    eventually("a verdict", async || {
        let (status, answer) = request().send().await;
        ensure!(status < 500 || answer.contains("time in doubt"), "{answer}");
        Ok(status)
    })
    .await
}

#[tokio::test]
async fn no_token_or_url_outlasts_its_time_or_ends_early_while_no_majority_of_clocks_agrees() {
    let try_with = async |shift_s: i64| {
        let (mut cluster, clocks) = start(1).await;
        let urls = [0, 1].map(|id| format!("http://{}/{BUCKET}/live/key", cluster.endpoint(id)));
        let (brief, lasting) =
            (issue_token(&cluster, 1, 1).await, issue_token(&cluster, 1, 3600).await);
        let presigned = urls.each_ref().map(|url| {
            [1, 3600].map(|s| {
                Request::get(url).presigned(&cluster.credentials(), Duration::from_secs(s))
            })
        });
        tokio::join!(clocks.put_in_doubt(&mut cluster, shift_s), sleep(Duration::from_secs(3)));

        for (id, (url, presigned)) in urls.iter().zip(presigned).enumerate() {
            // This waits for a leader, and so for pings.
            let endless = issue_token(&cluster, id, None).await;
            assert_eq!(send(cluster.endpoint(id), &endless, "GET", "key", &[]).await, 404);
            let expected =
                [if shift_s < 0 { 503 } else { 403 }, if shift_s > 3600 { 503 } else { 404 }];
            for ((token, presigned), status) in
                [&brief, &lasting].iter().zip(presigned).zip(expected)
            {
                let bearer = format!("Authorization: Bearer {}", token.secret.0);
                assert_eq!(
                    verdict(|| Request::get(url).header(&bearer)).await,
                    status,
                    "{shift_s}"
                );
                assert_eq!(verdict(|| Request::get(&presigned)).await, status, "{shift_s}");
            }
            let refused = cluster.at(id).create_credential(&new_token(Some(1))).await;
            let why = refused.expect_err("a token's life has begun in doubt").to_string();
            assert!(why.contains("time in doubt") && why.contains("503"), "{why}");
        }
    };
    tokio::join!(try_with(600), try_with(-600), try_with(40 * DAY_S));
}

#[tokio::test]
async fn a_leap_of_one_servers_clocks_gets_no_good_request_refused() {
    let (mut cluster, clocks) = start_with_both_clocks_settable().await;
    let token = issue_token(&cluster, 0, 1800).await;
    // So that no ping puts the time right before the requests come.
    cluster.pause(&[1, 2]);
    clocks.set(0, 3600);
    let request = || Request::get(&format!("http://{}/{BUCKET}/live/key", cluster.endpoint(0)));
    let bearer = format!("Authorization: Bearer {}", token.secret.0);
    let (status, answer) = request().header(&bearer).send().await;
    assert!(status == 503 && answer.contains("time in doubt"), "{answer}");
    // The time is checked before the secret, and this needs no peer.
    let guessed = Config::new(&cluster.credentials().access_key, "guessed");
    let (_, answer) = request().signed(&guessed).send().await;
    assert!(answer.contains("SignatureDoesNotMatch"), "{answer}");
}

#[tokio::test]
async fn an_overwrite_is_modified_whichever_clock_is_wrong() {
    let (mut cluster, clocks) = start(1).await;
    let token = issue_token(&cluster, 0, 3600).await;
    let wrong = cluster.leader().await;
    let (at_wrong, at_right) = (cluster.endpoint(wrong), cluster.endpoint((wrong + 1) % 3));
    for (shift_s, first, second) in [(-60, at_right, at_wrong), (60, at_wrong, at_right)] {
        clocks.set(wrong, shift_s);
        for key in ["replaced", "deleted"] {
            assert_eq!(send(first, &token, "PUT", key, &[]).await, 200);
        }
        sleep(Duration::from_secs(2)).await;
        let date = httpdate::fmt_http_date(SystemTime::now());
        let [modified, unmodified] =
            ["Modified", "Unmodified"].map(|word| format!("If-{word}-Since: {date}"));
        assert_eq!(send(second, &token, "GET", "replaced", &[&modified]).await, 304);

        sleep(Duration::from_secs(1)).await;
        assert_eq!(send(second, &token, "DELETE", "deleted", &[]).await, 204);
        for key in ["replaced", "deleted"] {
            assert_eq!(send(second, &token, "PUT", key, &[]).await, 200);
            assert_eq!(send(first, &token, "GET", key, &[&modified]).await, 200);
            let resume = [&unmodified, "Range: bytes=2-"];
            assert_eq!(send(first, &token, "GET", key, &resume).await, 412);
        }
    }
}

#[tokio::test]
async fn a_server_that_died_with_a_slow_clock_does_not_side_with_the_next_slow_one() {
    let (mut cluster, clocks) = start(1).await;
    let token = issue_token(&cluster, 0, 3600).await;
    let leader = cluster.leader().await;
    let (dead, slow) = ((leader + 1) % 3, (leader + 2) % 3);
    clocks.set(dead, -40 * DAY_S);
    // Nothing shows when a ping has brought a reading, so each clock is given time for several.
    sleep(Duration::from_secs(2)).await;
    cluster.kill(&[dead]);
    clocks.set(slow, -40 * DAY_S);
    sleep(Duration::from_secs(2)).await;

    let yesterday = SystemTime::now() - Duration::from_secs(DAY_S as u64);
    let since = format!("If-Modified-Since: {}", httpdate::fmt_http_date(yesterday));
    let at = cluster.endpoint(leader);
    assert_eq!(send(at, &token, "PUT", "key", &[]).await, 200);
    assert_eq!(send(at, &token, "GET", "key", &[&since]).await, 200, "it is dated early");
}

#[tokio::test]
async fn a_machine_that_was_suspended_beside_a_dead_server_does_not_outvote_the_right_clock() {
    const SUSPENDED_S: u64 = 6;
    let (mut cluster, clocks) = start_with_both_clocks_settable().await;
    cluster.kill(&[2]);
    cluster.pause(&[0]);
    sleep(Duration::from_secs(SUSPENDED_S + 1)).await;
    clocks.set(0, -(SUSPENDED_S as i64));
    cluster.resume(&[0]);

    // The first token waits for a leader, and so for pings.
    issue_token(&cluster, 0, None).await;
    let asked_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let id = issue_token(&cluster, 0, None).await.id;
    // The stored date is shown only once it is known to have passed.
    cluster.start(&[2]);
    cluster.recovered().await;
    let listed = eventually("a list", async || Ok(cluster.at(1).credentials().await?)).await;
    let created_ms = listed.iter().find(|it| it.id == id).unwrap().created_ms.unwrap();
    assert!(created_ms + 2000 > asked_ms, "it is dated {} ms early", asked_ms - created_ms);
}

#[tokio::test]
async fn a_rewind_to_a_time_keeps_a_write_whose_wrong_date_has_since_passed() {
    let (mut cluster, clocks) = start(1).await;
    let client = cluster.client();
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    clocks.put_in_doubt(&mut cluster, 10).await;
    eventually("a put", async || Ok(client.put(BUCKET, "film", "").await?)).await;
    sleep(Duration::from_secs(11)).await;
    let mut rewind = shardwright(&format!("bucket rewind {BUCKET} --to-time 10s --yes --cluster"));
    let (status, _, said) = run(rewind.arg(cluster.site.dir())).await;
    assert!(status.success() || said.contains("a clock was wrong"), "{said}");
    let film = eventually("an answer", async || Ok(client.head(BUCKET, "film").await?)).await;
    assert!(film.is_some(), "an earlier write was undone");
}

#[tokio::test]
async fn a_date_that_was_given_in_doubt_is_right_once_the_clocks_are() {
    let (mut cluster, clocks) = start(1).await;
    let (client, token) = (cluster.client(), issue_token(&cluster, 0, None).await);
    clocks.put_in_doubt(&mut cluster, 400 * DAY_S).await;
    eventually("a put", async || Ok(client.put(BUCKET, "live/film", "").await?)).await;
    clocks.set(0, 0);
    cluster.start(&[2]);
    cluster.recovered().await;
    let tomorrow = SystemTime::now() + Duration::from_secs(DAY_S as u64);
    let since = format!("If-Unmodified-Since: {}", httpdate::fmt_http_date(tomorrow));
    eventually("the leader to note that the clocks agree", async || {
        let status = send(cluster.endpoint(2), &token, "GET", "film", &[&since]).await;
        ensure!(status == 200, "it got {status}");
        Ok(())
    })
    .await;
}

/// Sends a signed request to server 1 until it succeeds, and returns its date or else its body.
async fn answer_to(cluster: &Cluster, request: &str, lines: &[&str]) -> String {
    let (method, path) = request.split_once(' ').unwrap();
    eventually("an answer", async || {
        let request = Request::new(method, &format!("http://{}/{path}", cluster.endpoint(1)));
        let request =
            lines.iter().fold(request.header("content-length: 0"), |it, line| it.header(line));
        let (head, body) = request.signed(&cluster.credentials()).begin().await.into_parts();
        let body = String::from_utf8(body.collect().await?.to_bytes().into())?;
        ensure!(head.status.is_success(), "{body}");
        let date = head.headers.get("last-modified").map(|date| date.to_str().unwrap());
        Ok(date.map_or(body, |date| format!("last-modified: {date}")))
    })
    .await
}

/// The years of the dates in an answer, in the forms of RFC 3339 and of `Last-Modified`.
fn years_in(answer: &str) -> Vec<i32> {
    let bytes = answer.as_bytes();
    let is_date = |&at: &usize| matches!(bytes[at + 4..], [b'-', _, _, b'-', _, _, b'T', ..]);
    let in_body = (0..bytes.len().saturating_sub(4)).filter(is_date).map(|at| &answer[at..at + 4]);
    let in_head = answer.lines().filter_map(|it| it.strip_prefix("last-modified: "));
    in_body.chain(in_head.map(|date| &date[12..16])).map(|it| it.parse().unwrap()).collect()
}

#[tokio::test]
async fn no_answer_has_a_date_from_the_future_beside_a_fast_clock_or_after_it() {
    let (mut cluster, clocks) = start(1).await;
    cluster.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    clocks.put_in_doubt(&mut cluster, 800 * DAY_S).await;
    let [film, copy] = ["film", "copy"].map(|key| format!("{BUCKET}/{key}"));
    for request in
        ["PUT new", "POST shardwright/log", &format!("DELETE {film}"), &format!("PUT {film}")]
    {
        answer_to(&cluster, request, &[]).await;
    }
    let begun = answer_to(&cluster, &format!("POST {film}?uploads"), &[]).await;
    let id = begun.split_once("<UploadId>").unwrap().1.split_once('<').unwrap().0;
    answer_to(&cluster, &format!("PUT {film}?partNumber=1&uploadId={id}"), &[]).await;

    for is_mended in [false, true] {
        if is_mended {
            clocks.set(0, 0);
            cluster.start(&[2]);
            cluster.recovered().await;
        }
        let source = format!("x-amz-copy-source: {film}");
        let mut answers = vec![answer_to(&cluster, &format!("PUT {copy}"), &[&source]).await];
        let listings = ["", "?versions", "?uploads"].map(|query| format!("{BUCKET}{query}"));
        let others = [
            "",
            &film,
            &format!("{film}?uploadId={id}"),
            "shardwright/log",
            "shardwright/log?op=append",
        ];
        for path in listings.iter().map(String::as_str).chain(others) {
            answers.push(answer_to(&cluster, &format!("GET {path}"), &[]).await);
        }
        let this_year: i32 = httpdate::fmt_http_date(SystemTime::now())[12..16].parse().unwrap();
        for answer in answers {
            let years = years_in(&answer);
            let are_right = years.iter().all(|year| (this_year - 1..=this_year).contains(year));
            assert!(!years.is_empty() && are_right, "{answer}");
        }
    }
}

#[tokio::test]
async fn an_overwrite_is_modified_while_the_time_is_in_doubt_and_afterwards() {
    let try_with = async |shift_s: i64| {
        let (mut cluster, clocks) = start(1).await;
        let token = issue_token(&cluster, 0, None).await;
        let (at, mut held) = (cluster.endpoint(1).to_owned(), Vec::<String>::new());
        for step in 0..5 {
            match step {
                1 => clocks.put_in_doubt(&mut cluster, shift_s).await,
                3 => clocks.set(0, 0),
                _ => {}
            }
            assert_eq!(send(&at, &token, "PUT", "film", &[]).await, 200);
            for date in &held {
                let [modified, unmodified] =
                    ["Modified", "Unmodified"].map(|word| format!("If-{word}-Since: {date}"));
                assert_eq!(send(&at, &token, "GET", "film", &[&modified]).await, 200);
                assert_eq!(send(&at, &token, "GET", "film", &[&unmodified]).await, 412);
            }
            let head = answer_to(&cluster, &format!("GET {BUCKET}/live/film"), &[]).await;
            let date = head.lines().find_map(|it| it.strip_prefix("last-modified: ")).unwrap();
            let shown = httpdate::parse_http_date(date).unwrap();
            assert!(shown < SystemTime::now() + Duration::from_secs(2), "{date}");
            held.extend([date.to_owned(), httpdate::fmt_http_date(SystemTime::now())]);
            sleep(Duration::from_secs(2)).await;
        }
    };
    tokio::join!(try_with(400 * DAY_S), try_with(-400 * DAY_S));
}

#[tokio::test]
async fn no_credential_is_listed_with_a_date_from_the_future_beside_a_fast_clock() {
    let (mut cluster, clocks) = start(1).await;
    clocks.put_in_doubt(&mut cluster, 400 * DAY_S).await;
    let id = issue_token(&cluster, 1, None).await.id;
    for at in [0, 1] {
        let listed = eventually("a list", async || Ok(cluster.at(at).credentials().await?)).await;
        let created_ms = listed.iter().find(|it| it.id == id).unwrap().created_ms.unwrap();
        let created = UNIX_EPOCH + Duration::from_millis(created_ms);
        assert!(created < SystemTime::now() + Duration::from_secs(2), "{created:?}");
    }
}

/// Writes a key, and returns the date that is then shown for it.
async fn date_of_new_value(cluster: &Cluster) -> SystemTime {
    answer_to(cluster, &format!("PUT {BUCKET}/film"), &[]).await;
    let head = answer_to(cluster, &format!("GET {BUCKET}/film"), &[]).await;
    httpdate::parse_http_date(head.strip_prefix("last-modified: ").unwrap()).unwrap()
}

#[tokio::test]
async fn a_leader_that_was_paused_just_before_dates_no_write_early() {
    let (mut cluster, _clocks) = start(1).await;
    let leader = cluster.leader().await;
    let others = cluster.all_but(&[leader]);
    // The leader's last pings wait for them, and one of them takes over as soon as it has read those.
    cluster.pause(&others);
    sleep(Duration::from_secs(10)).await;
    cluster.resume(&others);
    let sent = SystemTime::now();
    let early = sent.duration_since(date_of_new_value(&cluster).await).unwrap_or_default();
    assert!(early < Duration::from_secs(3), "it is dated {early:?} early");
}

#[tokio::test]
async fn an_overwrite_shows_a_later_date_beside_a_slow_clock() {
    let (mut cluster, clocks) = start(1).await;
    let first = date_of_new_value(&cluster).await;
    tokio::join!(clocks.put_in_doubt(&mut cluster, -DAY_S), sleep(Duration::from_secs(5)));
    let later = date_of_new_value(&cluster).await.duration_since(first).unwrap();
    assert!(later >= Duration::from_secs(3), "the date has stood still: it is {later:?} later");
    let sent = SystemTime::now();
    let early = sent.duration_since(date_of_new_value(&cluster).await).unwrap_or_default();
    assert!(early < Duration::from_secs(3), "it is dated {early:?} early");
}

#[tokio::test]
async fn no_date_is_early_beside_a_clock_that_is_slow_by_less_than_an_outage() {
    let (mut cluster, clocks) = start(1).await;
    date_of_new_value(&cluster).await;
    tokio::join!(clocks.put_in_doubt(&mut cluster, -6), sleep(Duration::from_secs(6)));
    let sent = SystemTime::now();
    let early = sent.duration_since(date_of_new_value(&cluster).await).unwrap_or_default();
    let verdict = async {
        ensure!(early < Duration::from_secs(3), "it is dated early, by {early:?}");
        Ok(())
    };
    expect_failure("slow-clock-after-an-outage", "it is dated early", verdict.await);
}
