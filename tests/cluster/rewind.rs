//! Undoing a mistake with the commands: `bucket rewind`, and single versions.

use std::cmp::Ordering;
use std::convert::identity;
use std::process::Command;
use std::sync::OnceLock;
use std::time::Instant;

use md5::{Digest, Md5};
use shardwright_api::TAGS_HEADER;
use shardwright_client::{Condition, LogLine, LogQuery, Position, Versioning};

use crate::harness::{
    BUCKET, Cluster, MIB, Process, Value, eventually, fails, run, shardwright, succeeds,
};
use crate::mirror::proxy::{serve, withholding};
use crate::mirror::{assert_holds, put, value};

/// In the arguments, `B` stands for the bucket.
fn command(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = shardwright(&arguments.replace('B', BUCKET));
    command.arg("--cluster").arg(cluster.site.dir());
    command
}

fn rewind(cluster: &Cluster, position: Position, flags: &str) -> Command {
    command(cluster, &format!("bucket rewind B/a/ --to-position {position} {flags}"))
}

/// Puts the same bytes every time.
pub async fn put_tagged(cluster: &Cluster, key: &str, tags: &str) {
    let headers = serde_json::from_value(serde_json::json!({ TAGS_HEADER: [tags] })).unwrap();
    let (client, value) = (cluster.client(), ("value".into(), Md5::digest("value").into()));
    client.put_with_metadata(BUCKET, key, value, &headers, Condition::Always).await.unwrap();
}

#[tokio::test]
async fn a_prefix_goes_back_to_a_position_and_forward_again_to_a_time() {
    let cluster = &Cluster::new(1).await;
    let client = cluster.client();
    put(cluster, "a/null", "0").await;
    assert!(fails(&mut rewind(cluster, 1, "--yes")).await.contains("does not keep old versions"));
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(cluster, "a/changed a/deleted a/revived outside", "1").await;
    let before = client.delete(BUCKET, "a/revived").await.unwrap().unwrap();
    let doomed = succeeds(&mut command(cluster, "rm -r B/a --dry-run")).await;
    assert!(doomed.contains("/a/null\n") && doomed.contains("would delete 3 objects"), "{doomed}");
    assert_eq!(client.log_end().await.unwrap(), before);
    succeeds(&mut command(cluster, "rm -r B/a")).await;
    put(cluster, "a/changed a/revived a/new outside", "2").await;
    let after = client.log_end().await.unwrap();
    let time = client.read_log(LogQuery::from(after)).await.unwrap().remove(0).time.unwrap();

    let preview = succeeds(&mut rewind(cluster, before, "")).await;
    assert!(preview.contains("would restore 3 objects (3 B) and delete 2"), "{preview}");
    assert!(fails(&mut rewind(cluster, after + 1, "--yes")).await.contains("no position"));
    assert_eq!(client.log_end().await.unwrap(), after);
    // The cluster's time must have moved on before the next change.
    while client.read_log(LogQuery::from(client.append("").await.unwrap())).await.unwrap()[0]
        .time
        .as_ref()
        <= Some(&time)
    {}
    succeeds(&mut rewind(cluster, before, "--yes")).await;
    assert_holds(cluster, "a/null=0 a/changed=1 a/deleted=1 a/revived a/new outside=2").await;
    assert!(
        succeeds(&mut rewind(cluster, before, "--yes"))
            .await
            .contains("restored 0 objects (0 B) and deleted 0")
    );

    succeeds(&mut command(cluster, &format!("bucket rewind B --to-time {time} --yes"))).await;
    assert_holds(cluster, "a/null a/changed=2 a/deleted a/revived=2 a/new=2 outside=2").await;
}

#[tokio::test]
async fn no_older_version_passes_for_one_that_was_not_kept() {
    let cluster = &Cluster::new(1).await;
    let client = cluster.client();
    put(cluster, "a/overwritten a/deleted", "0").await;
    let unversioned = client.log_end().await.unwrap();
    put(cluster, "a/overwritten", "1").await;
    client.delete(BUCKET, "a/deleted").await.unwrap();
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(cluster, "a/removed a/sound", "1").await;
    let second = client.put(BUCKET, "a/removed", "2").await.unwrap().position.unwrap();
    put(cluster, "a/removed a/sound", "3").await;
    assert!(
        succeeds(&mut command(cluster, "ls B --versions"))
            .await
            .contains(&format!("  {second:<19}  a/removed"))
    );
    assert_eq!(
        succeeds(&mut command(cluster, &format!("get B/a/removed --version-id {second}"))).await,
        "2"
    );
    let mut remove = command(cluster, &format!("rm B/a/removed --version-id {second}"));
    succeeds(&mut remove).await;
    assert!(fails(&mut remove).await.contains("no such version"));

    for (position, keys) in [(unversioned, &["overwritten", "deleted"][..]), (second, &["removed"])]
    {
        let (status, missing, _) = run(&mut rewind(cluster, position, "--yes")).await;
        assert!(!status.success() && keys.iter().all(|key| missing.contains(key)), "{missing}");
        assert_eq!(missing.lines().count(), keys.len(), "{missing}");
    }
    assert_holds(cluster, "a/removed=3 a/sound=3").await;
    succeeds(&mut rewind(cluster, second, "--yes --allow-missing")).await;
    assert_holds(cluster, "a/removed=3 a/sound=1").await;

    client.trim(second + 2).await.unwrap();
    assert!(fails(&mut rewind(cluster, second, "--yes")).await.contains("--allow-missing"));
}

