//! XML and JSON bodies are read as their authors meant them, or refused.

use shardwright_api::{LifecycleRule, Lifetime};

use crate::client::{Request, Server, request};

const ONE_DAY: &str = "<Expiration><Days>1</Days></Expiration>";
const WHOLE_BUCKET: &str = "<Filter/>";

fn lifecycle(filter: &str, expiration: &str) -> String {
    let rule = format!("<Rule><Status>Enabled</Status>{filter}{expiration}</Rule>");
    format!("<LifecycleConfiguration>{rule}</LifecycleConfiguration>")
}

fn with_prefix(prefix: &str) -> String {
    lifecycle(&format!("<Filter><Prefix>{prefix}</Prefix></Filter>"), ONE_DAY)
}

fn with_days(days: &str) -> String {
    lifecycle(WHOLE_BUCKET, &format!("<Expiration><Days>{days}</Days></Expiration>"))
}

fn stored_rule(server: &Server, document: &str) -> LifecycleRule {
    server.send(request("PUT /pail?lifecycle").body(document)).expect(200);
    server.memory.state.lock().configs["pail"].lifecycle[0].clone()
}

fn delete(content: &str) -> Request {
    request("POST /pail?delete").body(format!("<Delete>{content}</Delete>"))
}

/// Reports all the documents that get any other answer than 400 `MalformedXML`.
#[track_caller]
fn assert_malformed(line: &str, documents: &[String]) {
    let server = Server::start();
    let is_refused = |document: &&String| {
        let answer = server.send(request(line).body(document));
        answer.status == 400 && answer.elements("Code") == ["MalformedXML"]
    };
    let accepted: Vec<_> = documents.iter().filter(|document| !is_refused(document)).collect();
    assert!(accepted.is_empty(), "{line} did not refuse {accepted:#?}");
    assert!(server.position() == 1 && server.memory.state.lock().configs.is_empty());
}

#[test]
fn text_is_read_whole_however_it_is_spelled() {
    let server = Server::start();
    for (spelling, text) in [
        ("<![CDATA[tmp/]]>", "tmp/"),
        ("t<![CDATA[<m>&amp;]]>p/", "t<m>&amp;p/"),
        ("<![CDATA[]]]]><![CDATA[>]]>", "]]>"),
        ("t<!-- a comment -->m<?target data?>p/", "tmp/"),
        ("&lt;&amp;amp;&gt;&quot;&apos;", "<&amp;>\"'"),
        ("&#116;&#x6d;&#x1F3A5;&#13;&#10;", "tm\u{1F3A5}\r\n"),
        (" \ta b\n", " \ta b\n"),
    ] {
        assert_eq!(stored_rule(&server, &with_prefix(spelling)).prefix, text, "{spelling}");
    }
}

#[test]
fn a_number_is_read_whole_or_refused() {
    let server = Server::start();
    for spelling in ["30", "030", "+30", "\r\n  30\r\n", "3<!-- -->0", "3<![CDATA[0]]>", "3&#48;"] {
        let rule = stored_rule(&server, &with_days(spelling));
        assert_eq!(rule.objects, Some(Lifetime::Days(30)), "{spelling:?}");
    }
    let spellings = ["1,000", "1 000", "1.5", "1e3", "1y", "0x10", "", "-", "4294967297", "1٠"];
    assert_malformed("PUT /pail?lifecycle", &spellings.map(with_days));
}

#[test]
fn the_usual_trimmings_of_a_document_are_accepted() {
    let plain = with_prefix("é/").replace("><", ">\r\n\t<");
    let named = plain.replacen('>', " xmlns='http://s3.amazonaws.com/doc/2006-03-01/'>", 1);
    let declaration = "\u{feff}<?xml version=\"1.0\" encoding=\"utf-8\"?>";
    let document = format!("{declaration}\n<!-- before -->\n{named}\n<!-- after -->\n");
    assert_eq!(stored_rule(&Server::start(), &document).prefix, "é/");
}

