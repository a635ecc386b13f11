//! Unusual keys, conditions and files get the right answer, or a refusal that changes nothing.

use std::fs;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::process::Command;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::harness::{BUCKET, Cluster, Process, Request, Shim, fails, shardwright, succeeds};

fn request(cluster: &Cluster, method: &str, rest: &str) -> Request {
    Request::new(method, &format!("http://{}/{BUCKET}{rest}", cluster.endpoint(0)))
}

async fn ask(cluster: &Cluster, method: &str, rest: &str) -> String {
    let (status, body) = request(cluster, method, rest).signed(&cluster.credentials()).send().await;
    assert_eq!(status, 200, "{rest}: {body}");
    body
}

/// The text of each element with this name.
fn texts<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    let after_tags = xml.split(&format!("<{name}>")).skip(1).collect::<Vec<_>>();
    after_tags.into_iter().map(|rest| rest.split('<').next().unwrap()).collect()
}

fn client(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = shardwright(arguments);
    command.current_dir(cluster.site.dir()).arg("--cluster").arg(cluster.site.dir());
    command
}

#[tokio::test]
async fn a_carriage_return_in_a_key_is_written_so_that_an_xml_parser_keeps_it() {
    let cluster = Cluster::new(1).await;
    cluster.client().put(BUCKET, "Icon\r", "").await.unwrap();
    let begun = ask(&cluster, "POST", "/Icon%0D?uploads").await;
    assert_eq!(texts(&begun, "Key"), ["Icon&#13;"]);
    for listing in ["", "?list-type=2", "?versions", "?uploads"] {
        assert_eq!(texts(&ask(&cluster, "GET", listing).await, "Key"), ["Icon&#13;"], "{listing}");
    }
}

#[tokio::test]
async fn uploads_whose_keys_have_zero_bytes_are_listed_in_order_in_pages_of_any_size() {
    let cluster = Cluster::new(1).await;
    let keys = ["a", "a", "a%00", "a%00%00", "a%00b", "a%00b%00", "a%01", "b"];
    for key in keys.iter().rev() {
        ask(&cluster, "POST", &format!("/{key}?uploads")).await;
    }
    let cases: [(&str, &[&str]); 5] = [
        ("prefix=", &keys),
        ("prefix=a%00", &keys[2..6]),
        ("prefix=a%00b", &keys[4..6]),
        ("delimiter=%00", &["a", "a", "a%01", "b"]),
        ("delimiter=b", &["a", "a", "a%00", "a%00%00", "a%01"]),
    ];
    for ((filter, expected), limit) in cases.iter().flat_map(|it| [1, 2, 100].map(|n| (it, n))) {
        let (mut found, mut markers) = (Vec::new(), String::new());
        loop {
            let query = format!("?uploads&encoding-type=url&max-uploads={limit}&{filter}{markers}");
            let page = ask(&cluster, "GET", &query).await;
            found.extend(texts(&page, "Key").into_iter().map(str::to_owned));
            let [key] = texts(&page, "NextKeyMarker")[..] else { break };
            let upload = texts(&page, "NextUploadIdMarker").concat();
            markers = format!("&key-marker={key}&upload-id-marker={upload}");
        }
        assert_eq!(found, *expected, "{filter} in pages of {limit}");
    }
    let after_a = ask(&cluster, "GET", "?uploads&encoding-type=url&key-marker=a").await;
    assert_eq!(texts(&after_a, "Key"), keys[2..]);
}