#[tokio::test]
async fn a_key_that_was_deleted_while_versioning_was_suspended_holds_up_no_rewind() {
    let cluster = &Cluster::new(1).await;
    let client = cluster.client();
    put(cluster, "a/early a/late a/other", "0").await;
    client.set_versioning(BUCKET, Versioning::Suspended).await.unwrap();
    let position = client.delete(BUCKET, "a/early").await.unwrap().unwrap();
    client.delete(BUCKET, "a/late").await.unwrap();
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(cluster, "a/early a/late a/other", "1").await;

    let said = succeeds(&mut rewind(cluster, position, "--yes --allow-missing")).await;
    assert!(said.contains("a/late: its version") && !said.contains("a/early"), "{said}");
    assert_holds(cluster, "a/early a/late=1 a/other=0").await;

    client.trim(client.log_end().await.unwrap() + 1).await.unwrap();
    succeeds(&mut rewind(cluster, position, "--yes --allow-missing")).await;
    assert_holds(cluster, "a/early a/late=1 a/other=0").await;
}

#[tokio::test]
async fn an_upload_in_parts_comes_back_with_its_etag_and_tags_and_is_copied_once() {
    let cluster = &Cluster::new(1).await;
    let (client, value) = (cluster.client(), Value::fresh(10 * MIB + 1).bytes());
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    let tags = serde_json::from_value(serde_json::json!({ TAGS_HEADER: ["keep=yes"] })).unwrap();
    let upload = client.begin_upload_with_metadata(BUCKET, "a/film", &tags).await.unwrap();
    let mut parts = Vec::new();
    for (range, number) in [0..5 * MIB + 1, 5 * MIB + 1..value.len(), 0..0].into_iter().zip(1..) {
        parts.push(client.put_part(&upload, 2 * number, value.slice(range)).await.unwrap());
    }
    let written = client.complete_upload(&upload, &parts, Condition::Always).await.unwrap();
    client.delete(BUCKET, "a/film").await.unwrap();

    let mut rewind = rewind(cluster, written.position.unwrap(), "--yes");
    succeeds(&mut rewind).await;
    assert!(client.get(BUCKET, "a/film").await.unwrap().unwrap().bytes == value);
    let (info, headers) = client.head_with_metadata(BUCKET, "a/film").await.unwrap().unwrap();
    assert_eq!((info.etag, headers.get(TAGS_HEADER)), (written.etag, Some("keep=yes")));
    assert!(succeeds(&mut rewind).await.contains("restored 0 objects"));
}

