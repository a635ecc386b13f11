//! A key means the same in every field of every request and answer.

use super::ask;
use crate::harness::{BUCKET, Cluster};

/// Each is what a careless decoding or encoding would make of another.
const NAMES: [&str; 14] = [
    "a b",
    "a+b",
    "a%20b",
    "a%2Bb",
    "a%",
    "a&b=c",
    "a&amp;<b>",
    "a?versionId=null",
    "a#b",
    " a ",
    "é\u{85}😀",
    "a\r\n\tb",
    "a\u{1}",
    "a\u{ffff}",
];

/// As a form does it, with a plus for a space.
fn encoded(name: &str) -> String {
    form_urlencoded::byte_serialize(name.as_bytes()).collect()
}

fn in_url(name: &str) -> String {
    encoded(name).replace('+', "%20")
}

/// What a client makes of fields that it decodes.
fn decoded(texts: Vec<&str>) -> Vec<String> {
    let decode = |text: &str| {
        let text = text.replace("&lt;", "<").replace("&gt;", ">").replace("&amp;", "%26");
        form_urlencoded::parse(format!("={text}").as_bytes()).next().unwrap().1.into_owned()
    };
    texts.into_iter().map(decode).collect()
}

#[tokio::test]
async fn a_copy_reads_the_source_that_was_meant_however_its_spaces_are_written() {
    let cluster = &Cluster::new(1).await;
    for name in NAMES {
        cluster.client().put(BUCKET, name, name).await.unwrap();
    }
    let begun = ask(cluster, "POST /copy?uploads", &[], "").await;
    let put_part = format!("PUT /copy?partNumber=1&uploadId={}", begun.texts("UploadId")[0]);
    for name in NAMES {
        let etag = cluster.client().head(BUCKET, name).await.unwrap().unwrap().etag;
        for source in [encoded(name), in_url(name), encoded(name) + "?versionId=null"] {
            let source = format!("x-amz-copy-source: {BUCKET}/{source}");
            ask(cluster, "PUT /copy", &[&source], "").await.expect(200);
            assert_eq!(ask(cluster, "GET /copy", &[], "").await.body(), name, "{source}");
            let part = ask(cluster, &put_part, &[&source], "").await.expect(200);
            assert!(part.texts("ETag")[0].contains(&etag), "{source}");
        }
    }
}

#[tokio::test]
async fn every_name_in_every_encoded_listing_decodes_to_itself() {
    let cluster = &Cluster::new(1).await;
    for name in NAMES {
        let prefix = format!("{name}/");
        let keys = ["1".into(), "2".into(), format!("3{name}"), "4".into()]
            .map(|end| prefix.clone() + &end);
        for key in &keys {
            cluster.client().put(BUCKET, key, "").await.unwrap();
            ask(cluster, &format!("POST /{}?uploads", in_url(key).replace("%2F", "/")), &[], "")
                .await
                .expect(200);
        }
        for (listing, after, echo, next) in [
            ("max-keys=2", "marker", "Marker", Some("NextMarker")),
            ("list-type=2&max-keys=2", "start-after", "StartAfter", None),
            ("versions&max-keys=2", "key-marker", "KeyMarker", Some("NextKeyMarker")),
            ("uploads&max-uploads=2", "key-marker", "KeyMarker", Some("NextKeyMarker")),
        ] {
            let [under, by, from] = [&prefix, name, &keys[0]].map(in_url);
            let query = format!("encoding-type=url&prefix={under}&delimiter={by}&{after}={from}");
            let page = ask(cluster, &format!("GET ?{listing}&{query}"), &[], "").await.expect(200);
            assert!(!page.body().contains(['\r', '\u{1}', '\u{ffff}']), "{name:?}, {listing}");
            let mut prefixes = decoded(page.texts("Prefix"));
            prefixes.sort();
            assert_eq!(prefixes, [&*prefix, &keys[2]], "{listing}");
            assert_eq!(decoded(page.texts("Delimiter")), [name], "{listing}");
            assert_eq!(decoded(page.texts(echo)), keys[..1], "{listing}");
            assert_eq!(decoded(page.texts("Key")), keys[1..2], "{listing}");
            if let Some(next) = next {
                assert_eq!(decoded(page.texts(next)), keys[2..3], "{listing}");
            }
        }
    }
}

#[tokio::test]
async fn a_control_character_is_a_reference_in_xml_both_ways() {
    let cluster = &Cluster::new(1).await;
    cluster.client().put(BUCKET, "a\u{1}+%20", "").await.unwrap();
    assert_eq!(ask(cluster, "GET ?list-type=2", &[], "").await.texts("Key"), ["a&#1;+%20"]);
    let document = "<Delete><Object><Key>a&#1;+%20</Key></Object></Delete>";
    assert_eq!(ask(cluster, "POST ?delete", &[], document).await.texts("Key"), ["a&#1;+%20"]);
    assert_eq!(cluster.client().list_all(BUCKET, "").await.unwrap(), []);
}