#[test]
fn a_lifecycle_rule_is_not_widened_by_ignoring_part_of_it() {
    let filters = [
        "<Filter>tmp/</Filter>",
        "<Filter><![CDATA[tmp/]]></Filter>",
        "<Filter>&#116;</Filter>",
        "<Filter><And>tmp/</And></Filter>",
        "<Filter><Prefix/>tmp/</Filter>",
        "<Filter Prefix='tmp/'/>",
        "<Filter><Prefix value='tmp/'/></Filter>",
        "<Filter><prefix>tmp/</prefix></Filter>",
        "<Filter><Prefix><Prefix>tmp/</Prefix></Prefix></Filter>",
        "<Filter><Prefix>tmp/</Prefix><Prefix/></Filter>",
        "<Filter><Prefix>tmp/</Prefix></Filter><Filter/>",
    ];
    assert_malformed("PUT /pail?lifecycle", &filters.map(|filter| lifecycle(filter, ONE_DAY)));

    let whole = lifecycle(WHOLE_BUCKET, ONE_DAY);
    let documents = [
        whole.replace("<Rule>", "<Prefix>tmp/</Prefix><Rule>"),
        format!("text{whole}"),
        format!("{whole}text"),
        format!("{whole}{whole}"),
        whole.replace("</LifecycleConfiguration>", ""),
        format!("<!DOCTYPE x [<!ATTLIST Filter Prefix CDATA 'tmp/'>]>{whole}"),
        format!("<?xml version='1.0' encoding='ISO-8859-1'?>{}", with_prefix("é")),
        with_prefix("&tmp;"),
        with_prefix("a & b"),
        with_prefix("&#0;"),
        with_prefix("&#+116;"),
        with_prefix("a\rb"),
    ];
    assert_malformed("PUT /pail?lifecycle", &documents);
}

#[test]
fn delete_objects_removes_the_key_that_it_names_and_no_other() {
    let server = Server::start();
    for key in ["a", "a.tmp"] {
        server.send(request(&format!("PUT /pail/{key}")).body("x")).expect(200);
    }
    server.send(delete("<Object><Key>a<![CDATA[.tmp]]></Key></Object>")).expect(200);
    assert_eq!(server.send(request("GET /pail")).elements("Key"), ["a"]);
    for content in [
        "<Object><Key>a</Key>.tmp</Object>",
        "<Object><Key>a</Key><Key>b</Key></Object>",
        "<Object><Key>a</Key><Size>1,000</Size></Object>",
        "<Object><Key>a</Key></Object><ETag>other</ETag>",
    ] {
        server.refuses(delete(content), 400, "MalformedXML");
    }
}

#[test]
fn a_list_of_parts_is_read_whole_or_refused() {
    let part = |number| format!("<Part><PartNumber>{number}</PartNumber><ETag>e</ETag></Part>");
    let lists = [part("1,000"), part("1") + &part("2").replace("Part>", "part>"), part("1") + "2"];
    let documents =
        lists.map(|list| format!("<CompleteMultipartUpload>{list}</CompleteMultipartUpload>"));
    assert_malformed("POST /pail/a?uploadId=0000000000000001", &documents);
}

#[test]
fn cors_rules_acls_and_new_buckets_are_read_whole_or_refused() {
    let cors = |more| {
        let allowed = "<AllowedMethod>GET</AllowedMethod><AllowedOrigin>*</AllowedOrigin>";
        format!("<CORSConfiguration><CORSRule>{allowed}{more}</CORSRule></CORSConfiguration>")
    };
    let extras = ["<MaxAgeSeconds>3,600</MaxAgeSeconds>", ".example.com"];
    assert_malformed("PUT /pail?cors", &extras.map(cors));

    let server = Server::start();
    let acl = server.send(request("GET /pail?acl")).expect(200).text();
    server.send(request("PUT /pail?acl").body(&acl)).expect(200);
    let extended =
        ["<Deny/>", "public"].map(|more| acl.replace("<Grant>", &format!("{more}<Grant>")));
    assert_malformed("PUT /pail?acl", &extended);

    let bucket =
        |content| format!("<CreateBucketConfiguration>{content}</CreateBucketConfiguration>");
    assert_malformed("PUT /tub", &["mars", "<Region>mars</Region>"].map(bucket));
    let elsewhere = bucket("<LocationConstraint><![CDATA[mars]]></LocationConstraint>");
    server.refuses(request("PUT /tub").body(elsewhere), 400, "InvalidLocationConstraint");
}