#[tokio::test]
async fn a_version_comes_back_with_its_tags_even_if_nothing_else_differs() {
    let cluster = &Cluster::new(1).await;
    let client = cluster.client();
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put_tagged(cluster, "a/1", "keep=yes").await;
    put_tagged(cluster, "a/1", "keep=no").await;
    let id = client.list_all_versions(BUCKET, "").await.unwrap().pop().unwrap().version_id;
    let headers = async || client.head_with_metadata(BUCKET, "a/1").await.unwrap().unwrap().1;

    succeeds(&mut rewind(cluster, id.parse().unwrap(), "--yes")).await;
    assert_eq!(headers().await.get(TAGS_HEADER), Some("keep=yes"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rewind_outlasts_an_unanswered_write_which_then_replaces_nothing() {
    let cluster = &Cluster::new(1).await;
    cluster.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(cluster, "a/changed", "1").await;
    let position = cluster.client().log_end().await.unwrap();
    for method in ["PUT", "DELETE"] {
        put(cluster, "a/changed a/new", "2").await;
        let (proxy, mut withheld) = withholding(cluster, method.into(), identity).await;
        let mut rewind = rewind(cluster, position, &format!("--yes --endpoints {proxy}"));
        let unanswered = async { withheld.recv().await.unwrap().request };
        let (_, late) = tokio::join!(succeeds(&mut rewind), unanswered);
        assert_holds(cluster, "a/changed=1 a/new").await;

        put(cluster, "a/changed a/new", "3").await;
        late.send(cluster.endpoint(0)).await;
        assert_holds(cluster, "a/changed=3 a/new=3").await;
    }
}

async fn versioned() -> Cluster {
    let cluster = Cluster::new(1).await;
    cluster.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_whose_version_goes_while_the_plan_is_made_or_before_a_trim_is_not_deleted() {
    let cluster = &versioned().await;
    let client = cluster.client();
    put(cluster, "a/sound a/film", "1").await;
    let position = client.log_end().await.unwrap();
    put(cluster, "a/sound a/film a/new", "2").await;
    let (proxy, mut withheld) =
        withholding(cluster, format!("GET /{BUCKET}?encoding-type"), identity).await;
    let mut racing =
        rewind(cluster, position, &format!("--yes --allow-missing --endpoints {proxy}"));
    let remove_before_listing = async {
        let listing = withheld.recv().await.unwrap();
        client.delete_version(BUCKET, "a/film", &position.to_string(), false).await.unwrap();
        _ = listing.answer.send(listing.request.send(cluster.endpoint(0)).await);
    };
    let (said, ()) = tokio::join!(succeeds(&mut racing), remove_before_listing);
    assert!(said.contains("a/film: its version"), "{said}");
    assert_holds(cluster, "a/sound=1 a/film=2 a/new").await;

    put(cluster, "a/sound", "3").await;
    client.trim(client.log_end().await.unwrap()).await.unwrap();
    let said = succeeds(&mut rewind(cluster, position, "--yes --allow-missing")).await;
    assert!(said.contains("a/film: its version"), "{said}");
    assert_holds(cluster, "a/sound=1 a/film=2").await;
}

#[tokio::test]
async fn a_rewind_of_a_directory_leaves_those_that_only_start_like_it() {
    let cluster = &versioned().await;
    put(cluster, "ch1 ch1/a ch10/a", "1").await;
    let position = cluster.client().log_end().await.unwrap();
    put(cluster, "ch1 ch1/a ch10/a", "2").await;
    let rewind =
        |name| command(cluster, &format!("bucket rewind {name} --to-position {position} --yes"));
    assert!(fails(&mut rewind("B/ch")).await.contains("add --prefix"));
    succeeds(&mut rewind("B/ch1")).await;
    assert_holds(cluster, "ch1=1 ch1/a=1 ch10/a=2").await;
    succeeds(&mut rewind("B/ch --prefix")).await;
    assert_holds(cluster, "ch10/a=1").await;
}

#[tokio::test]
async fn a_rewind_that_a_closed_pipe_stops_does_not_succeed() {
    let cluster = &versioned().await;
    let position = cluster.client().log_end().await.unwrap();
    put(cluster, "a/new", "1").await;
    let (_, closed) = std::io::pipe().unwrap();
    let status = Process::spawn(rewind(cluster, position, "--yes").stdout(closed)).exit().await;
    assert_holds(cluster, if status.success() { "a/new" } else { "a/new=1" }).await;
    succeeds(&mut rewind(cluster, position, "--yes")).await;
    assert_holds(cluster, "a/new").await;
}

/// The proxy makes the lines of another bucket look like expiries, whose scan was long ago.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_early_times_of_expiries_do_not_mislead_a_rewind_to_a_time() {
    let cluster = &versioned().await;
    let client = cluster.client();
    client.create_bucket("brief").await.unwrap();
    put(cluster, "a/film", "1").await;
    let time_at =
        async |at| client.read_log(LogQuery::from(at)).await.unwrap().remove(0).time.unwrap();
    let time = time_at(client.log_end().await.unwrap()).await;
    while time_at(client.append("").await.unwrap()).await <= time {}
    let mistake = client.delete(BUCKET, "a/film").await.unwrap().unwrap();
    for _ in 0..2 * mistake {
        client.put("brief", "segment", "").await.unwrap();
    }
    let mut lines = client.read_log(LogQuery::from(1)).await.unwrap();
    for line in lines.iter_mut().filter(|line| line.position > mistake) {
        (line.time, line.cause) = (Some("2001-01-01T00:00:00.000Z".into()), Some("expiry".into()));
    }
    let said = succeeds(&mut rewind_by_log(cluster, lines, &time).await).await;
    assert!(said.contains("would restore 1 objects"), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lines_that_a_fast_clock_dated_do_not_take_a_rewind_too_far() {
    let cluster = &versioned().await;
    let client = cluster.client();
    put(cluster, &["a/film"; 20].join(" "), "0").await;
    put(cluster, "a/film", "1").await;
    let good = client.log_end().await.unwrap();
    put(cluster, "a/film", "2").await;
    let lines = client.read_log(LogQuery::from(1)).await.unwrap();
    let rewind = async |[before, of_good, after]: [u32; 3]| {
        let mut lines = lines.clone();
        for line in &mut lines {
            let year = match line.position.cmp(&good) {
                Ordering::Less => before,
                Ordering::Equal => of_good,
                Ordering::Greater => after,
            };
            line.time = Some(format!("{year}-01-01T00:00:00.000Z"));
        }
        let mut command = rewind_by_log(cluster, lines, "2002-01-01T00:00:00Z").await;
        command.arg("--yes");
        command
    };
    for years in [[2001, 2009, 2003], [2001, 2999, 2999]] {
        let said = fails(&mut rewind(years).await).await;
        assert!(said.contains("a clock was wrong"), "{said}");
    }
    assert_holds(cluster, "a/film=2").await;
    succeeds(&mut rewind([2009, 2001, 2003]).await).await;
    assert_holds(cluster, "a/film=1").await;
}

/// A rewind to a time, which is shown these lines as the log.
async fn rewind_by_log(cluster: &Cluster, lines: Vec<LogLine>, time: &str) -> Command {
    let server = cluster.endpoint(0).to_owned();
    let proxy = serve(move |request| {
        let query = request.head.strip_prefix("GET /shardwright/log?from=");
        let from =
            query.map(|rest| rest.split(['&', ' ']).next().unwrap().parse::<usize>().unwrap());
        let json = |line| serde_json::to_string(line).unwrap() + "\n";
        let (page, server) = (
            from.map(|from| String::from_iter(lines.iter().skip(from - 1).map(json))),
            server.clone(),
        );
        async move {
            let Some(page) = page else { return request.send(&server).await };
            format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{page}").into()
        }
    });
    command(cluster, &format!("bucket rewind B --to-time {time} --endpoints {}", proxy.await))
}

/// One request's own retries end after 12 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rewind_outlasts_servers_that_tell_it_to_slow_down() {
    let cluster = &versioned().await;
    put(cluster, "a/film", "1").await;
    let position = cluster.client().log_end().await.unwrap();
    put(cluster, "a/film", "2").await;
    let (server, first) = (cluster.endpoint(0).to_owned(), OnceLock::new());
    let proxy = serve(move |request| {
        let is_busy = request.head.starts_with("PUT")
            && first.get_or_init(Instant::now).elapsed().as_secs() < 15;
        let server = server.clone();
        async move {
            let busy =
                "HTTP/1.1 503 No\r\nconnection: close\r\n\r\n<Error><Code>SlowDown</Code></Error>";
            if is_busy { busy.into() } else { request.send(&server).await }
        }
    });
    succeeds(&mut rewind(cluster, position, &format!("--yes --endpoints {}", proxy.await))).await;
    assert_holds(cluster, "a/film=1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rewind_outlasts_a_copy_that_fails_after_its_status() {
    let cluster = &versioned().await;
    put(cluster, "a/film", "1").await;
    let position = cluster.client().log_end().await.unwrap();
    for code in ["ServiceUnavailable", "SlowDown", "PreconditionFailed"] {
        put(cluster, "a/film", "2").await;
        let (proxy, mut withheld) = withholding(cluster, "PUT".into(), identity).await;
        let mut rewind = rewind(cluster, position, &format!("--yes --endpoints {proxy}"));
        let body = format!("<?xml version=\"1.0\"?> <Error><Code>{code}</Code></Error>");
        let answer = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}");
        let fail = async { _ = withheld.recv().await.unwrap().answer.send(answer.into()) };
        tokio::join!(succeeds(&mut rewind), fail);
        assert_holds(cluster, "a/film=1").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resumed_rewind_names_the_position_that_undoes_all_of_it() {
    let cluster = &versioned().await;
    let client = cluster.client();
    put(cluster, "a/changed", "1").await;
    let position = client.log_end().await.unwrap();
    put(cluster, "a/changed a/new", "2").await;
    let undo = format!("rewind to position {}\n", client.log_end().await.unwrap());
    let deletes = format!("DELETE /{BUCKET}/a/new");
    let (proxy, mut withheld) = withholding(cluster, deletes, identity).await;
    let mut first = rewind(cluster, position, &format!("--yes --endpoints {proxy}"));
    let first = Process::logged(&mut first, &cluster.site.path("rewind.log"));
    let _delete = withheld.recv().await.unwrap();
    eventually("the other key to be rewound", async || {
        anyhow::ensure!(value(cluster, "a/changed").await.unwrap() == "1");
        Ok(())
    })
    .await;
    drop(first);

    let said = succeeds(&mut rewind(cluster, position, "--yes")).await;
    assert!(said.contains(&undo), "{said}");
    assert_holds(cluster, "a/changed=1 a/new").await;
    assert!(client.unfinished(BUCKET, "").await.unwrap().is_empty());
    assert!(!succeeds(&mut rewind(cluster, position, "--yes")).await.contains(&undo));
}
