//! Strict reading of XML request bodies.
//!
//! `s3s` turns XML into typed requests, but it drops CDATA, skips stray text and some unknown
//! elements, and stops reading a number at its first non-digit. In a lifecycle rule or a list of
//! keys, each of those could delete the wrong objects. So every document is first rewritten in a
//! canonical form that `s3s` cannot misread, and is refused if any of it would have been ignored.
//! `s3s` still refuses a wrong root, and a required element that is missing or repeated.

use bytes::Bytes;
use quick_xml::Reader;
use quick_xml::escape::{escape, partial_escape, resolve_xml_entity};
use quick_xml::events::{BytesDecl, BytesRef, BytesStart, Event};
use s3s::{S3Result, s3_error};

/// Error messages quote the client's text, which may be megabytes long.
const MAX_MESSAGE_CHARS: usize = 200;
const WHITESPACE: [char; 4] = [' ', '\t', '\r', '\n'];

/// Why a document is refused.
type Malformed = Box<dyn std::error::Error>;

/// What an element may contain.
#[derive(Clone, Copy)]
enum Content {
    /// Only these elements, with whitespace between them.
    Elements(&'static [&'static str]),
    Integer,
    /// Any text. Whitespace is part of it, since a key may begin or end with a space.
    Text,
}

const ROOTS: &[&str] = &[
    "AccessControlPolicy",
    "CompleteMultipartUpload",
    "CORSConfiguration",
    "CreateBucketConfiguration",
    "Delete",
    "LegalHold",
    "LifecycleConfiguration",
    "NotificationConfiguration",
    "ObjectLockConfiguration",
    "Retention",
    "Tagging",
    "VersioningConfiguration",
];

/// S3's schema for those documents. It includes features that we lack, such as transitions, so that
/// their operations can answer NotImplemented. No element is inside itself, which bounds the depth.
fn content_of(element: &str) -> Content {
    Content::Elements(match element {
        "AccessControlPolicy" => &["AccessControlList", "Owner"],
        "AccessControlList" => &["Grant"],
        "Grant" => &["Grantee", "Permission"],
        "Grantee" => &["DisplayName", "EmailAddress", "ID", "URI"],
        "Owner" => &["DisplayName", "ID"],

        "CompleteMultipartUpload" => &["Part"],
        "Part" => &[
            "ChecksumCRC32",
            "ChecksumCRC32C",
            "ChecksumCRC64NVME",
            "ChecksumMD5",
            "ChecksumSHA1",
            "ChecksumSHA256",
            "ChecksumSHA512",
            "ChecksumXXHASH128",
            "ChecksumXXHASH3",
            "ChecksumXXHASH64",
            "ETag",
            "PartNumber",
        ],

        "CORSConfiguration" => &["CORSRule"],
        "CORSRule" => &[
            "AllowedHeader",
            "AllowedMethod",
            "AllowedOrigin",
            "ExposeHeader",
            "ID",
            "MaxAgeSeconds",
        ],

        "CreateBucketConfiguration" => &["Bucket", "Location", "LocationConstraint", "Tags"],
        "Bucket" => &["DataRedundancy", "Type"],
        "Location" => &["Name", "Type"],
        "Tagging" => &["TagSet"],
        "Tags" | "TagSet" => &["Tag"],

        "Delete" => &["Object", "Quiet"],
        "Object" => &["ETag", "Key", "LastModifiedTime", "Size", "VersionId"],

        "LifecycleConfiguration" => &["Rule"],
        "Rule" => &[
            "AbortIncompleteMultipartUpload",
            "Expiration",
            "Filter",
            "ID",
            "NoncurrentVersionExpiration",
            "NoncurrentVersionTransition",
            "Prefix",
            "Status",
            "Transition",
        ],
        "AbortIncompleteMultipartUpload" => &["DaysAfterInitiation"],
        "Expiration" => &["Date", "Days", "ExpiredObjectDeleteMarker"],
        "Filter" => &["And", "ObjectSizeGreaterThan", "ObjectSizeLessThan", "Prefix", "Tag"],
        "And" => &["ObjectSizeGreaterThan", "ObjectSizeLessThan", "Prefix", "Tag"],
        "Tag" => &["Key", "Value"],
        "NoncurrentVersionExpiration" => &["NewerNoncurrentVersions", "NoncurrentDays"],
        "NoncurrentVersionTransition" => {
            &["NewerNoncurrentVersions", "NoncurrentDays", "StorageClass"]
        }
        "Transition" => &["Date", "Days", "StorageClass"],

        "NotificationConfiguration" => &[
            "CloudFunctionConfiguration",
            "EventBridgeConfiguration",
            "QueueConfiguration",
            "TopicConfiguration",
        ],
        "CloudFunctionConfiguration" => &["CloudFunction", "Event", "Filter", "Id"],
        "EventBridgeConfiguration" => &[],
        "QueueConfiguration" => &["Event", "Filter", "Id", "Queue"],
        "TopicConfiguration" => &["Event", "Filter", "Id", "Topic"],
        "S3Key" => &["FilterRule"],
        "FilterRule" => &["Name", "Value"],

        "VersioningConfiguration" => &["MfaDelete", "Status"],
        "ObjectLockConfiguration" => &["ObjectLockEnabled", "Rule"],
        "DefaultRetention" => &["Days", "Mode", "Years"],
        "Retention" => &["Mode", "RetainUntilDate"],
        "LegalHold" => &["Status"],

        "Days"
        | "DaysAfterInitiation"
        | "MaxAgeSeconds"
        | "NewerNoncurrentVersions"
        | "NoncurrentDays"
        | "ObjectSizeGreaterThan"
        | "ObjectSizeLessThan"
        | "PartNumber"
        | "Size"
        | "Years" => return Content::Integer,
        _ => return Content::Text,
    })
}

