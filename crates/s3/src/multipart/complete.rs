//! CompleteMultipartUpload: checks the stored parts against the client's list, and makes the
//! object.

use std::collections::BTreeMap;

use hyper::HeaderMap;
use md5_many::Md5State;
use percent_encoding::utf8_percent_encode;
use s3s::dto::ETag;
use s3s::xml::{DeError, DeResult, Deserializer};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{
    Attributes, Condition, Error, Etag, Info, Key, Layout, Name, Pending, Receipt, Refusal,
    Service, Step, Tags, UploadName, VersionId,
};

use super::scheme::{Scheme, TYPE};
use super::upload::{MAX_PARTS, UploadOptions, document_for, is_missing, list_parts, perform};
use crate::body::checksum::{Algorithm, Checksum};
use crate::object::{conditions, stored, tags, version};
use crate::reply::Reply;
use crate::reply::error::{from_service, refusal_in};
use crate::request::head::header;
use crate::request::query::ESCAPED_IN_PATH;
use crate::request::xml;
use crate::write::writer::Writer;

const MIN_PART_BYTES: u64 = 5 << 20;
const MAX_OBJECT_BYTES: u64 = 5 << 40;
const PAGE_PARTS: usize = 2500;
/// How often to try again if a part is replaced during the completion. That happens only when an
/// attempt that the client had given up arrives late, so a few tries are enough.
const ATTEMPTS: usize = 4;

/// The parts that the client wants, by number.
type Wanted = BTreeMap<u16, CompletedPart>;

/// An entry of the client's list. `s3s` has such a type, which lacks half of the checksums.
#[derive(Default)]
struct CompletedPart {
    part_number: Option<i32>,
    e_tag: Option<ETag>,
    checksums: Vec<(Algorithm, String)>,
}

impl CompletedPart {
    fn read(reader: &mut Deserializer) -> DeResult<CompletedPart> {
        let mut part = CompletedPart::default();
        reader.for_each_element(|reader, name| {
            let is_named =
                |it: &Algorithm| name.strip_prefix(b"Checksum") == Some(it.name().as_bytes());
            let is_repeated = match (name, Algorithm::all().find(is_named)) {
                (b"PartNumber", _) => part.part_number.replace(reader.content()?).is_some(),
                (b"ETag", _) => part.e_tag.replace(reader.content()?).is_some(),
                (_, Some(algorithm)) => {
                    let is_repeated = part.checksums.iter().any(|(known, _)| *known == algorithm);
                    part.checksums.push((algorithm, reader.content()?));
                    is_repeated
                }
                _ => return Err(DeError::UnexpectedTagName),
            };
            if is_repeated { Err(DeError::DuplicateField) } else { Ok(()) }
        })?;
        Ok(part)
    }
}

pub async fn complete(
    service: &dyn Service,
    writer: &Writer,
    key: Key,
    name: UploadName,
    request: &HeaderMap,
    document: &[u8],
) -> S3Result<Reply> {
    let wanted = parse(document)?;
    let condition = conditions::of_write(request)?;
    let etag = etag_of(&wanted);
    for _ in 0..ATTEMPTS {
        let (pending, held) = match list(service, &key, name).await {
            Err(error) if is_missing(&error) => {
                let (receipt, reply) = repeat(service, writer, &key, name, etag).await?;
                return version::written(service, (&key, receipt), reply).await;
            }
            listed => listed.map_err(from_service)?,
        };
        let parts = choose(&wanted, &held)?;
        let layout =
            Layout::new(name.upload, wanted.keys().zip(&parts).map(|(&at, is)| (at, is.size)));
        check_size(&parts, request)?;
        let UploadOptions { scheme, mut headers, lock, tags } = UploadOptions::of(&pending)?;
        let sum = checksum(scheme, &parts, request)?;
        stored::add_checksums(&mut headers, sum.as_slice());
        let attributes = Attributes { etag, headers, lock, tags: tags.clone() };
        let replaced = pending.replaced;
        let condition = condition.clone();
        let step = Step::Complete { layout, replaced, attributes, condition };
        match perform(service, writer, &key, step).await {
            Err(error) if refusal_in(&error) == Some(Refusal::PartsChanged) => {}
            receipt => {
                return version::written(service, (&key, receipt?), answer(&key, etag, sum, tags))
                    .await;
            }
        }
    }
    Err(from_service(Refusal::PartsChanged.into()))
}