#[tokio::test]
async fn a_write_whose_if_none_match_does_not_parse_is_refused() {
    let cluster = Cluster::new(1).await;
    cluster.client().put(BUCKET, "key", "old").await.unwrap();
    let write = async |method, tags: &str| {
        let request = request(&cluster, method, "/key").header(&format!("If-None-Match: {tags}"));
        request.signed(&cluster.credentials()).chunked("").send().await.0
    };
    for tags in ["\"*\"", "'*'", "*, \"x\"", "", "\"\"", "W/*", "true"] {
        assert_eq!([write("PUT", tags).await, write("DELETE", tags).await], [400; 2], "{tags}");
    }
    assert_eq!(cluster.client().get(BUCKET, "key").await.unwrap().unwrap().bytes, "old");
    assert_eq!(write("PUT", "\"another-stores-tag\"").await, 200);
    assert_eq!(write("PUT", "unquoted").await, 200);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn put_stores_the_contents_of_a_file_whose_size_says_nothing() {
    let cluster = Cluster::new(1).await;
    for path in ["/proc/version", "/dev/null"] {
        succeeds(&mut client(&cluster, &format!("put {BUCKET}/key {path}"))).await;
        let stored = cluster.client().get(BUCKET, "key").await.unwrap().unwrap();
        assert_eq!(stored.bytes, fs::read(path).unwrap());
    }
}

#[tokio::test]
async fn a_get_through_a_link_replaces_its_target_only_if_it_succeeds() {
    let cluster = Cluster::new(1).await;
    let (target, link) = (cluster.site.path("target"), cluster.site.path("link"));
    fs::write(&target, "precious").unwrap();
    symlink("target", &link).unwrap();

    // This server sends half of a value, and then says that it has gone.
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let broken = listener.local_addr().unwrap();
    tokio::spawn(async move {
        let mut answer = "HTTP/1.1 200 OK\r\ncontent-length: 8\r\n\r\nhalf";
        while let Ok((mut client, _)) = listener.accept().await {
            _ = client.read(&mut [0; 4096]).await;
            _ = client.write_all(answer.as_bytes()).await;
            answer = "HTTP/1.1 404 Not Found\r\ncontent-length: 37\r\n\r\n\
                <Error><Code>NoSuchKey</Code></Error>";
        }
    });
    let get = format!("get {BUCKET}/key link");
    let complaint = fails(&mut client(&cluster, &format!("{get} --endpoints {broken}"))).await;
    assert!(complaint.contains("changed"), "{complaint}");
    assert_eq!(fs::read_to_string(&target).unwrap(), "precious");

    cluster.client().put(BUCKET, "key", "new").await.unwrap();
    succeeds(&mut client(&cluster, &get)).await;
    assert!(link.is_symlink() && fs::read_to_string(&target).unwrap() == "new");
    let printed = succeeds(&mut client(&cluster, &format!("get {BUCKET}/key /dev/stdout"))).await;
    assert_eq!(printed, "new");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_get_fails_if_its_file_cannot_be_made_durable() {
    let cluster = Cluster::new(1).await;
    cluster.client().put(BUCKET, "key", "new").await.unwrap();
    let (file, fault) = (cluster.site.path("file"), cluster.site.path("fail-sync"));
    fs::write(&file, "old").unwrap();
    symlink(cluster.site.dir().canonicalize().unwrap(), &fault).unwrap();
    let mut get = client(&cluster, &format!("get {BUCKET}/key file"));
    Shim::new(&cluster).await.preload(&mut get, 0);
    let complaint = fails(get.env("SHIM_ERRORS", "1").env("SHIM_FAIL_SYNC", fault)).await;
    assert!(complaint.contains("cannot write file"), "{complaint}");
    assert_eq!(fs::read_to_string(file).unwrap(), "old");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_get_into_a_named_pipe_fails_if_its_reader_goes_away() {
    let cluster = Cluster::new(1).await;
    // More than a pipe holds.
    cluster.client().put(BUCKET, "key", vec![7; 2 << 20]).await.unwrap();
    let pipe = cluster.site.path("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    std::thread::spawn(move || drop(fs::File::open(pipe)));
    let complaint = fails(&mut client(&cluster, &format!("get {BUCKET}/key pipe"))).await;
    assert!(complaint.contains("did not get it all"), "{complaint}");
}

#[tokio::test]
async fn a_value_or_a_secret_that_nobody_reads_is_a_failure_but_a_listing_is_none() {
    let cluster = Cluster::new(1).await;
    let written = cluster.client().put(BUCKET, "key", "frames").await.unwrap();
    for (arguments, code) in [
        (format!("get {BUCKET}/key"), 1),
        (format!("log get {}", written.position.unwrap()), 1),
        ("key create --right read".into(), 1),
        (format!("ls {BUCKET}"), 0),
    ] {
        // Unlike a pipe, this is closed even if another test's child has inherited its other end.
        let (output, _other_end) = UnixStream::pair().unwrap();
        output.shutdown(Shutdown::Write).unwrap();
        let mut command = client(&cluster, &arguments);
        let status = Process::spawn(command.stdout(OwnedFd::from(output))).exit().await;
        assert_eq!(status.code(), Some(code), "{arguments}");
    }
}

#[tokio::test]
async fn rm_of_an_empty_key_leaves_the_bucket_alone() {
    let cluster = Cluster::new(1).await;
    assert!(fails(&mut client(&cluster, &format!("rm {BUCKET}/"))).await.contains("no key"));
    succeeds(&mut client(&cluster, &format!("rm -r {BUCKET}/"))).await;
    succeeds(&mut client(&cluster, &format!("rm {BUCKET}"))).await;
    assert!(!cluster.client().has_bucket(BUCKET).await.unwrap());
}

#[tokio::test]
async fn opening_a_prefix_of_a_public_bucket_closes_the_rest() {
    let cluster = Cluster::new(1).await;
    let publish = request(&cluster, "PUT", "?acl").header("x-amz-acl: public-read");
    assert_eq!(publish.signed(&cluster.credentials()).send().await.0, 200);
    for key in ["live/a", "secret"] {
        cluster.client().put(BUCKET, key, "frames").await.unwrap();
    }
    succeeds(&mut client(&cluster, &format!("bucket open {BUCKET} --prefix live/"))).await;
    for (rest, status) in [("/live/a", 200), ("/secret", 403), ("", 403)] {
        assert_eq!(request(&cluster, "GET", rest).send().await.0, status, "{rest}");
    }
}