/// The same document with only elements, escaped text and plain integers. An empty body stays empty.
pub fn canonical(document: &[u8]) -> S3Result<Bytes> {
    let canonical = rewrite(document).map_err(|why| {
        let why: String = why.to_string().chars().take(MAX_MESSAGE_CHARS).collect();
        s3_error!(MalformedXML, "{why}")
    })?;
    Ok(canonical.into())
}

fn rewrite(document: &[u8]) -> Result<String, Malformed> {
    let mut reader = Reader::from_str(str::from_utf8(document)?);
    reader.config_mut().expand_empty_elements = true;
    let mut writer = Writer::default();
    loop {
        match reader.read_event()? {
            Event::Start(tag) => writer.start(&tag)?,
            Event::End(_) => writer.end()?,
            Event::Text(text) => writer.literal(&text)?,
            Event::CData(text) => writer.literal(&text)?,
            Event::GeneralRef(reference) => writer.text(&resolve(&reference)?)?,
            Event::Decl(declaration) => check_encoding(&declaration, document)?,
            Event::Comment(_) | Event::PI(_) => {}
            Event::DocType(_) => return Err("a document cannot have a DOCTYPE".into()),
            Event::Empty(_) => unreachable!("the reader expands empty elements"),
            Event::Eof if writer.open.is_empty() => return Ok(writer.output),
            Event::Eof => return Err("the document ends inside an element".into()),
        }
    }
}

fn resolve(reference: &BytesRef) -> Result<String, Malformed> {
    match (reference.resolve_char_ref()?, resolve_xml_entity(reference)) {
        (Some(character), _) => Ok(character.into()),
        (None, Some(text)) => Ok(text.into()),
        (None, None) => Err(format!("the entity {:?} is not defined", &**reference).into()),
    }
}