/// Gives the answer of an earlier completion with the same parts, if there was one.
async fn repeat(
    service: &dyn Service,
    writer: &Writer,
    key: &Key,
    name: UploadName,
    etag: Etag,
) -> S3Result<(Receipt, Reply)> {
    let layout = Layout::new(name.upload, []);
    let headers = UploadName::join_secret(name.secret, &[]);
    let attributes = Attributes { etag, headers, ..Attributes::default() };
    let step = Step::Complete { layout, replaced: 0, attributes, condition: Condition::Always };
    let receipt @ Receipt { position, .. } = match perform(service, writer, key, step).await {
        // One with that number is pending, under another secret.
        Err(error) if refusal_in(&error) == Some(Refusal::PartsChanged) => {
            return Err(from_service(Refusal::NoSuchUpload.into()));
        }
        receipt => receipt?,
    };
    // Only the object knows its checksum, and it may have been replaced since.
    let (sum, tags) =
        match service.head(&Name::of(key.clone(), Some(VersionId::Value(position)))).await {
            Ok(info) if info.position == position => {
                (stored::checksums(&info.attributes.headers)?.pop(), info.attributes.tags)
            }
            Ok(_) | Err(Error::Refused(_)) => Default::default(),
            Err(error) => return Err(from_service(error)),
        };
    Ok((receipt, answer(key, etag, sum, tags)))
}

fn answer(key: &Key, etag: Etag, sum: Option<Checksum>, tags: Tags) -> Reply {
    let location = format!("/{}/{}", key.bucket, utf8_percent_encode(&key.key, ESCAPED_IN_PATH));
    let document = document_for(key).text("Location", location).text("ETag", format!("\"{etag}\""));
    let document =
        document.checksums(sum.as_slice()).text_if("ChecksumType", sum.map(|sum| sum.kind()));
    let mut reply = document.reply("CompleteMultipartUploadResult");
    tags::attach(tags, &mut reply);
    reply
}

/// A client that has sent a part twice may list it twice. As with the part, the later one counts.
fn parse(document: &[u8]) -> S3Result<Wanted> {
    let malformed = || s3_error!(MalformedXML, "expected a list of parts, with numbers and tags");
    let document = xml::canonical(document)?;
    let mut reader = Deserializer::new(&document);
    let mut parts = Vec::new();
    // The schema has let only parts into the root.
    let read = reader.named_element("CompleteMultipartUpload", |reader| {
        reader.for_each_element(|reader, _| CompletedPart::read(reader).map(|it| parts.push(it)))
    });
    if read.and_then(|()| reader.expect_eof()).is_err() || parts.is_empty() {
        return Err(malformed());
    }
    let mut wanted = Wanted::new();
    for part in parts {
        let number = part.part_number.filter(|_| part.e_tag.is_some()).ok_or_else(malformed)?;
        let valid = u16::try_from(number).ok().filter(|number| (1..=MAX_PARTS).contains(number));
        let number = valid.ok_or_else(|| s3_error!(InvalidPart, "there is no part {number}"))?;
        if wanted.last_key_value().is_some_and(|(&last, _)| last > number) {
            return Err(s3_error!(InvalidPartOrder, "the parts' numbers must ascend"));
        }
        wanted.insert(number, part);
    }
    Ok(wanted)
}

fn tag_of(part: &CompletedPart) -> Option<Etag> {
    conditions::parse_tag(part.e_tag.as_ref()?.value())
}

/// The object's tag, if the parts' tags turn out to be right.
fn etag_of(wanted: &Wanted) -> Etag {
    let mut md5 = Md5State::new();
    wanted.values().for_each(|part| md5.update(&tag_of(part).unwrap_or_default().md5));
    Etag { md5: md5.finalize(), parts: wanted.len() as u16 }
}

/// Lists all of an upload's parts. The [`Pending`] is from the first page, so a part that is
/// replaced while the listing runs makes the completion fail.
async fn list(
    service: &dyn Service,
    key: &Key,
    name: UploadName,
) -> Result<(Pending, BTreeMap<u16, Info>), Error> {
    let page = |after| list_parts(service, key, name, (after, PAGE_PARTS));
    let mut listing = page(0).await?;
    let pending = listing.pending.clone();
    let mut held = BTreeMap::new();
    loop {
        held.extend(listing.parts);
        match held.last_key_value().filter(|_| listing.is_truncated) {
            Some((&last, _)) => listing = page(last).await?,
            None => return Ok((pending, held)),
        }
    }
}