#[test]
fn json_that_gives_a_field_twice_is_refused() {
    let server = Server::start();
    let statement = r#"{"Effect": "Allow", "Principal": {"AWS": "*"}, "Action": "s3:GetObject",
        "Resource": "arn:aws:s3:::pail/*"}"#;
    let policy = format!(r#"{{"Statement": [{statement}]}}"#);
    for (field, earlier) in [
        (r#""Effect""#, r#""Effect": "Deny""#),
        (r#""Effect""#, r#""\u0045ffect": "Deny""#),
        (r#""AWS""#, r#""AWS": "arn:aws:iam::1:root""#),
        (r#""Statement""#, r#""Statement": [{"Effect": "Deny"}]"#),
    ] {
        let doubled = policy.replace(field, &format!("{earlier}, {field}"));
        server.refuses(request("PUT /pail?policy").body(doubled), 400, "MalformedPolicy");
    }
    server.send(request("PUT /pail?policy").body(policy)).expect(204);

    let key =
        r#"{"kind": "key", "grant": {"right": "read", "buckets": ["pail"], "buckets": null}}"#;
    server.refuses(request("POST /shardwright/keys").body(key), 400, "InvalidArgument");
}

#[test]
fn no_error_repeats_a_token() {
    let server = Server::start();
    for target in ["/pail?max-keys", "/?max-buckets", "/pail?uploads=&max-uploads"] {
        let answer = server.send(request(&format!("GET {target}=swt_secret")));
        let text = answer.expect_error(400, "InvalidArgument").text();
        assert!(!text.contains("secret") && text.ends_with("</Error>"), "{text}");
    }
}

#[test]
fn numbers_and_dates_in_queries_and_headers_are_read_whole_or_refused() {
    let server = Server::start();
    server.send(request("PUT /pail/a").body("x")).expect(200);
    let copy = || request("PUT /pail/b").header("x-amz-copy-source", "pail/a");
    for number in ["1.000", "1x", "-1", "18446744073709551617"] {
        for line in [
            "GET /?max-buckets={}",
            "GET /pail?max-keys={}",
            "GET /pail?max-uploads={}&uploads=",
            "GET /pail/a?partNumber={}",
            "GET /pail/a?max-parts={}&uploadId=0000000000000001",
            "GET /shardwright/log?from={}",
            "GET /shardwright/log/{}",
            "DELETE /shardwright/log?before={}",
        ] {
            let line = line.replace("{}", number);
            server.refuses(request(&line), 400, "InvalidArgument");
        }
        for write in [
            request("DELETE /pail/a").header("x-amz-if-match-size", number),
            request("PUT /pail/a").body("y").header("x-amz-decoded-content-length", number),
            copy().header("x-amz-copy-source-if-unmodified-since", number),
            copy().header("x-amz-copy-source-if-modified-since", number),
        ] {
            server.refuses(write, 400, "InvalidArgument");
        }
    }
}

#[test]
fn a_new_bucket_gets_its_tags_and_one_that_exists_keeps_its_own() {
    let server = Server::start();
    let create = |tags: &str| {
        let tags = format!("<Tags>\n{tags}</Tags>");
        let document = format!("<CreateBucketConfiguration>{tags}</CreateBucketConfiguration>");
        request("PUT /tub").body(document)
    };
    let tag = |key: &str| format!("<Tag><Key>{key}</Key><Value>v</Value></Tag>");
    server.refuses(create(&tag("aws:k")), 400, "InvalidTag");
    server.refuses(create(&tag("k").repeat(2)), 400, "InvalidTag");
    server.refuses(create("<Tag><Key>k</Key></Tag>"), 400, "MalformedXML");
    server.refuses(create(&[tag("j"), tag("k")].join("</Tags><Tags>")), 400, "MalformedXML");
    server.send(request("HEAD /tub")).expect(404);

    let both = tag("j") + &tag("k");
    for tags in [&both, &both, ""] {
        server.send(create(tags)).expect(200);
    }
    server.refuses(create(&tag("other")), 409, "BucketAlreadyOwnedByYou");
    assert_eq!(server.send(request("GET /tub?tagging")).expect(200).elements("Key"), ["j", "k"]);
}