/// Some libraries declare another encoding than they send. That is harmless only in pure ASCII.
fn check_encoding(declaration: &BytesDecl, document: &[u8]) -> Result<(), Malformed> {
    let declared = declaration.encoding().transpose()?;
    let is_utf8 = declared.is_none_or(|encoding| encoding.eq_ignore_ascii_case("utf-8"));
    if is_utf8 || document.is_ascii() { Ok(()) } else { Err("the encoding must be UTF-8".into()) }
}

/// Checks each piece of a document against the schema, and writes its canonical form.
#[derive(Default)]
struct Writer {
    output: String,
    /// The elements that have started and not ended, outermost first.
    open: Vec<&'static str>,
    /// The text of the innermost one so far. Comments, references and CDATA split it into pieces.
    text: String,
}

impl Writer {
    fn content(&self) -> Content {
        match self.open[..] {
            [] => Content::Elements(ROOTS),
            ["ObjectLockConfiguration", "Rule"] => Content::Elements(&["DefaultRetention"]),
            ["NotificationConfiguration", _, "Filter"] => Content::Elements(&["S3Key"]),
            [.., element] => content_of(element),
        }
    }

    fn parent(&self) -> &'static str {
        self.open.last().unwrap_or(&"the document")
    }

    fn start(&mut self, tag: &BytesStart) -> Result<(), Malformed> {
        // Some SDKs have named a root after its type in their own model, and S3 takes that.
        let found = match tag.name().0 {
            "CompletedMultipartUpload" | "MultipartUpload" => "CompleteMultipartUpload",
            "BucketLifecycleConfiguration" => "LifecycleConfiguration",
            "ObjectLockRetention" => "Retention",
            "ObjectLockLegalHold" => "LegalHold",
            name => name,
        };
        let known = match self.content() {
            Content::Elements(names) => names.iter().find(|&&name| name == found),
            Content::Integer | Content::Text => None,
        };
        let Some(&name) = known else {
            return Err(format!("{} cannot contain the element {found:?}", self.parent()).into());
        };
        self.output.extend(["<", name]);
        let mut has_type = false;
        // Finding repeated namespace declarations is not worth its cost, since they are dropped.
        for attribute in tag.attributes().with_checks(false) {
            let attribute = attribute?;
            match attribute.key.0 {
                key if key == "xmlns" || key.starts_with("xmlns:") => {}
                "xsi:type" if name == "Grantee" && !has_type => {
                    has_type = true;
                    self.output.extend([" xsi:type=\"", &escape(attribute.value), "\""]);
                }
                key => return Err(format!("{name} has the unexpected attribute {key:?}").into()),
            }
        }
        self.output.push('>');
        self.open.push(name);
        Ok(())
    }

    fn end(&mut self) -> Result<(), Malformed> {
        let name = self.open.pop().ok_or("an element ends that has not started")?;
        let text = std::mem::take(&mut self.text);
        if let Content::Integer = content_of(name) {
            let number: Result<i64, _> = text.trim_matches(WHITESPACE).parse();
            let number = number.map_err(|_| format!("{name} must be an integer, not {text:?}"))?;
            self.output += &number.to_string();
        } else {
            self.output += &partial_escape(text);
        }
        self.output.extend(["</", name, ">"]);
        Ok(())
    }

    /// XML reads a literal carriage return as a line feed, but a client that sends one in a key
    /// most likely means it as it is. Either guess could name the wrong key.
    fn literal(&mut self, text: &str) -> Result<(), Malformed> {
        if matches!(self.content(), Content::Text) && text.contains('\r') {
            return Err(format!("write a carriage return in {} as &#13;", self.parent()).into());
        }
        self.text(text)
    }

    fn text(&mut self, text: &str) -> Result<(), Malformed> {
        match self.content() {
            Content::Integer | Content::Text => self.text += text,
            Content::Elements(_) if text.trim_matches(WHITESPACE).is_empty() => {}
            Content::Elements(_) => {
                return Err(format!("{} cannot contain the text {text:?}", self.parent()).into());
            }
        }
        Ok(())
    }
}
