//! Multipart uploads, each step of which goes through a random server.
//!
//! Only the completion goes into the history, as the equivalent put. So the model need know nothing
//! of uploads, and a part that showed in the log or in a read would fail the check.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shardwright_api::{
    Attributes, Command, Condition, Error, Key, Layout, ListRequest, PartsRequest, Refusal, Result,
    Service, Step, UploadId, UploadsRequest,
};

use super::front::{Stalls, upload};
use super::{Client, PERMANENT_BUCKET, TRANSIENT_BUCKET};
use crate::check::ARCHIVE;
use crate::history::{Answer, Request, Value};
use crate::trace::count;

const TIMEOUT: Duration = Duration::from_secs(3);
const ATTEMPTS: usize = 3;
/// A part with this number is never listed in a completion.
const SPARE: u16 = 2;

impl Client {
    pub(super) async fn put_in_parts(&mut self, key: Key, whole: Attributes, condition: Condition) {
        let begin = Step::Begin { headers: vec![0] };
        let Some(upload) = self.take(&key, begin, None).await else { return };
        let Some(layout) = self.send_parts(&key, upload, Value::of(whole.etag)).await else {
            if self.rng.chance(0.5) {
                self.take(&key, Step::Abort { upload }, None).await;
            }
            return;
        };
        let (called, mut answer) = (self.cluster.world.turns(), Answer::Declined);
        for _ in 0..ATTEMPTS {
            let (key, layout, whole) = (key.clone(), layout.clone(), whole.clone());
            let (server, condition) = (self.any_server(), condition.clone());
            let timeout = self.rng.millis(5..=3000);
            let work = move |service| complete(service, key, layout, whole, condition);
            let next = self.call(server, timeout, work).await;
            answer = match (answer, next) {
                (first @ Answer::Written(_), again) => {
                    let is_same = again == first || !matches!(again, Answer::Written(_));
                    assert!(is_same, "applied twice: a completion got {first:?}, then {again:?}");
                    first
                }
                // A refusal says nothing about an earlier attempt that is still in flight.
                (Answer::Unknown, Answer::Refused(_) | Answer::Declined) => Answer::Unknown,
                (_, next) => next,
            };
            if matches!(answer, Answer::Refused(_)) || answer.is_definite() && self.rng.chance(0.7)
            {
                break;
            }
        }
        if let Answer::Written(_) = answer {
            count("client: uploads completed");
        }
        let put = Command::Put { key, attributes: whole, condition };
        self.record(Request::Write(put), called, answer);
    }

    /// Cuts a value up, and sends it among parts that will be replaced or left out.
    async fn send_parts(&mut self, key: &Key, upload: UploadId, value: Value) -> Option<Layout> {
        let (mut rest, mut sizes) = (value.bytes(), Vec::new());
        for number in [1, 3, 4, 9] {
            let part = |number| Step::Part { upload, number, attributes: Attributes::default() };
            if self.rng.chance(0.2) {
                let junk = Value { seed: self.rng.bits(), size: self.rng.within(0..=value.size) };
                let number = self.rng.pick(&[number, SPARE]);
                // It is not sent again, since a late copy could replace the real part.
                self.take(key, part(number), Some(junk.bytes())).await?;
            }
            let is_last = number == 9 || self.rng.chance(0.3);
            let len = if is_last { rest.len() } else { self.rng.below(rest.len() + 1) };
            let bytes = rest.split_to(len);
            if self.take(key, part(number), Some(bytes.clone())).await.is_none() {
                self.take(key, part(number), Some(bytes)).await?;
            }
            sizes.push((number, len as u64));
            if is_last {
                break;
            }
        }
        Some(Layout::new(upload, sizes))
    }

    /// Performs a step of an upload that takes no log position, through any server.
    async fn take(&mut self, key: &Key, step: Step, part: Option<Bytes>) -> Option<u64> {
        let command = Command::Multipart { key: key.clone(), step: Box::new(step) };
        let (server, world) = (self.any_server(), self.cluster.world.clone());
        let work = async move |service: Arc<dyn Service>| {
            Ok(Answer::Written(match part {
                Some(bytes) => upload(&*service, command, bytes, Stalls::Sometimes, world).await?,
                None => service.execute(command).await?,
            }))
        };
        let Answer::Written(number) = self.call(server, TIMEOUT, work).await else { return None };
        Some(number.0)
    }

    /// Aborts the uploads that have been left behind, as far as one server can just now.
    pub async fn abort_uploads(&mut self) {
        let server = self.any_server();
        let usage = self.cluster.oracle.lock().contents.usage();
        let archive = usage.iter().any(|it| it.name == ARCHIVE).then_some(ARCHIVE);
        self.call(server, TIMEOUT * 10, |service| abort_all(service, archive)).await;
    }
}

async fn complete(
    service: Arc<dyn Service>,
    key: Key,
    layout: Layout,
    attributes: Attributes,
    condition: Condition,
) -> Result<Answer> {
    let request = PartsRequest { key: key.clone(), upload: layout.upload, after: 0, limit: 9 };
    let replaced = match service.parts(request).await {
        Ok(listing) => {
            let held = listing.parts.iter().map(|(number, part)| (*number, part.size));
            let held = Layout::new(layout.upload, held.filter(|&(number, _)| number != SPARE));
            assert!(held == layout, "altered: the parts {layout:?} have become {held:?}");
            listing.pending.replaced
        }
        Err(Error::Refused(Refusal::NoSuchUpload)) => 0,
        Err(error) => return Err(error),
    };
    let step = Box::new(Step::Complete { layout, replaced, attributes, condition });
    match service.execute(Command::Multipart { key, step }).await {
        // The model lacks these refusals. Like the error returned here, they promise that nothing
        // happened.
        Err(Error::Refused(Refusal::NoSuchUpload | Refusal::PartsChanged)) => {
            Err(Error::Overloaded)
        }
        written => written.map(Answer::Written),
    }
}

async fn abort_all(service: Arc<dyn Service>, archive: Option<&str>) -> Result<Answer> {
    for bucket in archive.into_iter().chain([PERMANENT_BUCKET, TRANSIENT_BUCKET]) {
        let keys = ListRequest { bucket: bucket.into(), limit: 1000, ..ListRequest::default() };
        let listing = service.uploads(UploadsRequest { keys, after_upload: None }).await?;
        for (key, pending) in listing.uploads {
            count("client: uploads left behind");
            let (key, upload) = (Key { bucket: bucket.into(), key }, pending.upload);
            service
                .execute(Command::Multipart { key, step: Box::new(Step::Abort { upload }) })
                .await?;
        }
    }
    Ok(Answer::Declined)
}