fn choose<'a>(wanted: &Wanted, held: &'a BTreeMap<u16, Info>) -> S3Result<Vec<&'a Info>> {
    let find = |(number, wanted): (&u16, &CompletedPart)| {
        let invalid = |what| s3_error!(InvalidPart, "part {number} {what}");
        let part = held.get(number).ok_or_else(|| invalid("has not been uploaded"))?;
        if tag_of(wanted) != Some(part.attributes.etag) {
            return Err(invalid("has another entity tag"));
        }
        let sums = stored::checksums(&part.attributes.headers)?;
        let sums: Vec<_> = sums.iter().map(|sum| (sum.algorithm, sum.to_string())).collect();
        if wanted.checksums.iter().any(|claim| !sums.contains(claim)) {
            return Err(invalid("was not uploaded with that checksum"));
        }
        Ok(part)
    };
    wanted.iter().map(find).collect()
}

fn check_size(parts: &[&Info], request: &HeaderMap) -> S3Result<()> {
    if parts.iter().rev().skip(1).any(|part| part.size < MIN_PART_BYTES) {
        return Err(s3_error!(EntityTooSmall, "each part but the last must have at least 5 MiB"));
    }
    let size: u64 = parts.iter().map(|part| part.size).sum();
    if size > MAX_OBJECT_BYTES {
        return Err(s3_error!(EntityTooLarge, "an object may have at most 5 TiB"));
    }
    match header(request, "x-amz-mp-object-size")? {
        Some(said) if said.parse() != Ok(size) => {
            Err(s3_error!(InvalidRequest, "the parts have {size} bytes, and not {said}"))
        }
        _ => Ok(()),
    }
}

/// The object's checksum, if its upload was begun with an algorithm or the client now states one.
fn checksum(
    begun: Option<Scheme>,
    parts: &[&Info],
    request: &HeaderMap,
) -> S3Result<Option<Checksum>> {
    let kind = header(request, TYPE)?;
    let mut claims = Vec::new();
    for algorithm in Algorithm::all() {
        claims.extend(header(request, algorithm.header())?.map(|text| (algorithm, text)));
    }
    let scheme = match (begun, claims.first()) {
        (Some(scheme), _) => scheme,
        (None, Some(&(algorithm, _))) => Scheme::new(algorithm, kind)?,
        (None, None) => return Ok(None),
    };
    let digest = |part: &&Info| {
        let sums = stored::checksums(&part.attributes.headers)?;
        let sum = sums.into_iter().find(|sum| sum.algorithm == scheme.algorithm);
        let name = scheme.algorithm.name();
        Ok(sum.ok_or_else(|| s3_error!(InvalidRequest, "a part has no {name}"))?.digest)
    };
    let digests = parts.iter().map(digest).collect::<Result<Vec<_>, S3Error>>()?;
    let sized: Vec<_> = digests.iter().zip(parts).map(|(sum, is)| (&sum[..], is.size)).collect();
    let sum = scheme.combine(&sized);

    // Clients state a composite checksum with or without its count of parts.
    let text = sum.to_string();
    let is_right = |&(algorithm, claim): &(Algorithm, &str)| {
        algorithm == sum.algorithm && (claim == text || Some(claim) == text.split('-').next())
    };
    if !claims.iter().all(is_right) || kind.is_some_and(|kind| kind != scheme.kind()) {
        return Err(s3_error!(BadDigest, "the checksum does not match the parts"));
    }
    Ok(Some(sum))
}

#[cfg(test)]
mod tests {
    use shardwright_api::Position;

    use super::*;

    #[test]
    fn an_object_may_have_five_tebibytes_and_no_more() {
        let sized = |size| Info {
            position: Position(0),
            size,
            modified: 0.into(),
            shares_second: false,
            attributes: Attributes::default(),
            version: None,
        };
        let (large, last) = (sized(5 << 30), sized(1));
        let mut parts = vec![&large; 1024];
        assert!(check_size(&parts, &HeaderMap::new()).is_ok());
        parts.push(&last);
        let refused = check_size(&parts, &HeaderMap::new()).unwrap_err();
        assert_eq!(*refused.code(), s3s::S3ErrorCode::EntityTooLarge);
    }
}
